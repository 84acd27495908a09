#include "fuse/known_sizes.h"

#include <algorithm>

#include "base/counter.h"
#include "fuse/minimum_size.h"

namespace arenafs::fuse {
namespace {

// A drop can wait for the page that a buffered write has locked. That page is
// new, and has no volatile bytes.
constexpr Duration kDropTimeout = 1s;

}  // namespace

void KnownSizes::add_inode(InodeId inode_id, uint64_t size) {
  std::shared_ptr<File>& file = files_[inode_id];
  if (file) return;
  file = std::make_shared<File>(scheduler_);
  file->size = size;
}

uint64_t KnownSizes::record_page_read(InodeId inode_id, uint64_t offset,
                                      uint64_t length, uint64_t data_length,
                                      pid_t thread_id) {
  const std::shared_ptr<File> file = find_file(inode_id);
  if (!file) return kNoOffset;
  file->has_loaded_pages = true;
  const uint64_t end_offset = offset + data_length;
  // A short reply lowers the kernel's size.
  if (data_length < length && end_offset < file->size)
    scheduler_.spawn(prepare_size(inode_id, end_offset));
  const bool is_extender = thread_id != 0 && thread_id == file->extender_id;
  const uint64_t size =
      is_extender ? file->size : std::min(file->size, file->previous_size);
  if (data_length > 0 && end_offset > size) {
    file->volatile_offset = std::min(file->volatile_offset, size);
    file->volatile_end = std::max(file->volatile_end, end_offset);
  }
  return size;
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
  if (file && size >= file->size) file->previous_size = kNoOffset;
  co_await raise_size(inode_id, size);
}

Task<Result<bool>> KnownSizes::prepare_extension(InodeId inode_id,
                                                 uint64_t size,
                                                 pid_t thread_id) {
  const std::shared_ptr<File> file = find_file(inode_id);
  if (!file || size <= file->size) co_return false;
  CO_ASSIGN_OR_RETURN(const proto::Attributes attributes,
                      co_await client_.get_attributes(inode_id));
  if (attributes.size() <= file->size) co_return false;
  file->previous_size = std::min(file->previous_size, file->size);
  file->extender_id = thread_id;
  co_return true;
}

Task<void> KnownSizes::raise_size(InodeId inode_id, uint64_t size) {
  const std::shared_ptr<File> file = find_file(inode_id);
  record_extension(inode_id, size);
  if (!file || size <= std::min(file->volatile_offset, file->drop_offset))
    co_return;
  const Semaphore::Permit permit = co_await file->drop_mutex.acquire();
  if (size <= file->volatile_offset) co_return;
  COUNT_EVENT("fuse.volatile_pages_dropped");
  file->drop_offset = std::exchange(file->volatile_offset, kNoOffset);
  co_await pages_.invalidate_pages(inode_id, file->drop_offset,
                                   file->volatile_end - file->drop_offset);
  file->drop_offset = kNoOffset;
}

void KnownSizes::record_truncation(InodeId inode_id, uint64_t size) {
  const std::shared_ptr<File> file = find_file(inode_id);
  if (!file) return;
  file->size = size;
  if (size <= file->previous_size) file->previous_size = kNoOffset;
  ++file->update_count;
}

void KnownSizes::record_extension(InodeId inode_id, uint64_t min_size) {
  const std::shared_ptr<File> file = find_file(inode_id);
  if (!file) return;
  file->size = std::max(file->size, min_size);
  ++file->update_count;
}

Task<void> KnownSizes::complete_buffered_write(InodeId inode_id,
                                               uint64_t end_offset) {
  const std::shared_ptr<File> file = find_file(inode_id);
  record_extension(inode_id, end_offset);
  if (!file || end_offset <= file->volatile_offset) co_return;
  const auto confirmed = std::make_shared<Condition>(scheduler_);
  scheduler_.spawn(raise_and_notify(inode_id, end_offset, confirmed));
  co_await confirmed->wait(scheduler_.get_time() + kDropTimeout);
}

Task<void> KnownSizes::raise_and_notify(InodeId inode_id, uint64_t size,
                                        std::shared_ptr<Condition> confirmed) {
  co_await raise_size(inode_id, size);
  confirmed->notify_all();
}

Task<Result<void>> KnownSizes::revalidate_size(InodeId inode_id) {
  const std::shared_ptr<File> file = find_file(inode_id);
  if (!file || !file->has_loaded_pages) co_return {};
  co_return co_await pages_.revalidate_pages(inode_id);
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
  co_await raise_size(inode_id, end_offset);
}

std::shared_ptr<KnownSizes::File> KnownSizes::find_file(
    InodeId inode_id) const {
  const auto entry = files_.find(inode_id);
  return entry == files_.end() ? nullptr : entry->second;
}

}  // namespace arenafs::fuse
