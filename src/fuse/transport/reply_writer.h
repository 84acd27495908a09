#pragma once

#include <linux/fuse.h>

#include <array>
#include <atomic>
#include <memory>

#include "fuse/transport/reply_thread.h"
#include "runtime/synchronization.h"
#include "system/cpu_load.h"

namespace arenafs::fuse {

// Writes replies to the FUSE device. A caller whose requests follow each other
// closely gets a ReplyThread, for as long as that succeeds. See
// journal/reply-threads-for-all-callers.md.
//
// A forwarded reply can reach the kernel after write_reply() has returned,
// which is equivalent to a caller that is slow to wake. Replies that carry a
// timeout and notifications are never forwarded.
class ReplyWriter {
 public:
  explicit ReplyWriter(Scheduler& scheduler) : scheduler_(scheduler) {}

  // Enables forwarding, if the process has the privilege.
  void start(int device_descriptor);
  // Completes the forwarded replies, and ends forwarding. No call of
  // write_reply() may be in progress. Close the device before the destructor.
  void stop();
  // The same, but forwarding continues.
  void complete_replies();
  // Whether a reply to `thread_id` can still be on its way to the kernel.
  bool is_forwarding_reply(pid_t thread_id) const;

  // If so, a short reply should be written at once and not by a helper thread,
  // which would have to wait until the reply thread has taken it.
  bool has_reply_thread(pid_t thread_id) const;

  // Call it before the handler of `request` starts.
  void observe_request(const fuse_in_header& request, CpuLoad& load);
  // Writes each posted reply that its thread has not taken in time. Returns
  // true if the call must be repeated. The thread that has called it last
  // posts its replies without a wait, so it must call it again afterwards.
  bool settle_replies();
  // Returns what writev(2) returns. Thread-safe.
  ssize_t write_reply(int device_descriptor, std::span<const iovec> reply);

 private:
  static constexpr size_t kMaxCallerCount = 16;

  struct ForwardableRequest {
    // Zero if there is none.
    uint64_t id : 56;
    uint64_t opcode : 8;
  };

  struct Caller {
    // Set after `thread`.
    std::atomic<ForwardableRequest> request;
    std::atomic<pid_t> thread_id = 0;
    std::atomic<bool> should_activate = false;
    // What forwarding has saved recently, minus its cost.
    std::atomic<int64_t> benefit = 0;
    std::unique_ptr<ReplyThread> thread;

    TimePoint request_time;
    uint64_t burst_length = 0;
    // Of the unsettled reply.
    std::atomic<TimePoint> take_deadline;
    TimePoint backoff_end_time;
    Duration backoff{};
  };

  bool may_share_cpus(CpuLoad& load, TimePoint now);
  // Returns false if the sender must write the reply.
  bool forward_reply(Caller& caller, std::span<const iovec> reply);
  // Returns false while the posted reply can still be taken.
  bool try_settle_reply(Caller& caller, TimePoint take_deadline);
  void add_benefit(Caller& caller, int64_t benefit);
  // Returns null if all entries belong to other recent callers.
  Caller* find_caller(pid_t thread_id, TimePoint now);
  // Returns false while forwarding is suspended because it was not worthwhile.
  static bool update_backoff(Caller& caller, TimePoint now);
  bool start_thread(Caller& caller) const;
  Task<void> watch_threads();

  Scheduler& scheduler_;
  // Negative while forwarding is disabled.
  int device_descriptor_ = -1;
  bool is_watching_ = false;
  // Has a bit for each of `callers_` with an unsettled reply.
  std::atomic<uint32_t> unsettled_mask_ = 0;
  // The last caller of settle_replies().
  std::atomic<std::thread::id> settler_id_;
  // As Caller::benefit, for all threads while they share CPUs.
  std::atomic<int64_t> shared_benefit_ = 0;
  std::array<Caller, kMaxCallerCount> callers_;
};

}  // namespace arenafs::fuse
