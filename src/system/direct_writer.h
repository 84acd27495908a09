#pragma once

#include <linux/aio_abi.h>

#include <list>
#include <memory>
#include <optional>

#include "base/buffer.h"
#include "system/event_loop.h"

namespace arenafs {

// Writes through Linux AIO to descriptors with O_DIRECT and O_DSYNC. The kernel
// chains the write and the cache flush, and the poller receives the result.
// pwrite and fdatasync would wake a thread for each of these steps. See
// journal/mutation-latency.md.
class DirectWriter {
 public:
  // Returns null if the kernel provides no AIO context.
  static std::unique_ptr<DirectWriter> try_create(EventLoop& loop);

  DirectWriter(aio_context_t context, std::unique_ptr<WatchedDescriptor> event);
  DirectWriter(const DirectWriter&) = delete;
  DirectWriter& operator=(const DirectWriter&) = delete;
  // Waits for the writes in progress.
  ~DirectWriter();

  // As pwrite(2), but returns the negated errno. Calls may overlap.
  Task<int64_t> write_some(const Descriptor& descriptor, uint64_t offset,
                           ByteSpan source);

 private:
  struct Write {
    // An aligned copy, which also outlives a task that is destroyed at exit.
    Buffer data;
    std::optional<int64_t> result;
  };

  void collect_results();

  const aio_context_t context_;
  const std::unique_ptr<WatchedDescriptor> event_;
  Semaphore slots_;
  std::list<Write> writes_;
};

}  // namespace arenafs
