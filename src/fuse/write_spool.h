#pragma once

#include <deque>
#include <optional>

#include "base/buffer.h"
#include "base/identifiers.h"
#include "base/result.h"
#include "fuse/spool_file.h"

namespace arenafs::fuse {

// A first-in, first-out queue of WRITE requests in an unlinked file. It holds
// those for which the mount has no memory, so that the requests behind them in
// the kernel's queue can be read. None has been answered, so a crash loses no
// accepted data. See journal/bug-writers-block-metadata.md.
class WriteSpool {
 public:
  struct Summary {
    // The `unique` field.
    uint64_t id = 0;
    // Set for a writeback of pages.
    std::optional<InodeId> page_inode_id;
  };

  explicit WriteSpool(EventLoop& loop) : file_(loop) {}

  // A request counts until pop_request() returns.
  bool empty() const { return entries_.empty(); }
  Result<void> push_request(ByteSpan request);
  // Copies the oldest request to the start of `destination`, and returns its
  // size. Removes it even on failure. Calls must not overlap.
  Result<size_t> pop_request(MutableByteSpan destination);
  const Summary& get_first_request() const { return entries_.front().request; }
  const Summary& get_last_request() const { return entries_.back().request; }

 private:
  struct Entry {
    Summary request;
    uint64_t offset;
    size_t size;
  };

  SpoolFile file_;
  std::deque<Entry> entries_;
};

}  // namespace arenafs::fuse
