#include "fuse/write_logs/write_batch.h"

#include <algorithm>

#include "base/units.h"
#include "protocol/limits.h"

namespace arenafs::fuse {

using shared_cache::WriteTail;

void open_write_buffer(shared_cache::WriteBuffer& buffer) {
  buffer.call_count = 0;
  buffer.tail = WriteTail{.is_open = 1};
}

Result<WriteBatch> close_write_buffer(shared_cache::WriteBuffer& buffer) {
  const WriteTail tail = buffer.tail.exchange(WriteTail());
  if (tail.is_open != 1 || tail.length > buffer.data.size() ||
      tail.segment_count > buffer.segments.size() ||
      (tail.length == 0) != (tail.segment_count == 0)) {
    return make_error(ErrorCode::kIoError,
                      "a write buffer has is_open={} length={} "
                      "segment_count={}",
                      tail.is_open, tail.length, tail.segment_count);
  }
  WriteBatch batch{
      .length = tail.length,
      .write_time_ns = buffer.write_time_ns,
      .call_count = std::min<uint64_t>(buffer.call_count, tail.length)};
  uint64_t position = 0;
  for (size_t index = 0; index < tail.segment_count; ++index) {
    const uint64_t end = index + 1 == tail.segment_count
                             ? tail.length
                             : buffer.segments[index + 1].position.load();
    uint64_t file_offset = buffer.segments[index].file_offset;
    if (end <= position || end > tail.length ||
        file_offset > kMaxFileSize - (end - position)) {
      return make_error(ErrorCode::kIoError,
                        "a write buffer has a segment with position={} end={} "
                        "file_offset={}",
                        position, end, file_offset);
    }
    while (position < end) {
      const uint64_t length = std::min(end - position, kMiB);
      batch.parts.push_back({file_offset, {&buffer.data[position], length}});
      position += length;
      file_offset += length;
    }
  }
  return batch;
}

}  // namespace arenafs::fuse
