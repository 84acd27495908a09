#include "client/write/write_log.h"

#include <algorithm>
#include <bit>
#include <optional>

#include "base/check.h"

namespace arenafs {
namespace {

constexpr uint64_t kMinChunkSize = 16 * kKiB;
constexpr uint64_t kMaxChunkSize = kMiB;
constexpr uint64_t kMinAdoptedSize = 64 * kKiB;
constexpr uint64_t kWriteEndResolution = 64 * kKiB;

}  // namespace

uint64_t WriteLog::get_memory_after(uint64_t position) const {
  if (position >= end_) return 0;
  uint64_t size = 0;
  for (const Chunk& chunk : chunks_) {
    if (chunk.position + chunk.storage.size() > position)
      size += chunk.storage.get_storage_size();
  }
  return size;
}

uint64_t WriteLog::get_file_offset(uint64_t position) const {
  CHECK(position >= start_ && position < end_);
  const Segment& segment = *std::prev(
      std::ranges::upper_bound(segments_, position, {}, &Segment::position));
  return segment.file_offset + position - segment.position;
}

uint64_t WriteLog::find_write_end(uint64_t first, uint64_t last) const {
  CHECK(last <= end_ && !empty());
  const auto next = std::ranges::upper_bound(write_ends_, last);
  return next != write_ends_.begin() && *std::prev(next) >= first
             ? *std::prev(next)
             : *next;
}

uint64_t WriteLog::get_first_file_offset() const {
  return std::ranges::min(segments_, {}, &Segment::file_offset).file_offset;
}

RangeSet WriteLog::get_file_ranges() const {
  RangeSet ranges;
  for (const Segment& segment : segments_) {
    ranges.insert(segment.file_offset, segment.length);
  }
  return ranges;
}

BufferList WriteLog::prepare_append(uint64_t length) {
  is_append_prepared_ = true;
  while (capacity_end_ < end_ + length) {
    // Chunks double, so that a small file takes little memory.
    const uint64_t size = std::clamp(std::bit_ceil(end_ + length - start_),
                                     kMinChunkSize, kMaxChunkSize);
    add_chunk(Buffer::allocate(size));
  }
  return get_data(end_, length);
}

bool WriteLog::should_adopt(const Buffer& data) {
  return data.size() >= kMinAdoptedSize &&
         2 * data.size() >= data.get_storage_size();
}

void WriteLog::adopt(uint64_t file_offset, const Buffer& data,
                     bool is_writeback) {
  CHECK(!std::exchange(is_append_prepared_, true));
  // The unused end of the last chunk moves behind `data`.
  std::optional<Chunk> spare;
  if (const uint64_t spare_size = capacity_end_ - end_; spare_size > 0) {
    Chunk& last = chunks_.back();
    const uint64_t used_size = last.storage.size() - spare_size;
    spare = {end_ + data.size(), last.storage.get_slice(used_size, spare_size),
             last.charge};
    last.storage = last.storage.get_slice(0, used_size);
    if (used_size == 0) chunks_.pop_back();
    capacity_end_ = end_;
  }
  add_chunk(data);
  if (spare) {
    capacity_end_ += spare->storage.size();
    chunks_.push_back(std::move(*spare));
  }
  append(file_offset, data.size(), is_writeback);
}

void WriteLog::add_chunk(const Buffer& storage) {
  chunks_.push_back({capacity_end_, storage,
                     std::make_shared<MemoryBudget::Charge>(
                         budget_, storage.get_storage_size())});
  capacity_end_ += storage.size();
}

void WriteLog::append(uint64_t file_offset, uint64_t length,
                      bool is_writeback) {
  CHECK(std::exchange(is_append_prepared_, false));
  if (!segments_.empty() && segments_.back().is_writeback == is_writeback &&
      segments_.back().file_offset + segments_.back().length == file_offset) {
    segments_.back().length += length;
  } else {
    segments_.push_back({end_, length, file_offset, is_writeback});
  }
  end_ += length;
  if (!write_ends_.empty() &&
      round_up(write_ends_.back(), kWriteEndResolution) >= end_) {
    write_ends_.pop_back();
  }
  write_ends_.push_back(end_);
}

BufferList WriteLog::get_data(uint64_t position, uint64_t length) const {
  CHECK(position >= start_ && position + length <= capacity_end_);
  BufferList buffers;
  auto chunk = std::partition_point(
      chunks_.begin(), chunks_.end(), [position](const Chunk& candidate) {
        return candidate.position + candidate.storage.size() <= position;
      });
  for (; length > 0; ++chunk) {
    const uint64_t offset = position - chunk->position;
    const uint64_t part = std::min(length, chunk->storage.size() - offset);
    buffers.push_back(chunk->storage.get_slice(offset, part));
    position += part;
    length -= part;
  }
  return buffers;
}

std::vector<PendingBytes> WriteLog::find_writes(uint64_t file_offset,
                                                uint64_t length) const {
  std::vector<PendingBytes> writes;
  for (const Segment& segment : segments_) {
    uint64_t start = std::max(file_offset, segment.file_offset);
    const uint64_t end =
        std::min(file_offset + length, segment.file_offset + segment.length);
    if (start >= end) continue;
    for (const Buffer& data : get_data(
             segment.position + start - segment.file_offset, end - start)) {
      writes.push_back({start, data});
      start += data.size();
    }
  }
  return writes;
}

void WriteLog::add_slices(uint64_t position, const proto::Extent& extent,
                          proto::Commit& commit) const {
  for (const Segment& segment : segments_) {
    const uint64_t start = std::max(position, segment.position);
    const uint64_t end = std::min(position + extent.data_length(),
                                  segment.position + segment.length);
    if (start >= end) continue;
    proto::Slice& slice = *commit.add_slices();
    slice.set_file_offset(segment.file_offset + start - segment.position);
    slice.set_length(end - start);
    slice.set_is_writeback(segment.is_writeback);
    *slice.mutable_extent() = extent;
    slice.set_extent_offset(static_cast<uint32_t>(start - position));
    commit.set_minimum_size(
        std::max(commit.minimum_size(), slice.file_offset() + slice.length()));
  }
}

void WriteLog::trim(uint64_t position) {
  CHECK(position >= start_ && position <= end_);
  start_ = position;
  while (!segments_.empty() && segments_.front().position < position) {
    Segment& segment = segments_.front();
    const uint64_t length =
        std::min(segment.length, position - segment.position);
    segment = {segment.position + length, segment.length - length,
               segment.file_offset + length, segment.is_writeback};
    if (segment.length == 0) segments_.pop_front();
  }
  while (!write_ends_.empty() && write_ends_.front() <= position)
    write_ends_.pop_front();
  if (empty() && !is_append_prepared_) {
    chunks_.clear();
    capacity_end_ = end_;
  }
  while (!chunks_.empty() &&
         chunks_.front().position + chunks_.front().storage.size() <= start_) {
    chunks_.pop_front();
  }
}

}  // namespace arenafs
