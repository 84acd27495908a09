// fread(3) and the seeks of input streams. The kernel transfers each byte and
// moves the offset, as for libc, but in fewer calls.
#include <pthread.h>
#include <sys/syscall.h>
#include <sys/uio.h>
#include <unistd.h>

#include <algorithm>
#include <array>
#include <bit>
#include <cerrno>
#include <cwchar>
#include <optional>

#include "preload/interposition.h"
#include "preload/stream_buffer.h"
#include "preload/system_calls.h"

namespace arenafs::preload {
namespace {

// libc's _IO_pos_BAD.
constexpr off_t kUnknownOffset = -1;
// The kernel splits a direct read at about twice this size. The failure of a
// later part can leave the offset at an outdated size of the file.
constexpr size_t kMaxUnsplitSize = 512 * 1024;

bool is_input_on_mount(const FILE* stream) {
  return is_plain_stream(stream, StreamDirection::kInput) &&
         is_stream_on_mount(stream);
}

// Discards the buffer and moves the descriptor's offset. Keeps errno, and the
// stream on failure.
bool seek_descriptor(FILE* stream, off_t offset, int whence) {
  const int saved_errno = errno;
  const off_t result = syscall(SYS_lseek, stream->_fileno, offset, whence);
  errno = saved_errno;
  if (result < 0) return false;
  clear_buffer(stream);
  stream->_offset = result;
  return true;
}

// Ends a sequential read. libc would fill a large buffer at each seek, and
// reads after the end of the file only for a call that exceeds the buffer.
void shrink_buffer(FILE* stream) {
  if (get_capacity(stream) <= BUFSIZ) return;
  const off_t unread_size = get_unread_size(stream);
  if (unread_size > 0 && !seek_descriptor(stream, -unread_size, SEEK_CUR))
    return;
  clear_buffer(stream);
  resize_buffer(stream, BUFSIZ);
}

// Requires that no byte is unread. The buffer doubles each time that the
// program has consumed all of it. libc's own allocation would send a GETATTR.
void prepare_buffer(FILE* stream, size_t size) {
  const size_t capacity = get_capacity(stream);
  const bool is_sequential = capacity > 0 && size < kMaxStreamCapacity &&
                             stream->_IO_read_end == stream->_IO_buf_end;
  clear_buffer(stream);
  if (is_sequential) {
    resize_buffer(stream, std::min(std::bit_ceil(std::max(2 * capacity, size)),
                                   kMaxStreamCapacity));
  } else if (capacity == 0) {
    resize_buffer(stream, BUFSIZ);
  }
}

// After a short read, tells the end of the file from an error in a later part
// of the call, and from a pipe that has replaced the descriptor.
bool is_at_end_of_file(int descriptor) {
  const int saved_errno = errno;
  struct statx status {};
  const bool is_at_end = read_cached_status(descriptor, "", status) &&
                         S_ISREG(status.stx_mode) &&
                         syscall(SYS_lseek, descriptor, off_t{0}, SEEK_CUR) ==
                             static_cast<off_t>(status.stx_size);
  errno = saved_errno;
  return is_at_end;
}

// Fills `destination` and then the buffer in one call, and records the outcome
// in `stream`. Returns the number of bytes in `destination`, and sets
// `is_finished` at the end of the file and after an error.
size_t read_descriptor(FILE* stream, char* destination, size_t size,
                       bool& is_finished) {
  prepare_buffer(stream, size);
  const std::array vectors{iovec{destination, size},
                           iovec{stream->_IO_buf_base, get_capacity(stream)}};
  const int64_t count = syscall(SYS_readv, stream->_fileno, vectors.data(),
                                size < kMaxStreamCapacity ? 2 : 1);
  const size_t total_size = std::max<int64_t>(count, 0);
  const size_t length = std::min(total_size, size);
  stream->_IO_read_end += total_size - length;
  if (stream->_offset != kUnknownOffset) stream->_offset += total_size;
  is_finished = count <= 0 || (length < size && length <= kMaxUnsplitSize &&
                               is_at_end_of_file(stream->_fileno));
  if (is_finished) {
    stream->_flags |= count < 0 ? _IO_ERR_SEEN : _IO_EOF_SEEN;
    // Another user of the descriptor can follow.
    stream->_offset = kUnknownOffset;
  }
  return length;
}

// Returns the number of items, or nothing if libc must get the call.
std::optional<size_t> read_items(void* destination, size_t item_size,
                                 size_t item_count, FILE* stream,
                                 bool needs_lock) {
  size_t size = 0;
  // Without the lock, this is only a hint.
  if (__builtin_mul_overflow(item_size, item_count, &size) || size == 0 ||
      size <= get_unread_size(stream) ||
      !is_plain_stream(stream, StreamDirection::kInput)) {
    return std::nullopt;
  }
  pthread_testcancel();
  const StreamLock lock(stream, needs_lock);
  if (size <= get_unread_size(stream) || !is_input_on_mount(stream))
    return std::nullopt;
  if ((stream->_flags & _IO_EOF_SEEN) != 0) {
    shrink_buffer(stream);
    return std::nullopt;
  }
  fwide(stream, -1);
  char* const bytes = static_cast<char*>(destination);
  size_t length = get_unread_size(stream);
  std::copy_n(stream->_IO_read_ptr, length, bytes);
  for (bool is_finished = false; length < size && !is_finished;)
    length +=
        read_descriptor(stream, bytes + length, size - length, is_finished);
  return length / item_size;
}

// Returns false if libc must get the call. That reads the target's block at
// once, which the next fread(3) does together with its own range.
bool seek_input(FILE* stream, off_t offset, int whence) {
  if (!is_plain_stream(stream, StreamDirection::kInput)) return false;
  const StreamLock lock(stream, /*is_needed=*/true);
  const bool is_buffered =
      stream->_offset != kUnknownOffset && offset < stream->_offset &&
      offset >= stream->_offset - (stream->_IO_read_end - stream->_IO_buf_base);
  const bool needs_read = whence == SEEK_SET && offset >= 0 && !is_buffered;
  if ((!needs_read && get_capacity(stream) <= BUFSIZ) ||
      !is_input_on_mount(stream)) {
    return false;
  }
  shrink_buffer(stream);
  if (!needs_read || !seek_descriptor(stream, offset, SEEK_SET)) return false;
  stream->_flags &= ~_IO_EOF_SEEN;
  return true;
}

// After read_descriptor(), the last byte is not in the buffer, so libc puts it
// in a separate one. Its fflush(3) would then ignore the unread bytes.
void prepare_pushback(FILE* stream) {
  const auto has_full_buffer = [&] {
    return stream->_IO_read_ptr == stream->_IO_buf_base &&
           get_unread_size(stream) > 0;
  };
  // Without the lock, this is only a hint.
  if (!has_full_buffer()) return;
  const StreamLock lock(stream, /*is_needed=*/true);
  if (has_full_buffer() && is_input_on_mount(stream))
    seek_descriptor(stream, -static_cast<off_t>(get_unread_size(stream)),
                    SEEK_CUR);
}

}  // namespace

extern "C" {

size_t wrap_fread(void* destination, size_t size, size_t count, FILE* stream) {
  const auto result =
      read_items(destination, size, count, stream, /*needs_lock=*/true);
  return result ? *result
                : GET_NEXT_FUNCTION(wrap_fread, fread)(destination, size, count,
                                                       stream);
}

size_t wrap_unlocked_fread(void* destination, size_t size, size_t count,
                           FILE* stream) {
  const auto result =
      read_items(destination, size, count, stream, /*needs_lock=*/false);
  return result ? *result
                : GET_NEXT_FUNCTION(wrap_unlocked_fread, fread_unlocked)(
                      destination, size, count, stream);
}

// libc reports an overflow.
size_t wrap_checked_fread(void* destination, size_t capacity, size_t size,
                          size_t count, FILE* stream) {
  if (size != 0 && count <= capacity / size)
    return wrap_fread(destination, size, count, stream);
  return GET_NEXT_FUNCTION(wrap_checked_fread, __fread_chk)(
      destination, capacity, size, count, stream);
}

int wrap_ungetc(int byte, FILE* stream) {
  prepare_pushback(stream);
  return GET_NEXT_FUNCTION(wrap_ungetc, ungetc)(byte, stream);
}

int wrap_fseek(FILE* stream, off_t offset, int whence) {
  if (seek_input(stream, offset, whence)) return 0;
  return GET_NEXT_FUNCTION(wrap_fseek, fseeko)(stream, offset, whence);
}

int wrap_fsetpos(FILE* stream, const fpos_t* position) {
  if (seek_input(stream, position->__pos, SEEK_SET)) return 0;
  return GET_NEXT_FUNCTION(wrap_fsetpos, fsetpos)(stream, position);
}

}  // extern "C"

EXPORT_FUNCTION(wrap_fread, fread);
EXPORT_FUNCTION(wrap_unlocked_fread, fread_unlocked);
EXPORT_FUNCTION(wrap_checked_fread, __fread_chk);
EXPORT_FUNCTION(wrap_ungetc, ungetc);
EXPORT_FUNCTION(wrap_fseek, fseek);
EXPORT_FUNCTION(wrap_fseek, fseeko);
EXPORT_FUNCTION(wrap_fseek, fseeko64);
EXPORT_FUNCTION(wrap_fsetpos, fsetpos);
EXPORT_FUNCTION(wrap_fsetpos, fsetpos64);

}  // namespace arenafs::preload
