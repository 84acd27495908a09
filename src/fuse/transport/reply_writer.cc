#include "fuse/transport/reply_writer.h"

#include <algorithm>
#include <system_error>

#include "base/counter.h"

namespace arenafs::fuse {
namespace {

// Requests with shorter intervals form a burst.
constexpr Duration kMaxBurstInterval = 300us;
constexpr uint64_t kMinBurstLength = 3;
// A forwarded reply saves about four times what a missed one costs.
constexpr int64_t kForwardBenefit = 4;
constexpr int64_t kMissCost = 1;
constexpr int64_t kActivationCost = 2;
constexpr int64_t kMaxBenefit = 64;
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

void ReplyWriter::observe_request(const fuse_in_header& request) {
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
  if (!update_backoff(*caller, now)) return;
  if (!caller->thread || !caller->thread->is_active()) {
    if (caller->burst_length < kMinBurstLength || !start_thread(*caller))
      return;
    caller->benefit -= kActivationCost;
    caller->should_activate = true;
  }
  caller->request = {.id = request.unique, .opcode = request.opcode};
  if (!std::exchange(is_watching_, true)) scheduler_.spawn(watch_threads());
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
      !has_timeout(request.opcode, reply) && caller->thread->is_active()) {
    if (caller->thread->forward_reply(reply)) {
      caller->benefit += kForwardBenefit;
      return header.len;
    }
    caller->benefit -= kMissCost;
  }
  const ssize_t size =
      writev(device_descriptor, reply.data(), static_cast<int>(reply.size()));
  // After the reply, because that has woken the caller's CPU.
  if (size >= 0 && has_thread && caller->should_activate.exchange(false)) {
    caller->thread->activate(caller->thread_id);
  }
  return size;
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
        caller.thread->check_progress();
        is_watching_ = true;
      } else {
        // No reply may be forwarded while this task does not run.
        caller.request = ForwardableRequest{};
      }
    }
  }
}

}  // namespace arenafs::fuse
