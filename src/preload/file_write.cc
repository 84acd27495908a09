#include "preload/file_write.h"

#include <fcntl.h>
#include <sys/mman.h>
#include <sys/resource.h>
#include <sys/syscall.h>
#include <unistd.h>

#include <algorithm>
#include <cerrno>
#include <cstring>

#include "preload/private_files.h"
#include "preload/system_calls.h"
#include "preload/write_log_pool.h"

namespace arenafs::preload {
namespace {

constexpr size_t kPageSize = 4096;
// The kernel shortens calls of 2 GiB.
constexpr size_t kMaxCallLength = size_t{1} << 30;
constexpr int kKernelWriteFlags = O_APPEND | O_DSYNC | O_DIRECT;

// The bytes of a call that remain to be written.
class Source {
 public:
  explicit Source(std::span<const iovec> vectors) : vectors_(vectors) {}

  // Returns at most `max_length` consecutive bytes. Requires that some remain.
  iovec take_bytes(size_t max_length) {
    while (start_ == vectors_.front().iov_len) {
      vectors_ = vectors_.subspan(1);
      start_ = 0;
    }
    const size_t length =
        std::min(max_length, vectors_.front().iov_len - start_);
    start_ += length;
    return {static_cast<char*>(vectors_.front().iov_base) + start_ - length,
            length};
  }

 private:
  std::span<const iovec> vectors_;
  size_t start_ = 0;
};

bool is_readable_buffer(const iovec& buffer) {
  if (buffer.iov_len <= kPageSize) {
    return is_readable_memory(buffer.iov_base, buffer.iov_len);
  }
  const auto address = reinterpret_cast<uintptr_t>(buffer.iov_base);
  return syscall(SYS_madvise, address - address % kPageSize,
                 buffer.iov_len + address % kPageSize, MADV_POPULATE_READ) == 0;
}

bool copy_bytes(Source& source, std::byte* destination, size_t length) {
  while (length > 0) {
    const iovec bytes = source.take_bytes(length);
    if (!is_readable_buffer(bytes)) return false;
    std::memcpy(destination, bytes.iov_base, bytes.iov_len);
    destination += bytes.iov_len;
    length -= bytes.iov_len;
  }
  return true;
}

// Returns zero for a length that the kernel must handle.
size_t add_lengths(std::span<const iovec> vectors) {
  size_t length = 0;
  for (const iovec& vector : vectors) {
    if (vector.iov_len > kMaxCallLength - length) return 0;
    length += vector.iov_len;
  }
  return length;
}

bool has_file_size_limit() {
  rlimit limit{};
  return syscall(SYS_prlimit64, 0, RLIMIT_FSIZE, nullptr, &limit) != 0 ||
         limit.rlim_cur != RLIM_INFINITY;
}

// Returns the count of written bytes.
size_t write_with_kernel(int descriptor, Source& source, off_t offset,
                         size_t length) {
  size_t written_length = 0;
  while (written_length < length) {
    const iovec bytes = source.take_bytes(length - written_length);
    const int64_t count = syscall(SYS_pwrite64, descriptor, bytes.iov_base,
                                  bytes.iov_len, offset + written_length);
    written_length += std::max<int64_t>(count, 0);
    if (count != static_cast<int64_t>(bytes.iov_len)) break;
  }
  return written_length;
}

// Publishes the reserved bytes, or has no effect.
bool publish_part(WriteLogLock& log, int descriptor, size_t length,
                  std::optional<off_t> offset) {
  const PrivateFileLock lock(descriptor,
                             {.uses_offset = !offset, .is_write = true});
  if (!lock.is_locked()) return false;
  if (offset) return log.publish_write(*offset, length);
  const off_t end = syscall(SYS_lseek, descriptor, length, SEEK_CUR);
  if (end < 0) return false;
  if (log.publish_write(end - length, length)) return true;
  syscall(SYS_lseek, descriptor, -static_cast<off_t>(length), SEEK_CUR);
  return false;
}

// Without `offset`, requires that `length` fits in one buffer.
std::optional<size_t> write_to_log(int descriptor,
                                   const CheckedDescriptor& file, Source source,
                                   size_t length, std::optional<off_t> offset) {
  size_t written_length = 0;
  for (WriteLogLock log(descriptor, file); written_length < length;) {
    const size_t part_length = std::min<size_t>(length - written_length,
                                                shared_cache::kWriteBufferSize);
    Source rest = source;
    if (!log.reserve_space(part_length) || has_file_size_limit() ||
        !copy_bytes(rest, log.get_space(), part_length) ||
        !publish_part(log, descriptor, part_length, offset)) {
      break;
    }
    source = rest;
    written_length += part_length;
    if (offset) *offset += part_length;
  }
  if (written_length == 0) return std::nullopt;
  if (written_length == length) return length;
  return written_length + write_with_kernel(descriptor, source,
                                            offset.value_or(0),
                                            length - written_length);
}

}  // namespace

std::optional<size_t> write_file(int descriptor, std::span<const iovec> vectors,
                                 std::optional<off_t> offset) {
  const size_t length = add_lengths(vectors);
  // The offset must move in one step.
  if (length == 0 || offset.value_or(0) < 0 ||
      (!offset && length > shared_cache::kWriteBufferSize) ||
      !is_private_file(descriptor, {.uses_offset = !offset})) {
    return std::nullopt;
  }
  const int saved_errno = errno;
  const std::optional<CheckedDescriptor> file = check_descriptor(descriptor);
  std::optional<size_t> result;
  if (file && (file->flags & (O_ACCMODE | kKernelWriteFlags)) == O_WRONLY) {
    result = write_to_log(descriptor, *file, Source(vectors), length, offset);
  }
  errno = saved_errno;
  return result;
}

}  // namespace arenafs::preload
