#include "fuse/call_phase.h"

#include <absl/strings/match.h>
#include <fcntl.h>
#include <fmt/core.h>
#include <unistd.h>

#include "fuse/timeout_tracker.h"
#include "system/descriptor.h"

namespace arenafs::fuse {
namespace {

// A caller sleeps within microseconds of its request, unless it is preempted.
constexpr Duration kFirstRetryDelay = 50us;
constexpr Duration kMaxRetryDelay = 100ms;

// A security module can refuse it.
bool is_stack_refused(pid_t thread_id) {
  const std::string path = fmt::format("/proc/{0}/task/{0}/stack", thread_id);
  const Descriptor file(open(path.c_str(), O_RDONLY | O_CLOEXEC));
  char byte = 0;
  return read(file.get(), &byte, sizeof(byte)) < 0;
}

}  // namespace

CallPhase parse_call_phase(const std::string& stack) {
  const auto has_frame = [&](const char* text) {
    return absl::StrContains(stack, text);
  };
  if (!is_stack_complete(stack) || !has_frame(" fuse_")) return {};
  const bool is_in_walk = has_frame(" link_path_walk");
  return {
      .is_known = true,
      .is_in_walk = is_in_walk,
      .is_after_walk =
          !is_in_walk && (has_frame(" vfs_") || has_frame(" path_openat")),
      .is_in_rename = has_frame("rename"),
      .is_in_access_check =
          !is_in_walk && (has_frame("faccessat") || has_frame("sys_access")),
      .is_in_revalidation = has_frame(" fuse_dentry_revalidate"),
      .is_in_overlay = has_frame(" ovl_"),
      .is_in_copy_up = has_frame(" ovl_copy_up"),
      .is_in_overlay_revalidation =
          has_frame(" ovl_dentry_revalidate") || has_frame(" ovl_revalidate"),
  };
}

Task<CallPhase> read_call_phase(SystemRuntime& runtime, pid_t thread_id) {
  CallPhase phase;
  bool is_refused = false;
  const auto read_stack = [&] {
    phase = parse_call_phase(read_thread_file(thread_id, "stack"));
    is_refused = !phase.is_known && is_stack_refused(thread_id);
  };
  for (Duration delay = kFirstRetryDelay;; delay *= 2) {
    co_await runtime.run_blocking(read_stack);
    if (phase.is_known || is_refused || delay > kMaxRetryDelay) co_return phase;
    co_await runtime.sleep_for(delay);
  }
}

}  // namespace arenafs::fuse
