#pragma once

#include <deque>

#include "base/buffer.h"
#include "base/result.h"
#include "fuse/spool_file.h"

namespace arenafs::fuse {

// A first-in, first-out queue of WRITE requests in an unlinked file. It holds
// those for which the mount has no memory, so that the requests behind them in
// the kernel's queue can be read. None has been answered, so a crash loses no
// accepted data. See journal/bug-writers-block-metadata.md.
class WriteSpool {
 public:
  explicit WriteSpool(EventLoop& loop) : file_(loop) {}

  // A request counts until pop_request() returns.
  bool empty() const { return entries_.empty(); }
  Result<void> push_request(ByteSpan request);
  // Copies the oldest request to the start of `destination`, and returns its
  // size. Removes it even on failure. Calls must not overlap.
  Result<size_t> pop_request(MutableByteSpan destination);
  // Returns the `unique` field of the oldest request.
  uint64_t get_first_request_id() const { return entries_.front().request_id; }

 private:
  struct Entry {
    uint64_t request_id;
    uint64_t offset;
    size_t size;
  };

  SpoolFile file_;
  std::deque<Entry> entries_;
};

}  // namespace arenafs::fuse
