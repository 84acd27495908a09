#pragma once

#include <memory>
#include <string>

#include "raft/storage/directory.h"

namespace arenafs::raft {

// A file that is filled with zeros beside the appends, and then becomes the
// log's next segment. An append that fills its own segment delays all commits
// for milliseconds. See journal/leader-tail-latency.md.
class SpareSegment {
 public:
  SpareSegment(Directory& directory, uint64_t segment_size);

  // Whether extend_file() is due, if the log's last segment holds `end_offset`
  // bytes. The file grows from a quarter to three quarters of that segment.
  bool needs_extension(uint64_t end_offset) const;
  // Calls must not overlap. After an error, the file is removed, and none is
  // due before the next try_rename_file().
  Task<void> extend_file();

  // Returns the size of the segment `name`, which has only durable zeros. Zero
  // means that the file is incomplete, and that no segment was created.
  Task<Result<uint64_t>> try_rename_file(std::string name);

 private:
  enum class State { kFilling, kComplete, kRenaming, kFailed };

  Task<Result<void>> write_zeros();

  Directory& directory_;
  const uint64_t segment_size_;
  State state_ = State::kFilling;
  std::unique_ptr<File> file_;
  uint64_t size_ = 0;
};

}  // namespace arenafs::raft
