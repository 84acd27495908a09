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

// Covers the context switch from the caller, which may just have begun.
constexpr Duration kReadyTimeout = 20us;
// A running thread takes a posted reply within a few cache misses.
constexpr Duration kTakeTimeout = 4us;
// How long the thread spins for a reply.
constexpr Duration kReplyTimeout = 200us;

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
  if (change_state(State::kInactive, State::kBusy)) wake_worker(state_);
  if (thread_.joinable()) thread_.join();
}

void ReplyThread::stop() {
  is_stopping_ = true;
  complete_reply();
}

void ReplyThread::complete_reply() {
  set_policy(SCHED_BATCH);
  while (state_ == State::kWriting) std::this_thread::yield();
}

void ReplyThread::set_policy(int policy) const {
  // pthread_setschedparam() takes a lock.
  const sched_param parameters{};
  const pid_t thread_id = thread_id_;
  if (thread_id != 0) sched_setscheduler(thread_id, policy, &parameters);
}

void ReplyThread::activate(pid_t caller_id) {
  caller_id_ = caller_id;
  if (thread_id_ == 0 || !change_state(State::kInactive, State::kBusy)) return;
  // With any other policy, it would displace the caller on its way to the CPU.
  set_policy(SCHED_IDLE);
  wake_worker(state_);
}

bool ReplyThread::forward_reply(std::span<const iovec> reply) {
  if (has_missed_reply_ || has_sender_.exchange(true)) return false;
  const bool is_taken = post_reply(reply);
  has_sender_ = false;
  return is_taken;
}

bool ReplyThread::post_reply(std::span<const iovec> reply) {
  Clock::time_point deadline = Clock::now() + kReadyTimeout;
  while (state_ != State::kWaiting) {
    if (!is_active()) return false;
    if (Clock::now() > deadline) {
      has_missed_reply_ = true;
      return false;
    }
    pause_cpu();
  }
  size_t size = 0;
  for (const iovec& vector : reply) {
    std::memcpy(reply_.data() + size, vector.iov_base, vector.iov_len);
    size += vector.iov_len;
  }
  reply_size_ = size;
  // Fails if the thread has stopped waiting.
  if (!change_state(State::kWaiting, State::kPosted)) return false;
  deadline = Clock::now() + kTakeTimeout;
  while (state_ == State::kPosted) {
    if (Clock::now() > deadline &&
        change_state(State::kPosted, State::kWaiting)) {
      has_missed_reply_ = true;
      return false;
    }
    pause_cpu();
  }
  return true;
}

void ReplyThread::check_progress() {
  const uint64_t count = progress_count_;
  if (std::exchange(checked_progress_count_, count) == count) {
    set_policy(SCHED_BATCH);
    is_starved_ = true;
  }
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
    if (!is_stopping_ && move_to_caller()) forward_replies();
    set_policy(SCHED_BATCH);
    state_ = State::kInactive;
  }
  thread_id_ = 0;
}

void ReplyThread::forward_replies() {
  int64_t preemption_count = get_preemption_count();
  while (wait_for_reply()) {
    // Fails only if the connection is aborted.
    std::ignore = write(device_descriptor_, reply_.data(), reply_size_);
    state_ = State::kBusy;
    // Without a preemption, the caller woke on another CPU.
    const int64_t previous_count =
        std::exchange(preemption_count, get_preemption_count());
    if (preemption_count == previous_count) {
      sched_yield();
      preemption_count = get_preemption_count();
      if (preemption_count == previous_count && !move_to_caller()) return;
    }
  }
}

bool ReplyThread::wait_for_reply() {
  progress_count_.fetch_add(1, std::memory_order_relaxed);
  Clock::time_point deadline = Clock::now() + kReplyTimeout;
  state_ = State::kWaiting;
  while (true) {
    const State state = state_;
    if (state == State::kPosted && change_state(state, State::kWriting)) {
      return true;
    }
    if (state == State::kWaiting && has_missed_reply_ &&
        change_state(state, State::kBusy)) {
      has_missed_reply_ = false;
      if (!move_to_caller()) return false;
      progress_count_.fetch_add(1, std::memory_order_relaxed);
      deadline = Clock::now() + kReplyTimeout;
      state_ = State::kWaiting;
    }
    if (state == State::kWaiting &&
        (is_starved_ || is_stopping_ || Clock::now() > deadline) &&
        change_state(state, State::kBusy)) {
      return false;
    }
    pause_cpu();
  }
}

bool ReplyThread::move_to_caller() {
  has_missed_reply_ = false;
  const std::optional<int> cpu = read_last_cpu(caller_id_);
  if (!cpu || !CPU_ISSET(*cpu, &allowed_cpus_)) return false;
  if (std::exchange(pinned_cpu_, *cpu) == *cpu) return true;
  cpu_set_t cpus;
  CPU_ZERO(&cpus);
  CPU_SET(*cpu, &cpus);
  return sched_setaffinity(0, sizeof(cpus), &cpus) == 0;
}

}  // namespace arenafs::fuse
