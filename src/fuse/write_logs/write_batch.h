#pragma once

#include <vector>

#include "base/buffer.h"
#include "base/result.h"
#include "shared_cache/write_log_layout.h"

namespace arenafs::fuse {

// The validated writes of a closed buffer, in write order.
struct WriteBatch {
  // At most 1 MiB, which is consecutive in the file.
  struct Part {
    uint64_t file_offset = 0;
    // In the shared memory, so the process can still change the bytes.
    ByteSpan data;
  };

  std::vector<Part> parts;
  uint64_t length = 0;
  // As the process reports them.
  int64_t write_time_ns = 0;
  uint64_t call_count = 0;
};

// Empties `buffer`, and lets the process append to it.
void open_write_buffer(shared_cache::WriteBuffer& buffer);
// Makes every later append fail. Reads each field of `buffer` once, and fails
// for contents that the library does not produce.
Result<WriteBatch> close_write_buffer(shared_cache::WriteBuffer& buffer);

}  // namespace arenafs::fuse
