#include "preload/file_reads.h"

#include <fcntl.h>
#include <sched.h>
#include <sys/syscall.h>
#include <unistd.h>

#include <algorithm>
#include <cerrno>

#include "preload/system_calls.h"
#include "shared_cache/file_control.h"

namespace arenafs::preload {
namespace {

using shared_cache::FileEntry;
using shared_cache::kSharedBlockSize;

// The kernel's MAX_RW_COUNT.
constexpr uint64_t kMaxCallLength = 0x7ffff000;

// Whether fanotify(7) and the security modules allow the read. The kernel asks
// them before it looks up the output descriptor, and sends no request.
bool is_read_permitted(int descriptor, int64_t offset, uint64_t length) {
  return syscall(SYS_sendfile, -1, descriptor, &offset, length) != 0 &&
         errno == EBADF;
}

}  // namespace

CachedReader::CachedReader(int descriptor) : descriptor_(descriptor) {
  const std::optional<CheckedDescriptor> checked = check_descriptor(descriptor);
  if (!checked || (checked->flags & (O_ACCMODE | O_DIRECT)) != O_RDONLY) return;
  checked_ = *checked;
  attachment_ = use_.emplace().get_attachment(descriptor, checked_);
}

bool CachedReader::request_load(uint64_t offset, uint64_t length) {
  const shared_cache::LoadArgument argument{
      attachment_->get_cache().get_header().token, offset,
      std::min(length, shared_cache::kMaxLoadLength)};
  if (syscall(SYS_ioctl, descriptor_, shared_cache::kLoadCommand, &argument) ==
      0) {
    return true;
  }
  if (errno == ESTALE) detach_block_cache(checked_.device);
  return false;
}

std::optional<FileEntry> CachedReader::find_file(uint64_t offset,
                                                 uint64_t length) {
  const shared_cache::BlockCache cache = attachment_->get_cache();
  std::optional<FileEntry> file =
      cache.find_file(checked_.inode_id, read_time_ns);
  if (!file || (file->retry_time_ns == 0 &&
                file->change_time_ns != checked_.change_time_ns)) {
    // Its success also shows that the cache is that of the descriptor's daemon.
    if (!request_load(offset, length)) return std::nullopt;
    file = cache.find_file(checked_.inode_id, read_time_ns);
    if (file && file->retry_time_ns == 0 &&
        file->change_time_ns != checked_.change_time_ns) {
      // Updates the kernel's time for the next call.
      struct statx status {};
      syscall(SYS_statx, descriptor_, "", AT_EMPTY_PATH | AT_STATX_FORCE_SYNC,
              STATX_CTIME, &status);
    }
  }
  return file && file->retry_time_ns == 0 ? file : std::nullopt;
}

bool CachedReader::copy_range(const FileEntry& file, uint64_t offset,
                              std::span<char> destination, uint64_t call_end) {
  const shared_cache::BlockCache cache = attachment_->get_cache();
  while (!destination.empty()) {
    const uint64_t start = offset % kSharedBlockSize;
    const uint64_t length =
        std::min(destination.size(), kSharedBlockSize - start);
    const auto find_block = [&] {
      return cache.find_block(file.content, offset - start, start + length);
    };
    std::optional<shared_cache::FoundBlock> block = find_block();
    if (!block && request_load(offset, call_end - offset)) block = find_block();
    if (!block) return false;
    const uint64_t next_offset = block->entry.readahead_offset;
    if (start == 0 && next_offset != 0 && next_offset < file.size &&
        !cache.find_block(file.content, next_offset, 1)) {
      request_load(next_offset, /*length=*/0);
    }
    if (!cache.copy_bytes(*block, start, length, destination.data()))
      return false;
    const uint8_t epoch = cache.get_header().usage_epoch;
    auto& read_epoch = attachment_->usage->get_read_epoch(block->slot);
    if (read_epoch.load(std::memory_order_relaxed) != epoch) {
      read_epoch.store(epoch, std::memory_order_relaxed);
    }
    offset += length;
    destination = destination.subspan(length);
  }
  return true;
}

// The call takes effect when it finds the file's entry. The blocks of that
// version never change.
std::optional<size_t> CachedReader::read_at(std::span<const iovec> vectors,
                                            int64_t offset) {
  uint64_t length = 0;
  for (const iovec& vector : vectors) {
    if (vector.iov_len > kMaxCallLength) return std::nullopt;
    length += vector.iov_len;
  }
  if (offset < 0 || length == 0 || length > kMaxCallLength ||
      length > static_cast<uint64_t>(INT64_MAX - offset)) {
    return std::nullopt;
  }
  if (!is_read_permitted(descriptor_, offset, length)) return std::nullopt;
  const std::optional<FileEntry> file = find_file(offset, length);
  if (!file) return std::nullopt;
  uint64_t position = offset;
  const uint64_t end = std::clamp(file->size, position, position + length);
  for (const iovec& vector : vectors) {
    const std::span destination(static_cast<char*>(vector.iov_base),
                                std::min(vector.iov_len, end - position));
    if (destination.empty()) continue;
    if (!is_writable_memory(destination.data(), destination.size()) ||
        !copy_range(*file, position, destination, end)) {
      return std::nullopt;
    }
    position += destination.size();
  }
  auto& shards = attachment_->usage->shards;
  shards[static_cast<unsigned>(sched_getcpu()) % shards.size()]
      .served_byte_count.fetch_add(end - offset, std::memory_order_relaxed);
  // An empty vector raises IN_ACCESS without a request.
  if (end > static_cast<uint64_t>(offset))
    syscall(SYS_preadv, descriptor_, nullptr, 0, offset, 0);
  return end - offset;
}

}  // namespace arenafs::preload
