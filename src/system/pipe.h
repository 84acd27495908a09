#pragma once

#include <deque>
#include <memory>

#include "base/units.h"
#include "runtime/pinned_bytes.h"
#include "runtime/scheduler.h"
#include "system/descriptor.h"

namespace arenafs {

// Keeps pipes for reuse, bounds their number, and closes unused ones.
class PipePool {
 public:
  // The default of fs.pipe-max-size.
  static constexpr uint64_t kPipeCapacity = kMiB;

  struct Descriptors {
    Descriptor read_end;
    Descriptor write_end;
  };

  // A non-blocking pipe that holds references to pages of a file.
  struct Pipe final : PinnedBytes {
    Pipe(PipePool& owner, Descriptors ends)
        : pool(owner), descriptors(std::move(ends)) {}
    ~Pipe() override;

    uint64_t get_size() const override { return size; }

    PipePool& pool;
    Descriptors descriptors;
    // The bytes in the pipe. Only an empty one is reused.
    uint64_t size = 0;
  };

  explicit PipePool(Scheduler& scheduler) : scheduler_(scheduler) {}

  // Returns null at the pool's or the kernel's limit.
  std::unique_ptr<Pipe> acquire_pipe();

 private:
  Task<void> close_unused_pipes();

  Scheduler& scheduler_;
  // The most recently used is last.
  std::deque<Descriptors> idle_pipes_;
  // The lowest size of `idle_pipes_` in the current period.
  size_t unused_count_ = 0;
  bool is_closer_running_ = false;
  size_t pipe_count_ = 0;
};

}  // namespace arenafs
