// The write family, and the stdio calls in which libc would call write(2).
#include <fcntl.h>
#include <pthread.h>
#include <unistd.h>

#include <array>
#include <cerrno>
#include <cstdio>
#include <cstring>

#include "preload/descriptor_check.h"
#include "preload/file_write.h"
#include "preload/interposition.h"
#include "preload/private_files.h"
#include "preload/stream_read_wrappers.h"
#include "preload/system_calls.h"

namespace arenafs::preload {
namespace {

// glibc's values for FILE::_flags, which are part of its ABI.
constexpr int kUnbufferedFlag = 0x2;
constexpr int kNoWritesFlag = 0x8;
constexpr int kPuttingFlag = 0x800;
constexpr int kAppendingFlag = 0x1000;
constexpr int kFileBufferFlag = 0x2000;

std::optional<size_t> write_bytes(int descriptor, const void* data,
                                  size_t length, std::optional<off_t> offset) {
  pthread_testcancel();
  const iovec vector{const_cast<void*>(data), length};
  return write_file(descriptor, {&vector, 1}, offset);
}

std::optional<size_t> write_vectors(int descriptor, const iovec* vectors,
                                    int count, std::optional<off_t> offset) {
  constexpr int kMaxCount = 4096 / sizeof(iovec);
  pthread_testcancel();
  const int saved_errno = errno;
  const bool is_valid = count > 0 && count <= kMaxCount &&
                        check_descriptor(descriptor) &&
                        is_readable_memory(vectors, count * sizeof(iovec));
  errno = saved_errno;
  if (!is_valid) return std::nullopt;
  return write_file(descriptor, {vectors, static_cast<size_t>(count)}, offset);
}

// Whether `stream` is a byte stream on a descriptor, whose buffer starts at the
// descriptor's offset and holds only output.
bool is_plain_output(const FILE& stream) {
  constexpr int kExpectedFlags = kPuttingFlag | kFileBufferFlag;
  return (stream._flags & (kExpectedFlags | kNoWritesFlag | kAppendingFlag)) ==
             kExpectedFlags &&
         stream._fileno >= 0 && stream._mode < 0 &&
         stream._IO_write_base == stream._IO_buf_base &&
         stream._IO_read_end == stream._IO_buf_base &&
         stream._IO_read_ptr == stream._IO_buf_base;
}

// Writes the buffered bytes and then `data`. Returns how many bytes of `data`
// it has written. libc continues with the rest.
size_t write_stream(FILE& stream, const void* data, size_t length) {
  if (!is_plain_output(stream)) return 0;
  const size_t buffered_length = stream._IO_write_ptr - stream._IO_write_base;
  const std::array<iovec, 2> vectors{{{stream._IO_write_base, buffered_length},
                                      {const_cast<void*>(data), length}}};
  const OffsetUse use(stream._fileno);
  const std::optional<size_t> result =
      write_file(stream._fileno, vectors, std::nullopt);
  if (!result) return 0;
  if (stream._offset >= 0) stream._offset += *result;
  const size_t flushed_length = std::min(*result, buffered_length);
  std::memmove(stream._IO_write_base, stream._IO_write_base + flushed_length,
               buffered_length - flushed_length);
  stream._IO_write_ptr -= flushed_length;
  return *result - flushed_length;
}

bool exceeds_buffer(const FILE& stream, size_t length) {
  return (stream._flags & kUnbufferedFlag) != 0 ||
         length >
             static_cast<size_t>(stream._IO_buf_end - stream._IO_write_ptr);
}

// Returns the result of fwrite(3), or nothing if libc must write the items.
std::optional<size_t> write_items(const void* data, size_t size, size_t count,
                                  FILE& stream) {
  const size_t length = size * count;
  if (length == 0 || !exceeds_buffer(stream, length)) return std::nullopt;
  const size_t result = write_stream(stream, data, length);
  if (result == 0) return std::nullopt;
  size_t written_length = result;
  if (written_length < length) {
    // It reports the error that has shortened the write.
    written_length += GET_NEXT_FUNCTION(fwrite, fwrite_unlocked)(
        static_cast<const char*>(data) + result, 1, length - result, &stream);
  }
  return written_length / size;
}

// A program that has asked for no locking can have no lock.
bool lock_stream(FILE* stream) {
  return (stream->_flags & _IO_USER_LOCK) != 0 || ftrylockfile(stream) == 0;
}

void unlock_stream(FILE* stream) {
  if ((stream->_flags & _IO_USER_LOCK) == 0) funlockfile(stream);
}

// libc's call then finds the buffer empty, or writes it.
void flush_stream(FILE* stream) {
  if (stream == nullptr || !lock_stream(stream)) return;
  write_stream(*stream, nullptr, 0);
  unlock_stream(stream);
}

}  // namespace

extern "C" {

ssize_t wrap_write(int descriptor, const void* data, size_t length) {
  const OffsetUse use(descriptor);
  const auto result = write_bytes(descriptor, data, length, std::nullopt);
  return result
             ? *result
             : GET_NEXT_FUNCTION(wrap_write, write)(descriptor, data, length);
}

ssize_t wrap_pwrite(int descriptor, const void* data, size_t length,
                    off_t offset) {
  const auto result = write_bytes(descriptor, data, length, offset);
  return result ? *result
                : GET_NEXT_FUNCTION(wrap_pwrite, pwrite)(descriptor, data,
                                                         length, offset);
}

ssize_t wrap_writev(int descriptor, const iovec* vectors, int count) {
  const OffsetUse use(descriptor);
  const auto result = write_vectors(descriptor, vectors, count, std::nullopt);
  return result ? *result
                : GET_NEXT_FUNCTION(wrap_writev, writev)(descriptor, vectors,
                                                         count);
}

ssize_t wrap_pwritev(int descriptor, const iovec* vectors, int count,
                     off_t offset) {
  const auto result = write_vectors(descriptor, vectors, count, offset);
  return result ? *result
                : GET_NEXT_FUNCTION(wrap_pwritev, pwritev)(descriptor, vectors,
                                                           count, offset);
}

ssize_t wrap_pwritev2(int descriptor, const iovec* vectors, int count,
                      off_t offset, int flags) {
  const OffsetUse use(offset == -1 ? descriptor : -1);
  if ((flags & RWF_APPEND) != 0 && offset == -1) refresh_size(descriptor);
  std::optional<size_t> result;
  if (flags == 0) {
    result = write_vectors(descriptor, vectors, count,
                           offset == -1 ? std::nullopt : std::optional(offset));
  }
  return result ? *result
                : GET_NEXT_FUNCTION(wrap_pwritev2, pwritev2)(
                      descriptor, vectors, count, offset, flags);
}

size_t wrap_fwrite_unlocked(const void* data, size_t size, size_t count,
                            FILE* stream) {
  const std::optional<size_t> result = write_items(data, size, count, *stream);
  return result ? *result
                : GET_NEXT_FUNCTION(wrap_fwrite_unlocked, fwrite_unlocked)(
                      data, size, count, stream);
}

size_t wrap_fwrite(const void* data, size_t size, size_t count, FILE* stream) {
  // Without the lock, these only choose between two correct paths.
  const auto next = GET_NEXT_FUNCTION(wrap_fwrite, fwrite);
  if (!exceeds_buffer(*stream, size * count) || !is_plain_output(*stream) ||
      !lock_stream(stream)) {
    return next(data, size, count, stream);
  }
  const std::optional<size_t> result = write_items(data, size, count, *stream);
  unlock_stream(stream);
  return result ? *result : next(data, size, count, stream);
}

int wrap_fflush(FILE* stream) {
  flush_stream(stream);
  return GET_NEXT_FUNCTION(wrap_fflush, fflush)(stream);
}

int wrap_fseeko(FILE* stream, off_t offset, int origin) {
  if (seek_input_stream(stream, offset, origin)) return 0;
  flush_stream(stream);
  return GET_NEXT_FUNCTION(wrap_fseeko, fseeko)(stream, offset, origin);
}

}  // extern "C"

EXPORT_FUNCTION(wrap_write, write);
EXPORT_FUNCTION(wrap_pwrite, pwrite);
EXPORT_FUNCTION(wrap_pwrite, pwrite64);
EXPORT_FUNCTION(wrap_writev, writev);
EXPORT_FUNCTION(wrap_pwritev, pwritev);
EXPORT_FUNCTION(wrap_pwritev, pwritev64);
EXPORT_FUNCTION(wrap_pwritev2, pwritev2);
EXPORT_FUNCTION(wrap_pwritev2, pwritev64v2);
EXPORT_FUNCTION(wrap_fwrite, fwrite);
EXPORT_FUNCTION(wrap_fwrite_unlocked, fwrite_unlocked);
EXPORT_FUNCTION(wrap_fflush, fflush);
EXPORT_FUNCTION(wrap_fseeko, fseek);
EXPORT_FUNCTION(wrap_fseeko, fseeko);
EXPORT_FUNCTION(wrap_fseeko, fseeko64);

}  // namespace arenafs::preload
