// The memory through which a process passes its writes to a mount daemon, and
// the requests that manage it. See "Writes" in docs/preload.md.
#pragma once

#include <array>
#include <atomic>
#include <cstdint>

#include "shared_cache/file_control.h"

namespace arenafs::shared_cache {

inline constexpr uint32_t kWriteBufferSize = 2 << 20;
inline constexpr uint32_t kMaxWriteSegmentCount = 256;
// The longest time for which one request lets a process append.
inline constexpr int64_t kMaxWriteGrantNs = 100'000'000;

// The published part of a buffer.
struct alignas(8) WriteTail {
  uint32_t length = 0;
  uint16_t segment_count = 0;
  // Only the daemon changes it.
  uint16_t is_open = 0;
};

// Bytes that are consecutive in the buffer and in the file. A segment ends at
// the position of the next one.
struct WriteSegment {
  std::atomic<uint64_t> position;
  std::atomic<uint64_t> file_offset;
};

// The process fills the bytes and segments beyond `tail`, and publishes them by
// a compare-and-swap. The daemon takes them by an exchange with a closed tail.
struct WriteBuffer {
  std::atomic<WriteTail> tail;
  // CLOCK_REALTIME at the last write.
  std::atomic<int64_t> write_time_ns;
  std::atomic<uint64_t> call_count;
  std::array<WriteSegment, kMaxWriteSegmentCount> segments;
  alignas(4096) std::array<std::byte, kWriteBufferSize> data;
};
static_assert(std::atomic<WriteTail>::is_always_lock_free);

// The process fills one buffer while the daemon copies the other.
struct SharedWriteLog {
  std::array<WriteBuffer, 2> buffers;
};

// Returns the descriptor of a new SharedWriteLog. The process must map it,
// allocate all its pages, and add F_SEAL_FUTURE_WRITE.
struct WriteLogCreation {
  DescriptorTransfer transfer;
  // In the reply: a secret that selects the log.
  uint64_t token = 0;
};

// Closes the log's open buffer, and opens an empty one for the descriptor's
// file. Fails with ESTALE if the daemon has discarded the log.
struct WriteGrant {
  uint64_t token = 0;
  // Of the file that the process expects behind the descriptor.
  uint64_t inode_id = 0;
  // The daemon sets the others. The duration counts from before the request.
  uint64_t buffer_index = 0;
  int64_t duration_ns = 0;
  uint64_t max_file_size = 0;
};

// ioctl(2) commands for a descriptor with O_WRONLY. A change of this file takes
// new numbers.
inline constexpr unsigned kCreateWriteLog =
    _IOWR(kControlType, 0x20, WriteLogCreation);
inline constexpr unsigned kOpenWriteBuffer =
    _IOWR(kControlType, 0x21, WriteGrant);

}  // namespace arenafs::shared_cache
