// pread(2) and its variants. The kernel gets each call that uses the offset of
// an open file, because only it can transfer the bytes and move that in one
// step.
#include <pthread.h>

#include <cerrno>
#include <climits>

#include "preload/file_reads.h"
#include "preload/interposition.h"
#include "preload/system_calls.h"

namespace arenafs::preload {
namespace {

// Returns nothing if the kernel must get the call.
std::optional<size_t> read_vectors(int descriptor, const iovec* vectors,
                                   int count, off_t offset) {
  pthread_testcancel();
  const int saved_errno = errno;
  std::optional<size_t> length;
  CachedReader reader(descriptor);
  if (reader.is_usable() && count > 0 && count <= IOV_MAX &&
      is_readable_memory(vectors, count * sizeof(*vectors))) {
    length = reader.read_at(std::span(vectors, count), offset);
  }
  errno = saved_errno;
  return length;
}

std::optional<size_t> read_buffer(int descriptor, void* buffer, size_t size,
                                  off_t offset) {
  pthread_testcancel();
  const int saved_errno = errno;
  std::optional<size_t> length;
  if (CachedReader reader(descriptor); reader.is_usable()) {
    const std::array vectors{iovec{buffer, size}};
    length = reader.read_at(vectors, offset);
  }
  errno = saved_errno;
  return length;
}

}  // namespace

extern "C" ssize_t wrap_pread(int descriptor, void* buffer, size_t size,
                              off_t offset) {
  if (const auto length = read_buffer(descriptor, buffer, size, offset))
    return *length;
  return GET_NEXT_FUNCTION(wrap_pread, pread)(descriptor, buffer, size, offset);
}
EXPORT_FUNCTION(wrap_pread, pread);
EXPORT_FUNCTION(wrap_pread, pread64);

// libc reports an overflow.
extern "C" ssize_t wrap_checked_pread(int descriptor, void* buffer, size_t size,
                                      off_t offset, size_t capacity) {
  if (size <= capacity) return wrap_pread(descriptor, buffer, size, offset);
  return GET_NEXT_FUNCTION(wrap_checked_pread, __pread_chk)(
      descriptor, buffer, size, offset, capacity);
}
EXPORT_FUNCTION(wrap_checked_pread, __pread_chk);
EXPORT_FUNCTION(wrap_checked_pread, __pread64_chk);

extern "C" ssize_t wrap_preadv(int descriptor, const iovec* vectors, int count,
                               off_t offset) {
  if (const auto length = read_vectors(descriptor, vectors, count, offset))
    return *length;
  return GET_NEXT_FUNCTION(wrap_preadv, preadv)(descriptor, vectors, count,
                                                offset);
}
EXPORT_FUNCTION(wrap_preadv, preadv);
EXPORT_FUNCTION(wrap_preadv, preadv64);

extern "C" ssize_t wrap_preadv2(int descriptor, const iovec* vectors, int count,
                                off_t offset, int flags) {
  const auto length = flags != 0 || offset < 0
                          ? std::nullopt
                          : read_vectors(descriptor, vectors, count, offset);
  if (length) return *length;
  return GET_NEXT_FUNCTION(wrap_preadv2, preadv2)(descriptor, vectors, count,
                                                  offset, flags);
}
EXPORT_FUNCTION(wrap_preadv2, preadv2);
EXPORT_FUNCTION(wrap_preadv2, preadv64v2);

}  // namespace arenafs::preload
