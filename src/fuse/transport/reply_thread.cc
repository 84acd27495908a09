#include "fuse/transport/reply_thread.h"

#include <fcntl.h>
#include <fmt/format.h>
#include <sys/resource.h>

#include <charconv>
#include <csignal>
#include <cstring>
#include <optional>
#include <system_error>

#include "system/descriptor.h"
#include "system/idle_wait.h"
#include "system/spinning_mutex.h"

namespace arenafs::fuse {
namespace {

using Clock = std::chrono::steady_clock;

// How long the thread spins for a reply.
constexpr Duration kReplyTimeout = 200us;
constexpr Duration kSharedReplyTimeout = 500us;

int64_t get_preemption_count() {
  rusage usage{};
  getrusage(RUSAGE_THREAD, &usage);
  return usage.ru_nivcsw;
}

// Returns the CPU on which `thread_id` ran last. Blocks while that thread is in
// execve(2), which can itself wait for the file system.
std::optional<int> read_last_cpu(pid_t thread_id) {
  // In proc_pid_stat(5), field 2 is the name and field 39 the CPU.
  constexpr int kFieldsAfterName = 37;
  std::array<char, 64> path{};
  fmt::format_to_n(path.data(), path.size() - 1, "/proc/{0}/task/{0}/stat",
                   thread_id);
  const Descriptor file(open(path.data(), O_RDONLY | O_CLOEXEC));
  std::array<char, 1024> buffer;
  const ssize_t size = read(file.get(), buffer.data(), buffer.size());
  const std::string_view text(buffer.data(), std::max<ssize_t>(size, 0));
  size_t position = text.rfind(')');
  for (int field = 0; field < kFieldsAfterName && position != text.npos;
       ++field) {
    position = text.find(' ', position + 1);
  }
  if (position == text.npos) return std::nullopt;
  int cpu = 0;
  std::from_chars(text.data() + position + 1, text.data() + text.size(), cpu);
  return cpu;
}

}  // namespace

bool ReplyThread::is_permitted() {
  // Lowering the nice value needs the same privilege, and cannot starve.
  bool is_permitted = false;
  std::thread([&] {
    const int nice_value = getpriority(PRIO_PROCESS, 0);
    is_permitted = nice_value < PRIO_MAX - 1 &&
                   setpriority(PRIO_PROCESS, 0, nice_value + 1) == 0 &&
                   setpriority(PRIO_PROCESS, 0, nice_value) == 0;
  }).join();
  return is_permitted;
}

ReplyThread::ReplyThread(int device_descriptor)
    : device_descriptor_(device_descriptor) {
  sched_getaffinity(0, sizeof(allowed_cpus_), &allowed_cpus_);
  start_if_exited();
}

void ReplyThread::start_if_exited() {
  if (state_ != State::kExited) return;
  if (thread_.joinable()) thread_.join();
  pinned_cpu_ = -1;
  state_ = State::kInactive;
  try {
    thread_ = std::thread([this] { run(); });
  } catch (const std::system_error&) {
    state_ = State::kExited;
    throw;
  }
}

ReplyThread::~ReplyThread() {
  stop();
  if (change_state(State::kInactive, State::kWaiting)) wake_worker(state_);
  if (thread_.joinable()) thread_.join();
}

void ReplyThread::stop() {
  is_stopping_ = true;
  complete_reply();
}

void ReplyThread::complete_reply() {
  set_policy(SCHED_BATCH);
  while (is_writing()) {
    if (!reclaim_reply()) std::this_thread::yield();
  }
}

void ReplyThread::set_policy(int policy) const {
  // pthread_setschedparam() takes a lock.
  const sched_param parameters{};
  const pid_t thread_id = thread_id_;
  if (thread_id != 0) sched_setscheduler(thread_id, policy, &parameters);
}

void ReplyThread::activate(pid_t caller_id) {
  caller_id_ = caller_id;
  if (thread_id_ == 0 || is_active()) return;
  must_follow_caller_ = true;
  if (!change_state(State::kInactive, State::kWaiting)) return;
  // With any other policy, it would displace the caller on its way to the CPU.
  set_policy(SCHED_IDLE);
  wake_worker(state_);
}

void ReplyThread::pause_spinning() const {
  if (is_sharing_cpu_) {
    sched_yield();
  } else {
    pause_cpu();
  }
}

bool ReplyThread::post_reply(std::span<const iovec> reply) {
  if (must_follow_caller_ || !change_state(State::kWaiting, State::kReserved))
    return false;
  Reply& copy = replies_[post_index_];
  copy.size = 0;
  for (const iovec& vector : reply) {
    std::memcpy(copy.bytes.data() + copy.size, vector.iov_base, vector.iov_len);
    copy.size += vector.iov_len;
  }
  state_ = State::kPosted;
  return true;
}

bool ReplyThread::reclaim_reply() {
  if (!change_state(State::kPosted, State::kReserved)) return false;
  write_reply(replies_[post_index_]);
  must_follow_caller_ = true;
  state_ = State::kWaiting;
  return true;
}

void ReplyThread::write_reply(const Reply& reply) const {
  // Fails only if the connection is aborted.
  std::ignore = write(device_descriptor_, reply.bytes.data(), reply.size);
}

bool ReplyThread::check_progress() {
  const uint64_t count = progress_count_;
  if (std::exchange(checked_progress_count_, count) != count) return true;
  set_policy(SCHED_BATCH);
  is_starved_ = true;
  return false;
}

void ReplyThread::run() {
  pthread_setname_np(pthread_self(), "fuse-reply");
  sigset_t signals;
  sigfillset(&signals);
  pthread_sigmask(SIG_BLOCK, &signals, nullptr);
  thread_id_ = gettid();
  while (!is_stopping_ &&
         wait_for_work(state_, State::kInactive, State::kExited)) {
    ++progress_count_;
    is_starved_ = false;
    forward_replies();
  }
  thread_id_ = 0;
}

void ReplyThread::forward_replies() {
  const auto compute_deadline = [this] {
    return Clock::now() +
           (is_sharing_cpu_ ? kSharedReplyTimeout : kReplyTimeout);
  };
  Clock::time_point deadline = compute_deadline();
  bool is_useful = true;
  while (true) {
    progress_count_.fetch_add(1, std::memory_order_relaxed);
    if (is_reply_posted() && change_state(State::kPosted, State::kReserved)) {
      is_useful &= write_posted_reply();
      deadline = compute_deadline();
    } else if (!is_useful || is_starved_ || is_stopping_ ||
               Clock::now() > deadline) {
      is_useful = false;
      set_policy(SCHED_BATCH);
      if (change_state(State::kWaiting, State::kInactive)) return;
      sched_yield();
    } else if (must_follow_caller_) {
      is_useful = move_to_caller();
      deadline = compute_deadline();
    } else {
      pause_spinning();
    }
  }
}

bool ReplyThread::write_posted_reply() {
  const Reply& reply = replies_[std::exchange(post_index_, 1 - post_index_)];
  is_writing_ = true;
  state_ = State::kWaiting;
  // Other threads may have run since the last reply.
  if (is_sharing_cpu_) preemption_count_ = get_preemption_count();
  write_reply(reply);
  is_writing_ = false;
  const auto was_preempted = [this] {
    const int64_t count = get_preemption_count();
    return std::exchange(preemption_count_, count) != count;
  };
  if (was_preempted() || is_reply_posted()) return true;
  sched_yield();
  // Without a preemption, the caller woke on another CPU.
  return was_preempted() || move_to_caller();
}

bool ReplyThread::move_to_caller() {
  must_follow_caller_ = true;
  const std::optional<int> cpu = read_last_cpu(caller_id_);
  if (!cpu || !CPU_ISSET(*cpu, &allowed_cpus_)) return false;
  if (*cpu != pinned_cpu_) {
    cpu_set_t cpus;
    CPU_ZERO(&cpus);
    CPU_SET(*cpu, &cpus);
    if (sched_setaffinity(0, sizeof(cpus), &cpus) != 0) return false;
    pinned_cpu_ = *cpu;
  }
  preemption_count_ = get_preemption_count();
  must_follow_caller_ = false;
  return true;
}

}  // namespace arenafs::fuse
