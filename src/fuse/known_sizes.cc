#include "fuse/known_sizes.h"

#include <algorithm>

#include "base/counter.h"
#include "fuse/minimum_size.h"

namespace arenafs::fuse {

void KnownSizes::add_inode(InodeId inode_id, uint64_t size) {
  std::shared_ptr<File>& file = files_[inode_id];
  if (file) return;
  file = std::make_shared<File>(scheduler_);
  file->size = size;
}

uint64_t KnownSizes::record_page_read(InodeId inode_id, uint64_t offset,
                                      uint64_t length, uint64_t data_length) {
  const std::shared_ptr<File> file = find_file(inode_id);
  if (!file) return kNoOffset;
  file->has_loaded_pages = true;
  const uint64_t end_offset = offset + data_length;
  // A short reply lowers the kernel's size.
  if (data_length < length && end_offset < file->size)
    scheduler_.spawn(prepare_size(inode_id, end_offset));
  if (data_length > 0 && end_offset > file->size) {
    file->volatile_offset = std::min(file->volatile_offset, file->size);
  }
  return file->size;
}

bool KnownSizes::has_loaded_pages(InodeId inode_id) const {
  const std::shared_ptr<File> file = find_file(inode_id);
  return file && file->has_loaded_pages;
}

// A lower size is either outdated, so that the kernel discards it, or the
// result of another member's truncation.
Task<void> KnownSizes::prepare_size(InodeId inode_id, uint64_t size) {
  const std::shared_ptr<File> file = find_file(inode_id);
  if (!file || size >= file->size) co_return;
  const uint64_t update_count = file->update_count;
  const Result<proto::Attributes> current =
      co_await client_.get_attributes(inode_id);
  if (!current.has_error() && current.get_value().size() < file->size &&
      update_count == file->update_count) {
    file->size = size;
  }
}

Task<void> KnownSizes::confirm_size(InodeId inode_id, uint64_t size) {
  const std::shared_ptr<File> file = find_file(inode_id);
  record_extension(inode_id, size);
  if (!file || size <= std::min(file->volatile_offset, file->drop_offset))
    co_return;
  const Semaphore::Permit permit = co_await file->drop_mutex.acquire();
  if (size <= file->volatile_offset) co_return;
  COUNT_EVENT("fuse.volatile_pages_dropped");
  file->drop_offset = std::exchange(file->volatile_offset, kNoOffset);
  co_await pages_.invalidate_pages(inode_id, file->drop_offset);
  file->drop_offset = kNoOffset;
}

void KnownSizes::record_truncation(InodeId inode_id, uint64_t size) {
  const std::shared_ptr<File> file = find_file(inode_id);
  if (!file) return;
  file->size = size;
  ++file->update_count;
}

void KnownSizes::record_extension(InodeId inode_id, uint64_t min_size) {
  const std::shared_ptr<File> file = find_file(inode_id);
  if (file) record_truncation(inode_id, std::max(file->size, min_size));
}

// No request shows when the writer has applied the reply, so the daemon raises
// the size first.
Task<void> KnownSizes::complete_direct_write(InodeId inode_id,
                                             uint64_t end_offset) {
  const std::shared_ptr<File> file = find_file(inode_id);
  if (!file) co_return;
  bool is_raised = !file->has_loaded_pages || end_offset <= file->size;
  if (!is_raised)
    is_raised = co_await pages_.try_raise_size(inode_id, end_offset);
  if (!is_raised) {
    const auto raise_size = [session = pages_.get_session(), inode_id,
                             end_offset] {
      send_minimum_size(session, to_integer(inode_id), end_offset);
    };
    const auto started = barrier_.start_notification(raise_size);
    // After a failure, the reply raises the size.
    if (!started.has_error())
      co_await barrier_.wait_for_notification(started.get_value());
  }
  co_await confirm_size(inode_id, end_offset);
}

std::shared_ptr<KnownSizes::File> KnownSizes::find_file(
    InodeId inode_id) const {
  const auto entry = files_.find(inode_id);
  return entry == files_.end() ? nullptr : entry->second;
}

}  // namespace arenafs::fuse
