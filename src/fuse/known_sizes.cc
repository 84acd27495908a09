#include "fuse/known_sizes.h"

#include <algorithm>

#include "base/counter.h"
#include "fuse/caller_set.h"
#include "fuse/minimum_size.h"

namespace arenafs::fuse {
namespace {

// A drop can wait for the page that a buffered write has locked. The value
// affects only the cost.
constexpr Duration kDropTimeout = 20ms;
constexpr Duration kExtensionTimeout = 1s;
constexpr Duration kExtensionPollInterval = 1ms;
constexpr size_t kMaxNewerSizeCount = 256;

}  // namespace

void KnownSizes::add_inode(InodeId inode_id, uint64_t size) {
  std::shared_ptr<File>& file = files_[inode_id];
  if (file) return;
  file = std::make_shared<File>(runtime_);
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
    runtime_.spawn(prepare_size(inode_id, end_offset));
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

uint64_t KnownSizes::get_volatile_offset(InodeId inode_id) const {
  const std::shared_ptr<File> file = find_file(inode_id);
  return file ? std::min(file->volatile_offset, file->drop_offset) : kNoOffset;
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
    file->size = file->local_end = size;
  }
}

void KnownSizes::observe_attributes(const proto::Attributes& attributes) {
  const std::shared_ptr<File> file = find_file(InodeId{attributes.inode_id()});
  if (!file ||
      attributes.data_version() <= file->confirmed_version.value_or(UINT64_MAX))
    return;
  const uint64_t size = std::max<uint64_t>(attributes.size(), file->local_end);
  file->size = std::min(file->size, size);
  auto& sizes = file->newer_sizes;
  sizes.try_emplace(attributes.data_version(), size);
  if (sizes.size() > kMaxNewerSizeCount) sizes.erase(sizes.begin());
}

Task<void> KnownSizes::confirm_size(const proto::Attributes& attributes) {
  const InodeId inode_id{attributes.inode_id()};
  const std::shared_ptr<File> file = find_file(inode_id);
  if (!file) co_return;
  if (file->previous_size != kNoOffset && attributes.size() >= file->size) {
    co_await wait_for_extender(*file);
    file->previous_size = kNoOffset;
  }
  uint64_t size = attributes.size();
  if (attributes.data_version() < file->confirmed_version) {
    size = std::min(size, file->size);
  } else {
    file->confirmed_version = attributes.data_version();
  }
  auto& sizes = file->newer_sizes;
  sizes.erase(sizes.begin(), sizes.upper_bound(attributes.data_version()));
  for (const auto& [version, newer_size] : sizes)
    size = std::min(size, newer_size);
  co_await raise_size(inode_id, size);
}

Task<void> KnownSizes::wait_for_extender(const File& file) {
  const TimePoint deadline = runtime_.get_time() + kExtensionTimeout;
  const std::function<bool()> is_expired = [&] {
    return runtime_.get_time() >= deadline;
  };
  while (file.is_extending && !is_expired())
    co_await runtime_.sleep_for(kExtensionPollInterval);
  CallerSet callers(runtime_);
  callers.add_thread(file.extender_id);
  co_await callers.wait_for_progress(is_expired);
}

void KnownSizes::end_extension(InodeId inode_id) {
  if (const std::shared_ptr<File> file = find_file(inode_id))
    file->is_extending = false;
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
  file->is_extending = true;
  co_return true;
}

Task<void> KnownSizes::raise_size(InodeId inode_id, uint64_t size) {
  const std::shared_ptr<File> file = find_file(inode_id);
  if (!file) co_return;
  file->size = std::max(file->size, size);
  ++file->update_count;
  if (size <= std::min(file->volatile_offset, file->drop_offset)) co_return;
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
  file->size = file->local_end = size;
  if (size <= file->previous_size) file->previous_size = kNoOffset;
  ++file->update_count;
}

void KnownSizes::record_extension(InodeId inode_id, uint64_t min_size) {
  const std::shared_ptr<File> file = find_file(inode_id);
  if (!file) return;
  file->size = std::max(file->size, min_size);
  file->local_end = std::max(file->local_end, min_size);
  ++file->update_count;
}

Task<void> KnownSizes::complete_buffered_write(InodeId inode_id,
                                               uint64_t end_offset) {
  const std::shared_ptr<File> file = find_file(inode_id);
  record_extension(inode_id, end_offset);
  if (!file || end_offset <= file->volatile_offset) co_return;
  const auto confirmed = std::make_shared<Condition>(runtime_);
  runtime_.spawn(raise_and_notify(inode_id, end_offset, confirmed));
  co_await confirmed->wait(runtime_.get_time() + kDropTimeout);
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
  record_extension(inode_id, end_offset);
  co_await raise_size(inode_id, end_offset);
}

std::shared_ptr<KnownSizes::File> KnownSizes::find_file(
    InodeId inode_id) const {
  const auto entry = files_.find(inode_id);
  return entry == files_.end() ? nullptr : entry->second;
}

}  // namespace arenafs::fuse
