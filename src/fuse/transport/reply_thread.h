#pragma once

#include <absl/base/optimization.h>
#include <sched.h>
#include <sys/uio.h>

#include <array>
#include <atomic>
#include <span>
#include <thread>

#include "base/units.h"

namespace arenafs::fuse {

// Writes the replies to one calling thread from that thread's own CPU.
//
// Linux wakes a thread in place if its CPU runs only SCHED_IDLE threads. So
// this thread has that policy while it is active, and spins while the caller
// waits. A reply then costs a context switch instead of an inter-processor
// interrupt and an exit from the idle state. See journal/threading.md.
//
// Any other thread can starve it. It therefore takes no lock, allocates nothing
// and gets a reply only while it runs, and check_progress() bounds the delay.
class ReplyThread {
 public:
  static constexpr size_t kMaxReplySize = 68 * kKiB;

  // Returns whether a thread of this process may leave SCHED_IDLE, which needs
  // CAP_SYS_NICE or an RLIMIT_NICE of 20.
  static bool is_permitted();

  // Throws std::system_error if no thread can be started.
  explicit ReplyThread(int device_descriptor);
  ~ReplyThread();

  // Starts the thread again if it has exited after kIdleThreadTimeout. Throws
  // as the constructor does.
  void start_if_exited();

  // Returns once the thread no longer uses the descriptor. Unlike the
  // destructor, this cannot wait for a caller that waits for the file system.
  void stop();
  // Waits until the kernel has the forwarded reply, if any.
  void complete_reply();

  // Makes the thread follow `caller_id` until its replies stop.
  void activate(pid_t caller_id);
  bool is_active() const { return state_ > State::kInactive; }

  // Returns true if the thread has taken a copy of `reply`, and will write it.
  // Waits a few microseconds at most.
  bool forward_reply(std::span<const iovec> reply);

  // Call it periodically while is_active(). If the thread has not run since the
  // previous call, it gets normal priority, writes its reply and deactivates.
  void check_progress();

 private:
  enum class State : int {
    kExited,
    kInactive,
    // Active, but not waiting for a reply.
    kBusy,
    kWaiting,
    kPosted,
    kWriting,
  };

  bool change_state(State expected, State desired) {
    return state_.compare_exchange_strong(expected, desired);
  }
  // Requires `has_sender_`.
  bool post_reply(std::span<const iovec> reply);
  void set_policy(int policy) const;
  void run();
  void forward_replies();
  // Returns false on a timeout, or if the thread must deactivate.
  bool wait_for_reply();
  // Returns false if the caller's CPU is unknown, or is not in `allowed_cpus_`.
  bool move_to_caller();

  const int device_descriptor_;
  cpu_set_t allowed_cpus_{};
  int pinned_cpu_ = -1;
  // Zero while no thread runs.
  std::atomic<pid_t> thread_id_ = 0;
  std::atomic<pid_t> caller_id_ = 0;
  std::atomic<bool> is_stopping_ = false;
  std::atomic<bool> is_starved_ = false;
  // The thread was not running for a reply, so the caller may have moved.
  std::atomic<bool> has_missed_reply_ = false;
  // Excludes other senders, which are rare.
  ABSL_CACHELINE_ALIGNED std::atomic<bool> has_sender_ = false;
  // Used by check_progress() only.
  uint64_t checked_progress_count_ = 0;

  ABSL_CACHELINE_ALIGNED std::atomic<uint64_t> progress_count_ = 0;
  ABSL_CACHELINE_ALIGNED std::atomic<State> state_ = State::kExited;
  size_t reply_size_ = 0;
  ABSL_CACHELINE_ALIGNED std::array<std::byte, kMaxReplySize> reply_;
  std::thread thread_;
};

}  // namespace arenafs::fuse
