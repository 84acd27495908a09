#include "monitoring/state_mailbox.h"

#include <fcntl.h>
#include <sys/eventfd.h>

#include "system/event_loop.h"

namespace arenafs {
namespace {

constexpr Duration kAnswerTimeout = 2s;
// A state is reused for this multiple of the time that its description took, so
// any rate of scrapes costs the role about 1% of its time.
constexpr int kReuseFactor = 100;
constexpr Duration kMaxReuseDuration = 5s;

}  // namespace

StateMailbox::StateMailbox(SystemRuntime& runtime,
                           std::function<RoleState()> describe_state)
    : request_event_(eventfd(0, EFD_CLOEXEC | EFD_NONBLOCK)) {
  runtime.spawn(answer_requests(runtime, std::move(describe_state)));
}

RoleState StateMailbox::fetch_state() {
  std::unique_lock lock(mutex_);
  if (!request_deadline_ && Clock::now() >= state_expiry_) {
    request_deadline_ = Clock::now() + kAnswerTimeout;
    eventfd_write(request_event_.get(), 1);
  }
  if (request_deadline_) {
    const Clock::time_point deadline = *request_deadline_;
    answered_.wait_until(lock, deadline,
                         [&] { return !request_deadline_ || is_closed_; });
  }
  if (is_closed_) return {.problem = "the process is exiting"};
  if (request_deadline_) {
    return {.problem = fmt::format(
                "stalled: the process has run no task for over {} s",
                kAnswerTimeout / 1s)};
  }
  const std::shared_ptr<const RoleState> state = state_;
  lock.unlock();
  return *state;
}

void StateMailbox::close_mailbox() {
  const std::scoped_lock lock(mutex_);
  is_closed_ = true;
  answered_.notify_all();
}

Task<void> StateMailbox::answer_requests(
    SystemRuntime& runtime, std::function<RoleState()> describe_state) {
  const std::unique_ptr<WatchedDescriptor> event =
      runtime.get_event_loop()
          .watch(Descriptor(fcntl(request_event_.get(), F_DUPFD_CLOEXEC, 0)))
          .get_value();
  while (true) {
    eventfd_t request_count = 0;
    while (eventfd_read(request_event_.get(), &request_count) != 0) {
      co_await event->input.changed.wait();
    }
    const Clock::time_point start_time = Clock::now();
    auto state = std::make_shared<const RoleState>(describe_state());
    const Duration duration = Clock::now() - start_time;
    // Unlocked, because the other thread can be preempted while it holds
    // mutex_.
    const auto publish_state = [&] {
      const std::scoped_lock lock(mutex_);
      state_ = std::move(state);
      state_expiry_ =
          start_time + std::min(duration * kReuseFactor, kMaxReuseDuration);
      request_deadline_.reset();
      answered_.notify_all();
    };
    co_await runtime.run_unlocked(/*byte_count=*/0, publish_state);
  }
}

}  // namespace arenafs
