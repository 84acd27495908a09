#include "fuse/guarded_reply.h"

#include <absl/time/time.h>
#include <linux/fuse.h>
#include <sys/uio.h>
#include <unistd.h>

#include <array>
#include <atomic>
#include <csignal>

#include "base/check.h"

namespace arenafs::fuse {
namespace {

// The reply that this thread is about to write, or null.
thread_local std::atomic<fuse_attr_out*> guarded_reply = nullptr;

void clear_timeout(int /*signal_number*/) {
  if (fuse_attr_out* reply = guarded_reply) reply->attr_valid_nsec = 0;
}

// Calls clear_timeout() on the thread that created it.
class ThreadTimer {
 public:
  ThreadTimer() {
    struct sigaction action {};
    action.sa_handler = clear_timeout;
    action.sa_flags = SA_RESTART;
    sigaction(SIGRTMIN, &action, nullptr);
    sigset_t signals;
    sigemptyset(&signals);
    sigaddset(&signals, SIGRTMIN);
    pthread_sigmask(SIG_UNBLOCK, &signals, nullptr);
    sigevent event{.sigev_signo = SIGRTMIN, .sigev_notify = SIGEV_THREAD_ID};
    // glibc before 2.41 lacks the name sigev_notify_thread_id.
    event._sigev_un._tid = gettid();
    is_created_ = timer_create(CLOCK_BOOTTIME, &event, &timer_) == 0;
  }
  ThreadTimer(const ThreadTimer&) = delete;
  ThreadTimer& operator=(const ThreadTimer&) = delete;
  ~ThreadTimer() {
    if (is_created_) timer_delete(timer_);
  }

  // Returns whether the timer is set and `deadline` is still ahead.
  bool start(TimePoint deadline) {
    const absl::Duration expiry = absl::FromChrono(deadline.time_since_epoch());
    timespec now{};
    return set_expiry(absl::ToTimespec(expiry)) &&
           clock_gettime(CLOCK_BOOTTIME, &now) == 0 &&
           absl::DurationFromTimespec(now) < expiry;
  }
  void stop() { set_expiry({}); }

 private:
  bool set_expiry(timespec expiry) {
    const itimerspec setting{.it_value = expiry};
    return is_created_ &&
           timer_settime(timer_, TIMER_ABSTIME, &setting, nullptr) == 0;
  }

  timer_t timer_{};
  bool is_created_ = false;
};

fuse_attr convert_to_wire_format(const struct stat& status) {
  fuse_attr attributes{};
  attributes.ino = status.st_ino;
  attributes.size = status.st_size;
  attributes.blocks = status.st_blocks;
  attributes.atime = status.st_atim.tv_sec;
  attributes.mtime = status.st_mtim.tv_sec;
  attributes.ctime = status.st_ctim.tv_sec;
  attributes.atimensec = status.st_atim.tv_nsec;
  attributes.mtimensec = status.st_mtim.tv_nsec;
  attributes.ctimensec = status.st_ctim.tv_nsec;
  attributes.mode = status.st_mode;
  attributes.nlink = status.st_nlink;
  attributes.uid = status.st_uid;
  attributes.gid = status.st_gid;
  attributes.rdev = status.st_rdev;
  attributes.blksize = status.st_blksize;
  return attributes;
}

}  // namespace

// libfuse would copy the timeout to where the signal handler cannot reach it.
int send_guarded_reply(fuse_req_t request, const GuardedReply* reply) {
  CHECK(reply->timeout < 1s, "timeout={} ns", reply->timeout.count());
  fuse_attr_out body{
      .attr_valid_nsec = static_cast<uint32_t>(reply->timeout.count()),
      .attr = convert_to_wire_format(reply->status)};
  fuse_out_header header{.len = sizeof(header) + sizeof(body),
                         .unique = reply->request_id};
  const std::array<iovec, 2> vectors{
      {{&header, sizeof(header)}, {&body, sizeof(body)}}};

  thread_local ThreadTimer timer;
  guarded_reply = &body;
  if (!timer.start(reply->deadline)) body.attr_valid_nsec = 0;
  const int status =
      writev(reply->device_descriptor, vectors.data(), vectors.size()) < 0
          ? -errno
          : 0;
  guarded_reply = nullptr;
  timer.stop();
  fuse_reply_none(request);
  return status;
}

}  // namespace arenafs::fuse
