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
// Any other thread can starve it. It therefore takes no lock and allocates
// nothing. The sender reclaims a reply that it does not take, and
// check_progress() bounds the delay of one that it has taken.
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
  // Whether other reply threads can be on the same CPU.
  void set_sharing_cpu(bool is_sharing) {
    if (is_sharing_cpu_ != is_sharing) is_sharing_cpu_ = is_sharing;
  }
  bool is_sharing_cpu() const { return is_sharing_cpu_; }
  // One iteration of a spin loop, of this thread or of its sender.
  void pause_spinning() const;
  bool is_active() const { return state_ > State::kInactive; }
  // Whether the kernel can still lack a posted reply.
  bool is_writing() const { return state_ > State::kWaiting || is_writing_; }

  // Returns true if the thread has a copy of `reply`. The sender must then call
  // reclaim_reply(), unless is_reply_posted() becomes false first.
  bool post_reply(std::span<const iovec> reply);
  bool is_reply_posted() const { return state_ == State::kPosted; }
  // Writes the posted reply from the calling thread. Returns false if the
  // thread has taken it.
  bool reclaim_reply();

  // Call it periodically while is_active(). If the thread has not run since the
  // previous call, it gets normal priority, writes its reply and deactivates.
  // The result is false then.
  bool check_progress();

 private:
  enum class State : int {
    kExited,
    kInactive,
    // Active, and without a posted reply.
    kWaiting,
    // One thread has the exclusive use of `post_index_` and that reply.
    kReserved,
    kPosted,
  };

  struct Reply {
    size_t size = 0;
    std::array<std::byte, kMaxReplySize> bytes;
  };

  bool change_state(State expected, State desired) {
    return state_.compare_exchange_strong(expected, desired);
  }
  void write_reply(const Reply& reply) const;
  void set_policy(int policy) const;
  void run();
  // Returns in State::kInactive.
  void forward_replies();
  // Returns false if the thread must deactivate.
  bool write_posted_reply();
  // Returns false if the caller's CPU is unknown, or is not in `allowed_cpus_`.
  bool move_to_caller();

  const int device_descriptor_;
  cpu_set_t allowed_cpus_{};
  int pinned_cpu_ = -1;
  int64_t preemption_count_ = 0;
  // Zero while no thread runs.
  std::atomic<pid_t> thread_id_ = 0;
  std::atomic<pid_t> caller_id_ = 0;
  std::atomic<bool> is_stopping_ = false;
  std::atomic<bool> is_starved_ = false;
  std::atomic<bool> is_sharing_cpu_ = false;
  // The thread may not be on the caller's CPU, so it gets no reply.
  std::atomic<bool> must_follow_caller_ = false;
  // Used by check_progress() only.
  uint64_t checked_progress_count_ = 0;

  ABSL_CACHELINE_ALIGNED std::atomic<uint64_t> progress_count_ = 0;
  std::atomic<bool> is_writing_ = false;
  ABSL_CACHELINE_ALIGNED std::atomic<State> state_ = State::kExited;
  size_t post_index_ = 0;
  // The caller preempts the write of one, and its next reply can precede the
  // return from that call.
  ABSL_CACHELINE_ALIGNED std::array<Reply, 2> replies_;
  std::thread thread_;
};

}  // namespace arenafs::fuse
