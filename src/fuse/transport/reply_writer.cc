#include "fuse/transport/reply_writer.h"

#include <algorithm>
#include <bit>
#include <system_error>

#include "base/counter.h"

namespace arenafs::fuse {
namespace {

// Requests with shorter intervals form a burst.
constexpr Duration kMaxBurstInterval = 300us;
constexpr uint64_t kMinBurstLength = 3;
// Covers the context switch from the caller, which may just have begun.
constexpr Duration kTakeTimeout = 24us;
// Also covers the turn of another caller on that CPU.
constexpr Duration kSharedTakeTimeout = 120us;
// A forwarded reply saves about four times what a missed one costs.
constexpr int64_t kForwardBenefit = 4;
constexpr int64_t kMissCost = 1;
constexpr int64_t kActivationCost = 2;
constexpr int64_t kMaxBenefit = 64;
// With shared CPUs, forwarding must mostly succeed: it makes the poller spin.
constexpr int64_t kSharedMissFactor = 4;
constexpr int64_t kMaxSharedBenefit = 4096;
constexpr Duration kMinBackoff = 1ms;
constexpr Duration kMaxBackoff = 250ms;
// A starved thread delays its reply by twice this time at most.
constexpr Duration kWatchInterval = 2ms;
// After this time without a request, another caller may take the entry.
constexpr Duration kCallerTimeout = 10ms;

// The frequent requests that the mount can answer from memory.
bool is_forwardable_request(uint32_t opcode) {
  switch (opcode) {
    case FUSE_LOOKUP:
    case FUSE_GETATTR:
    case FUSE_READLINK:
    case FUSE_GETXATTR:
    case FUSE_OPEN:
    case FUSE_OPENDIR:
    case FUSE_READDIR:
    case FUSE_READ:
    case FUSE_WRITE:
    case FUSE_FLUSH:
      return true;
    default:
      return false;
  }
}

// libfuse passes the header, and then the argument if there is no error.
bool has_timeout(uint32_t opcode, std::span<const iovec> reply) {
  if (reply.size() < 2) return false;
  if (opcode == FUSE_LOOKUP) {
    const auto& entry = *static_cast<const fuse_entry_out*>(reply[1].iov_base);
    return (entry.entry_valid | entry.entry_valid_nsec | entry.attr_valid |
            entry.attr_valid_nsec) != 0;
  }
  if (opcode == FUSE_GETATTR) {
    const auto& result = *static_cast<const fuse_attr_out*>(reply[1].iov_base);
    return (result.attr_valid | result.attr_valid_nsec) != 0;
  }
  return false;
}

}  // namespace

void ReplyWriter::start(int device_descriptor) {
  if (ReplyThread::is_permitted()) device_descriptor_ = device_descriptor;
}

void ReplyWriter::stop() {
  device_descriptor_ = -1;
  for (Caller& caller : callers_) {
    caller.request = ForwardableRequest{};
    if (caller.thread) caller.thread->stop();
  }
}

void ReplyWriter::complete_replies() {
  for (Caller& caller : callers_) {
    if (caller.thread) caller.thread->complete_reply();
  }
}

bool ReplyWriter::is_forwarding_reply(pid_t thread_id) const {
  return std::ranges::any_of(callers_, [&](const Caller& caller) {
    return caller.thread_id == thread_id && caller.thread &&
           caller.thread->is_writing();
  });
}

bool ReplyWriter::has_reply_thread(pid_t thread_id) const {
  return std::ranges::any_of(callers_, [&](const Caller& caller) {
    return caller.thread_id == thread_id && caller.thread &&
           caller.thread->is_active();
  });
}

void ReplyWriter::observe_request(const fuse_in_header& request,
                                  CpuLoad& load) {
  // The ID is zero for a request without a caller.
  if (device_descriptor_ < 0 || request.pid == 0 ||
      !is_forwardable_request(request.opcode)) {
    return;
  }
  const TimePoint now = scheduler_.get_time();
  Caller* caller = find_caller(static_cast<pid_t>(request.pid), now);
  if (caller == nullptr) return;
  const Duration interval = now - std::exchange(caller->request_time, now);
  caller->burst_length =
      interval < kMaxBurstInterval ? caller->burst_length + 1 : 1;
  const bool is_busy = load.is_busy(now);
  if ((is_busy && !may_share_cpus(load, now)) ||
      !update_backoff(*caller, now)) {
    return;
  }
  if (!caller->thread || !caller->thread->is_active()) {
    if (caller->burst_length < kMinBurstLength || !start_thread(*caller))
      return;
    caller->benefit -= kActivationCost;
    caller->should_activate = true;
  }
  caller->thread->set_sharing_cpu(is_busy);
  caller->request = {.id = request.unique, .opcode = request.opcode};
  if (!std::exchange(is_watching_, true)) scheduler_.spawn(watch_threads());
}

// The load counts the reply threads of every mount. So it decides only when
// sharing starts, and the threads' own results decide when it ends.
bool ReplyWriter::may_share_cpus(CpuLoad& load, TimePoint now) {
  const int64_t benefit = shared_benefit_;
  if (benefit < 0 || benefit > 2 * kMaxSharedBenefit)
    shared_benefit_ = std::clamp<int64_t>(benefit, 0, kMaxSharedBenefit);
  if (benefit > 0) load.report_idle_cpu(now);
  return load.has_spare_cpu(now);
}

ssize_t ReplyWriter::write_reply(int device_descriptor,
                                 std::span<const iovec> reply) {
  const auto& header = *static_cast<const fuse_out_header*>(reply[0].iov_base);
  ForwardableRequest request{};
  const auto caller =
      std::find_if(callers_.begin(), callers_.end(), [&](const Caller& entry) {
        request = entry.request;
        // A notification has no request ID.
        return header.unique != 0 && request.id == header.unique;
      });
  const bool has_thread = caller != callers_.end();
  if (has_thread && header.len <= ReplyThread::kMaxReplySize &&
      !has_timeout(request.opcode, reply) && caller->thread->is_active() &&
      forward_reply(*caller, reply)) {
    return header.len;
  }
  const ssize_t size =
      writev(device_descriptor, reply.data(), static_cast<int>(reply.size()));
  // After the reply, because that has woken the caller's CPU.
  if (size >= 0 && has_thread && caller->should_activate.exchange(false)) {
    caller->thread->activate(caller->thread_id);
  }
  return size;
}

bool ReplyWriter::forward_reply(Caller& caller, std::span<const iovec> reply) {
  ReplyThread& thread = *caller.thread;
  if (!thread.post_reply(reply)) {
    add_benefit(caller, -kMissCost);
    return false;
  }
  const bool is_sharing = thread.is_sharing_cpu();
  const TimePoint deadline =
      scheduler_.get_time() + (is_sharing ? kSharedTakeTimeout : kTakeTimeout);
  if (settler_id_ == std::this_thread::get_id()) {
    caller.take_deadline = deadline;
    unsettled_mask_ |= 1U << (&caller - callers_.data());
  } else {
    while (!try_settle_reply(caller, deadline)) thread.pause_spinning();
  }
  return true;
}

bool ReplyWriter::settle_replies() {
  if (settler_id_ != std::this_thread::get_id())
    settler_id_ = std::this_thread::get_id();
  for (uint32_t mask = unsettled_mask_; mask != 0; mask &= mask - 1) {
    const int index = std::countr_zero(mask);
    Caller& caller = callers_[index];
    if (try_settle_reply(caller, caller.take_deadline))
      unsettled_mask_ &= ~(1U << index);
  }
  return unsettled_mask_ != 0;
}

bool ReplyWriter::try_settle_reply(Caller& caller, TimePoint take_deadline) {
  ReplyThread& thread = *caller.thread;
  if (thread.is_reply_posted() && scheduler_.get_time() < take_deadline)
    return false;
  if (thread.is_reply_posted() && thread.reclaim_reply()) {
    COUNT_EVENT("fuse.reply_reclaimed");
    add_benefit(caller, -kMissCost);
  } else {
    COUNT_EVENT("fuse.reply_forwarded");
    add_benefit(caller, kForwardBenefit);
  }
  return true;
}

void ReplyWriter::add_benefit(Caller& caller, int64_t benefit) {
  caller.benefit += benefit;
  if (caller.thread->is_sharing_cpu())
    shared_benefit_ += benefit < 0 ? kSharedMissFactor * benefit : benefit;
}

ReplyWriter::Caller* ReplyWriter::find_caller(pid_t thread_id, TimePoint now) {
  Caller* unused = nullptr;
  for (Caller& caller : callers_) {
    if (caller.thread_id == thread_id) return &caller;
    if (unused == nullptr && now > caller.request_time + kCallerTimeout &&
        !(caller.thread && caller.thread->is_active())) {
      unused = &caller;
    }
  }
  if (unused != nullptr) unused->thread_id = thread_id;
  return unused;
}

bool ReplyWriter::update_backoff(Caller& caller, TimePoint now) {
  const int64_t benefit = caller.benefit;
  if (benefit >= 2 * kMaxBenefit) {
    caller.benefit = kMaxBenefit;
    caller.backoff /= 2;
  } else if (benefit <= -kMaxBenefit) {
    caller.benefit = 0;
    caller.backoff = std::clamp(2 * caller.backoff, kMinBackoff, kMaxBackoff);
    caller.backoff_end_time = now + caller.backoff;
  }
  return now >= caller.backoff_end_time;
}

bool ReplyWriter::start_thread(Caller& caller) const {
  try {
    if (!caller.thread) {
      caller.thread = std::make_unique<ReplyThread>(device_descriptor_);
    }
    caller.thread->start_if_exited();
  } catch (const std::system_error&) {
    COUNT_EVENT("fuse.reply_thread_start_failed");
    return false;
  }
  return true;
}

Task<void> ReplyWriter::watch_threads() {
  while (is_watching_) {
    co_await scheduler_.sleep_for(kWatchInterval);
    is_watching_ = false;
    for (Caller& caller : callers_) {
      if (!caller.thread) continue;
      if (caller.thread->is_active()) {
        // The reader can be waiting for memory instead of settling a reply.
        if (!caller.thread->check_progress()) caller.thread->reclaim_reply();
        is_watching_ = true;
      } else {
        // No reply may be forwarded while this task does not run.
        caller.request = ForwardableRequest{};
      }
    }
  }
}

}  // namespace arenafs::fuse
