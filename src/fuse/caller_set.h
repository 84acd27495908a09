#pragma once

#include <absl/container/flat_hash_set.h>
#include <sys/types.h>

#include "system/system_runtime.h"

namespace arenafs::fuse {

bool has_thread_exited(pid_t thread_id);

// The threads that can be in a step of the kernel that follows a reply, and
// whose end no request shows:
//   - A read takes a reference to a page, and then reads the size.
//   - A write invalidates its pages, and then raises the size.
//   - A thread that has lowered the size zeroes and drops the pages above it.
class CallerSet {
 public:
  enum class Outcome {
    kPassed,
    // A thread waits for a page that it truncates or invalidates.
    kBlocked,
    kCancelled
  };

  // Whether the thread with this kernel stack can be in a step. Can block.
  using StepFilter = std::function<bool(pid_t, const std::string&)>;
  // For the steps that follow the reply to a change.
  static bool is_in_fuse_call(pid_t thread_id, const std::string& stack);

  explicit CallerSet(SystemRuntime& runtime) : runtime_(runtime) {}

  // Ignores zero, the ID in a writeback request.
  void add_thread(pid_t thread_id);
  void clear() { thread_ids_.clear(); }
  const absl::flat_hash_set<pid_t>& get_thread_ids() const {
    return thread_ids_;
  }
  // Completes once each thread has been outside those steps, or `is_cancelled`
  // returns true.
  Task<void> wait_for_progress(std::function<bool()> is_cancelled,
                               StepFilter is_in_step = is_in_fuse_call);
  // The same, but waits only for threads that need a CPU, so it cannot
  // deadlock.
  Task<Outcome> wait_for_runnable_threads(
      std::function<bool()> is_cancelled,
      StepFilter is_in_step = is_in_fuse_call);

 private:
  SystemRuntime& runtime_;
  absl::flat_hash_set<pid_t> thread_ids_;
  // At this size, the threads that have exited are removed.
  size_t pruning_size_ = 0;
};

}  // namespace arenafs::fuse
