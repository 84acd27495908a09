#include "metadata/extent_map.h"

#include <algorithm>
#include <iterator>
#include <limits>

#include "metadata/directory_snapshots/catalog.h"
#include "metadata/directory_totals.h"
#include "metadata/inodes.h"
#include "metadata/pending_holes.h"
#include "metadata/quota_links.h"
#include "metadata/space.h"
#include "protocol/extent_format.h"
#include "protocol/limits.h"

namespace arenafs::metadata {

FileSlice FileSlice::clip_to(uint64_t start, uint64_t end) const {
  start = std::max(start, file_offset);
  end = std::min(end, get_end());
  return {start,
          {row.extent_address,
           static_cast<uint32_t>(row.extent_offset + start - file_offset),
           static_cast<uint32_t>(end - start)}};
}

Result<void> check_file_range(uint64_t offset, uint64_t length) {
  if (offset <= kMaxFileSize && length <= kMaxFileSize - offset) return {};
  return make_error(ErrorCode::kFileTooLarge,
                    "offset={} length={} exceeds the maximum file size {}",
                    offset, length, kMaxFileSize);
}

std::vector<FileSlice> list_visible_slices(const State& state, InodeId inode_id,
                                           uint64_t start, uint64_t end,
                                           size_t max_count) {
  const std::optional<PendingHole> hole = find_pending_hole(state, inode_id);
  if (!hole) return list_slices(state, inode_id, start, end, max_count);
  std::vector<FileSlice> slices = list_slices(
      state, inode_id, start, std::min(end, hole->start), max_count);
  std::ranges::copy(list_slices(state, inode_id, std::max(start, hole->end),
                                end, max_count - slices.size()),
                    std::back_inserter(slices));
  return slices;
}

std::vector<FileSlice> list_slices(const State& state, InodeId inode_id,
                                   uint64_t start, uint64_t end,
                                   size_t max_count) {
  std::vector<FileSlice> slices;
  if (start >= end) return slices;
  const auto& rows = state.slices.get_rows();
  auto iterator = rows.lower_bound({inode_id, start});
  if (iterator != rows.begin()) {
    const auto& [key, row] = *std::prev(iterator);
    if (key.inode_id == inode_id && key.file_offset + row.length > start) {
      --iterator;
    }
  }
  const SliceKey end_key{inode_id, end};
  for (; iterator != rows.end() && iterator->first < end_key &&
         slices.size() < max_count;
       ++iterator) {
    slices.push_back({iterator->first.file_offset, iterator->second});
  }
  return slices;
}

size_t compute_erase_limit(const Context& context, InodeId inode_id) {
  if (context.rules_version < 8) return kMaxErasedSliceCount;
  const size_t root_count =
      list_covering_snapshots(context.state, inode_id).size();
  return std::max(kMinEraseLimit,
                  kMaxErasedSliceCount / std::max<size_t>(root_count, 1));
}

uint64_t find_erase_start(const Context& context, InodeId inode_id,
                          uint64_t start, uint64_t end) {
  if (start >= end) return start;
  const auto slices =
      context.state.slices.get_range({inode_id, start}, {inode_id, end - 1});
  size_t slice_count = 0;
  size_t max_count = kMaxErasedSliceCount;
  for (auto slice = slices.end(); slice != slices.begin(); --slice) {
    if (slice_count == kMinEraseLimit)
      max_count = compute_erase_limit(context, inode_id);
    if (slice_count++ == max_count) return slice->first.file_offset;
  }
  return start;
}

IteratorRange<Table<ExtentOwner, EmptyRow>::Map::const_iterator>
get_extent_owners(const State& state, uint64_t extent_address) {
  return state.extent_owners.get_range(
      {extent_address, {}},
      {extent_address, {InodeId{kMaxUint64}, kMaxUint64}});
}

bool has_extent_owner(const State& state, uint64_t address, uint64_t length) {
  const auto has_owner = [&](const auto& table) {
    const auto owner = table.get_rows().lower_bound({address, {}});
    return owner != table.get_rows().end() &&
           owner->first.extent_address < address + length;
  };
  return has_owner(state.extent_owners) || has_owner(state.saved_extent_owners);
}

bool is_same_extent(const proto::Extent& left, const proto::Extent& right) {
  return left.address() == right.address() &&
         left.data_length() == right.data_length() &&
         left.nonce() == right.nonce() &&
         left.root_checksum() == right.root_checksum();
}

bool is_stored_extent(const State& state, const proto::Extent& extent) {
  const ExtentRow* row = state.extents.find_row(extent.address());
  if (row == nullptr) return false;
  proto::Extent stored;
  store_extent(extent.address(), *row, stored);
  return is_same_extent(extent, stored);
}

bool is_mostly_unused(const ExtentRow& extent) {
  constexpr uint64_t kMinUnusedLength = 256 * kKiB;
  return extent.referenced_length < extent.data_length / 2 &&
         extent.data_length - extent.referenced_length >= kMinUnusedLength;
}

void store_extent(uint64_t address, const ExtentRow& row,
                  proto::Extent& extent) {
  extent.set_address(address);
  extent.set_data_length(row.data_length);
  extent.set_nonce(row.nonce);
  extent.set_root_checksum(row.root_checksum);
}

void store_slice(const State& state, const FileSlice& slice,
                 proto::Slice& message) {
  message.set_file_offset(slice.file_offset);
  message.set_length(slice.row.length);
  message.set_extent_offset(slice.row.extent_offset);
  store_extent(slice.row.extent_address,
               state.extents.get_row(slice.row.extent_address),
               *message.mutable_extent());
}

void insert_extent(Context& context, const proto::Extent& extent) {
  consume_range(context, extent.address(), get_footprint(extent.data_length()));
  context.state.extents.put_row(extent.address(),
                                {.nonce = extent.nonce(),
                                 .root_checksum = extent.root_checksum(),
                                 .reference_count = 1,
                                 .data_length = extent.data_length(),
                                 .commit_index = context.log_index});
}

void release_extent(Context& context, uint64_t address) {
  State& state = context.state;
  ExtentRow& extent = state.extents.edit_row(address);
  if (--extent.reference_count > 0) return;
  free_range(context, address, get_footprint(extent.data_length));
  state.extents.erase_row(address);
  state.findings.erase_range({address, 0},
                             {address, std::numeric_limits<uint32_t>::max()});
}

FileEditor::FileEditor(Context& context, InodeId inode_id)
    : context_(context),
      inode_id_(inode_id),
      inode_(edit_inode(context, inode_id)) {
  inode_.data_version = context.log_index;
  if (context.state.moved_files.find_row(inode_id) != nullptr)
    context.state.moved_files.erase_row(inode_id);
}

FileEditor::~FileEditor() {
  add_file_bytes(context_.state, inode_id_, added_bytes_);
  add_uncharged_bytes(context_.state, inode_id_, added_bytes_);
}

void FileEditor::erase_range(uint64_t start, uint64_t end) {
  if (inode_.mapped_bytes == 0) return;
  State& state = context_.state;
  for (const FileSlice& slice :
       list_slices(state, inode_id_, start, end, kMaxUint64)) {
    const SliceKey key{inode_id_, slice.file_offset};
    state.slices.erase_row(key);
    state.extent_owners.erase_row({slice.row.extent_address, key});
    inode_.mapped_bytes -= slice.row.length;
    added_bytes_ -= slice.row.length;
    state.extents.edit_row(slice.row.extent_address).referenced_length -=
        slice.row.length;
    if (slice.file_offset < start) insert_slice(slice.clip_to(0, start));
    if (slice.get_end() > end) insert_slice(slice.clip_to(end, kMaxFileSize));
    if (is_mostly_unused(state.extents.get_row(slice.row.extent_address))) {
      extend_sparse_range(slice.row.extent_address);
    }
    release_extent(context_, slice.row.extent_address);
  }
}

void FileEditor::extend_sparse_range(uint64_t extent_address) {
  const auto owners = context_.state.extent_owners.get_range(
      {extent_address, {inode_id_, 0}},
      {extent_address, {inode_id_, kMaxUint64}});
  if (owners.empty()) return;
  context_.sparse_start =
      std::min(context_.sparse_start, owners.begin()->first.slice.file_offset);
  context_.sparse_end =
      std::max(context_.sparse_end,
               std::prev(owners.end())->first.slice.file_offset + 1);
}

void FileEditor::insert_slice(const FileSlice& slice) {
  const SliceKey key{inode_id_, slice.file_offset};
  context_.state.slices.put_row(key, slice.row);
  context_.state.extent_owners.put_row({slice.row.extent_address, key}, {});
  inode_.mapped_bytes += slice.row.length;
  added_bytes_ += slice.row.length;
  ExtentRow& extent = context_.state.extents.edit_row(slice.row.extent_address);
  extent.referenced_length += slice.row.length;
  ++extent.reference_count;
}

}  // namespace arenafs::metadata
