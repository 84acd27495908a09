#include "fuse/caller_set.h"

#include <absl/strings/match.h>

#include <algorithm>
#include <csignal>
#include <list>

#include "fuse/timeout_tracker.h"

namespace arenafs::fuse {
namespace {

constexpr Duration kSampleInterval = 500us;
constexpr size_t kMinPruningSize = 16;

struct PendingThread {
  pid_t thread_id = 0;
  std::optional<uint64_t> initial_tick_count;
  // For a thread that never leaves the kernel.
  ProgressDetector system_progress;
};

// A thread of low priority can wait for a CPU for any time. Its stack then
// shows where it was preempted, and is empty while it runs. Needs
// CAP_SYS_ADMIN.
bool is_outside_steps(pid_t thread_id,
                      const CallerSet::StepFilter& is_in_step) {
  const std::string stack = read_thread_file(thread_id, "stack");
  return is_stack_complete(stack) && !is_in_step(thread_id, stack);
}

// Returns nothing while the thread can be in a step, and needs a CPU. Can
// block.
std::optional<CallerSet::Outcome> sample_progress(
    PendingThread& thread, const CallerSet::StepFilter& is_in_step) {
  using Outcome = CallerSet::Outcome;
  std::optional<ThreadSample> sample = sample_thread(thread.thread_id);
  // The thread can have woken between the reads of its state and its stack.
  if (sample && !sample->is_runnable && !sample->is_idle)
    sample = sample_thread(thread.thread_id);
  if (!sample) return Outcome::kPassed;
  if (!thread.initial_tick_count) {
    thread.initial_tick_count = sample->user_tick_count;
  }
  if (sample->user_tick_count > *thread.initial_tick_count)
    return Outcome::kPassed;
  if (!sample->is_runnable) {
    return sample->is_dropping_pages &&
                   !is_outside_steps(thread.thread_id, is_in_step)
               ? Outcome::kBlocked
               : Outcome::kPassed;
  }
  if (thread.system_progress.add_sample(*sample) ||
      is_outside_steps(thread.thread_id, is_in_step)) {
    return Outcome::kPassed;
  }
  return std::nullopt;
}

}  // namespace

bool has_thread_exited(pid_t thread_id) {
  return kill(thread_id, 0) != 0 && errno == ESRCH;
}

bool CallerSet::is_in_fuse_call(pid_t /*thread_id*/, const std::string& stack) {
  return absl::StrContains(stack, "fuse_");
}

void CallerSet::add_thread(pid_t thread_id) {
  if (thread_ids_.size() >= pruning_size_) {
    absl::erase_if(thread_ids_, has_thread_exited);
    pruning_size_ = kMinPruningSize + 2 * thread_ids_.size();
  }
  if (thread_id != 0) thread_ids_.insert(thread_id);
}

Task<void> CallerSet::wait_for_progress(std::function<bool()> is_cancelled,
                                        StepFilter is_in_step) {
  while (true) {
    const Outcome outcome =
        co_await wait_for_runnable_threads(is_cancelled, is_in_step);
    if (outcome != Outcome::kBlocked) co_return;
    co_await runtime_.sleep_for(kSampleInterval);
  }
}

Task<CallerSet::Outcome> CallerSet::wait_for_runnable_threads(
    std::function<bool()> is_cancelled, StepFilter is_in_step) {
  std::list<PendingThread> threads;
  for (const pid_t thread_id : thread_ids_) threads.push_back({thread_id});
  bool is_blocked = false;
  const auto sample_threads = [&] {
    threads.remove_if([&](PendingThread& thread) {
      const std::optional<Outcome> outcome =
          sample_progress(thread, is_in_step);
      is_blocked |= outcome == Outcome::kBlocked;
      return outcome.has_value();
    });
  };
  while (!threads.empty()) {
    if (is_cancelled()) co_return Outcome::kCancelled;
    co_await runtime_.run_blocking(sample_threads);
    if (!threads.empty()) co_await runtime_.sleep_for(kSampleInterval);
  }
  co_return is_blocked ? Outcome::kBlocked : Outcome::kPassed;
}

}  // namespace arenafs::fuse
