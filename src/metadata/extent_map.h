// The slices of files and the reference counts of extents.
#pragma once

#include <cstddef>
#include <cstdint>
#include <vector>

#include "base/result.h"
#include "metadata/context.h"
#include "protocol/types.pb.h"

namespace arenafs::metadata {

struct FileSlice {
  uint64_t file_offset = 0;
  SliceRow row;

  uint64_t get_end() const { return file_offset + row.length; }
  // Returns the part in [start, end), which must overlap the slice.
  FileSlice clip_to(uint64_t start, uint64_t end) const;
};

// kFileTooLarge if [offset, offset + length) ends after kMaxFileSize.
Result<void> check_file_range(uint64_t offset, uint64_t length);

// Returns the first `max_count` slices that overlap [start, end), not clipped.
std::vector<FileSlice> list_slices(const State& state, InodeId inode_id,
                                   uint64_t start, uint64_t end,
                                   size_t max_count);

// The same, without those that a pending hole hides. Use it for file contents.
std::vector<FileSlice> list_visible_slices(const State& state, InodeId inode_id,
                                           uint64_t start, uint64_t end,
                                           size_t max_count);

inline constexpr size_t kMinEraseLimit = 256;
// Returns the slices of the file that one command may erase. Each directory
// whose snapshots contain the file saves a copy of each, so they share
// kMaxErasedSliceCount.
size_t compute_erase_limit(const Context& context, InodeId inode_id);

// Returns `start`, or a later offset if more than compute_erase_limit() slices
// start in [start, end).
uint64_t find_erase_start(const Context& context, InodeId inode_id,
                          uint64_t start, uint64_t end);

// Returns the slices that reference an extent. find_path() resolves each.
IteratorRange<Table<ExtentOwner, EmptyRow>::Map::const_iterator>
get_extent_owners(const State& state, uint64_t extent_address);

// Whether a live or a saved slice references an extent that starts in
// [address, address + length).
bool has_extent_owner(const State& state, uint64_t address, uint64_t length);

bool is_same_extent(const proto::Extent& left, const proto::Extent& right);
bool is_stored_extent(const State& state, const proto::Extent& extent);

// Whether more than half of the extent's data, and at least 256 KiB, is unused.
bool is_mostly_unused(const ExtentRow& extent);

void store_extent(uint64_t address, const ExtentRow& row,
                  proto::Extent& extent);

void store_slice(const State& state, const FileSlice& slice,
                 proto::Slice& message);

// Adds an extent whose footprint passed check_granted(). The caller holds its
// only reference.
void insert_extent(Context& context, const proto::Extent& extent);
// The last release frees the footprint and erases the extent's findings.
void release_extent(Context& context, uint64_t address);

// Changes the slices of one existing file, and sets its data version. No inode
// may be inserted or erased during its lifetime.
class FileEditor {
 public:
  FileEditor(Context& context, InodeId inode_id);
  FileEditor(const FileEditor&) = delete;
  FileEditor& operator=(const FileEditor&) = delete;
  // Updates the totals of the directories.
  ~FileEditor();

  InodeRow& get_inode() { return inode_; }

  // Turns [start, end) into a hole.
  void erase_range(uint64_t start, uint64_t end);
  // Requires that the slice's range is a hole.
  void insert_slice(const FileSlice& slice);

 private:
  // Extends the context's sparse range over this file's slices of the extent.
  void extend_sparse_range(uint64_t extent_address);

  Context& context_;
  InodeId inode_id_;
  InodeRow& inode_;
  // The change of `mapped_bytes`, modulo 2^64.
  uint64_t added_bytes_ = 0;
};

}  // namespace arenafs::metadata
