#include "system/pipe.h"

#include <fcntl.h>

#include <algorithm>
#include <array>

namespace arenafs {
namespace {

// Without privileges, a user's pipes are limited to 64 MiB in all.
constexpr size_t kMaxPrivilegedPipeCount = 256;
constexpr size_t kMaxUnprivilegedPipeCount = 16;
constexpr Duration kIdlePeriod = 5s;

}  // namespace

PipePool::Pipe::~Pipe() {
  if (size == 0) {
    pool.idle_pipes_.push_back(std::move(descriptors));
  } else {
    --pool.pipe_count_;
  }
}

std::unique_ptr<PipePool::Pipe> PipePool::acquire_pipe() {
  if (idle_pipes_.empty()) {
    static const size_t max_pipe_count =
        geteuid() == 0 ? kMaxPrivilegedPipeCount : kMaxUnprivilegedPipeCount;
    std::array<int, 2> ends{};
    if (pipe_count_ == max_pipe_count ||
        pipe2(ends.data(), O_CLOEXEC | O_NONBLOCK) != 0) {
      return nullptr;
    }
    // After a failure the pipe keeps its default capacity, and pins less.
    fcntl(ends[1], F_SETPIPE_SZ, kPipeCapacity);
    idle_pipes_.push_back({Descriptor(ends[0]), Descriptor(ends[1])});
    ++pipe_count_;
  }
  auto pipe = std::make_unique<Pipe>(*this, std::move(idle_pipes_.back()));
  idle_pipes_.pop_back();
  unused_count_ = std::min(unused_count_, idle_pipes_.size());
  if (!std::exchange(is_closer_running_, true))
    scheduler_.spawn(close_unused_pipes());
  return pipe;
}

Task<void> PipePool::close_unused_pipes() {
  while (pipe_count_ > 0) {
    unused_count_ = idle_pipes_.size();
    co_await scheduler_.sleep_for(kIdlePeriod);
    pipe_count_ -= unused_count_;
    for (; unused_count_ > 0; --unused_count_) idle_pipes_.pop_front();
  }
  is_closer_running_ = false;
}

}  // namespace arenafs
