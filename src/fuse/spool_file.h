#pragma once

#include <optional>

#include "base/buffer.h"
#include "base/result.h"
#include "system/descriptor.h"
#include "system/event_loop.h"

namespace arenafs::fuse {

// An unlinked local file for waiting writes that exceed the mount's memory.
// Other tasks can run during each call.
class SpoolFile {
 public:
  explicit SpoolFile(EventLoop& loop) : loop_(loop) {}

  // Returns the offset of `data`.
  Result<uint64_t> append_data(ByteSpan data);
  // Fills `destination` from a result of append_data(), and frees that space
  // even on failure.
  Result<void> consume_data(uint64_t offset, MutableByteSpan destination);

 private:
  Result<void> open_file();
  void release_range();

  EventLoop& loop_;
  std::optional<Descriptor> file_;
  uint64_t end_offset_ = 0;
  // The ranges that are being written, or are not consumed yet.
  uint64_t range_count_ = 0;
};

}  // namespace arenafs::fuse
