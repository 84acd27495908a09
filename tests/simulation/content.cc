#include "tests/simulation/content.h"

#include <fmt/core.h>

#include <algorithm>
#include <cstring>

namespace arenafs {
namespace {

uint64_t read_cell(ByteSpan bytes, uint64_t offset) {
  uint64_t cell = 0;
  std::memcpy(&cell, bytes.data() + offset, kCellSize);
  return cell;
}

}  // namespace

Buffer Content::encode(uint32_t write_id, uint64_t length) {
  Buffer buffer = Buffer::allocate(length);
  for (uint64_t offset = 0; offset < length; offset += kCellSize) {
    const uint64_t cell = (uint64_t{write_id} << 32) + offset;
    std::memcpy(buffer.data() + offset, &cell, kCellSize);
  }
  return buffer;
}

Content Content::decode(ByteSpan bytes, uint64_t extent_id) {
  Content content;
  for (uint64_t start = 0; start + kCellSize <= bytes.size();) {
    const uint64_t first_cell = read_cell(bytes, start);
    const uint64_t step = first_cell == 0 ? 0 : 1;
    uint64_t length = kCellSize;
    while (start + length + kCellSize <= bytes.size() &&
           read_cell(bytes, start + length) == first_cell + step * length) {
      length += kCellSize;
    }
    // A damaged cell of a hole must not decode as zeros.
    const uint32_t write_id = first_cell != 0 && first_cell <= UINT32_MAX
                                  ? UINT32_MAX
                                  : first_cell >> 32;
    content.append({write_id, first_cell & UINT32_MAX, length, extent_id});
    start += length;
  }
  return content;
}

void Content::append(Run run) {
  if (run.length == 0) return;
  if (run.write_id == 0) run.write_offset = 0;
  size_ += run.length;
  if (!runs_.empty()) {
    Run& last = runs_.back();
    if (last.write_id == run.write_id && last.extent_id == run.extent_id &&
        (run.write_id == 0 ||
         last.write_offset + last.length == run.write_offset)) {
      last.length += run.length;
      return;
    }
  }
  runs_.push_back(run);
}

void Content::append(const Content& source) {
  for (const Run& run : source.runs_) append(run);
}

Content Content::get_slice(uint64_t offset, uint64_t length) const {
  Content slice;
  for (Run run : runs_) {
    if (slice.size_ == length) break;
    const uint64_t skipped_length = std::min(offset, run.length);
    offset -= skipped_length;
    run.write_offset += skipped_length;
    run.length = std::min(run.length - skipped_length, length - slice.size_);
    slice.append(run);
  }
  return slice;
}

bool Content::is_zero() const {
  return std::ranges::all_of(runs_,
                             [](const Run& run) { return run.write_id == 0; });
}

Content Content::merge_extents() const {
  Content merged;
  for (Run run : runs_) {
    run.extent_id = 0;
    merged.append(run);
  }
  return merged;
}

bool Content::has_same_bytes(const Content& other) const {
  return size_ == other.size_ &&
         std::ranges::equal(merge_extents().runs_, other.merge_extents().runs_,
                            [](const Run& left, const Run& right) {
                              return left.write_id == right.write_id &&
                                     left.write_offset == right.write_offset &&
                                     left.length == right.length;
                            });
}

std::string Content::to_string() const {
  std::string text;
  uint64_t offset = 0;
  for (const Run& run : merge_extents().runs_) {
    text += fmt::format("{}:w{}+{} ", offset, run.write_id, run.write_offset);
    offset += run.length;
  }
  return fmt::format("[{}size={}]", text, size_);
}

void Content::resize(uint64_t size) {
  if (size < size_) *this = get_slice(0, size);
  append({.length = size - size_});
}

void Content::overwrite(uint64_t offset, const Content& source) {
  const Content suffix = get_slice(offset + source.size_, UINT64_MAX);
  resize(offset);
  append(source);
  append(suffix);
}

}  // namespace arenafs
