// Self-describing file data. Each 8-byte cell holds the identifier of the write
// that produced it and its index in that write, so any byte range can be traced
// to its origin. Offsets and lengths are in bytes, and multiples of kCellSize.
#pragma once

#include <cstdint>
#include <string>
#include <vector>

#include "base/buffer.h"

namespace arenafs {

inline constexpr uint64_t kCellSize = sizeof(uint64_t);

// Consecutive bytes of one write, or zeros if `write_id` is 0.
struct Run {
  uint32_t write_id = 0;
  uint64_t write_offset = 0;
  uint64_t length = 0;
  // ArrayChecker's name for the extent that stores the run, if known.
  // Comparisons ignore it.
  uint64_t extent_id = 0;
};

class Content {
 public:
  Content() = default;
  explicit Content(Run run) { append(run); }

  static Buffer encode(uint32_t write_id, uint64_t length);
  static Content decode(ByteSpan bytes, uint64_t extent_id = 0);

  uint64_t get_size() const { return size_; }
  const std::vector<Run>& get_runs() const { return runs_; }
  // Clips the range to the size.
  Content get_slice(uint64_t offset, uint64_t length) const;
  bool is_zero() const;
  bool has_same_bytes(const Content& other) const;
  std::string to_string() const;

  void resize(uint64_t size);
  // Grows the content if necessary.
  void overwrite(uint64_t offset, const Content& source);

 private:
  void append(Run run);
  void append(const Content& source);
  Content merge_extents() const;

  std::vector<Run> runs_;
  uint64_t size_ = 0;
};

}  // namespace arenafs
