// Reads and seeks of libc's own streams. libc calls no wrapper to fill a
// stream's buffer, so these fill it, through the fields that its headers
// expose.
#include "preload/stream_read_wrappers.h"

#include <sys/syscall.h>
#include <unistd.h>

#include <algorithm>
#include <cerrno>
#include <cstdio>
#include <cstdlib>
#include <cstring>
#include <cwchar>

#include "preload/file_reads.h"
#include "preload/interposition.h"
#include "preload/private_files.h"

namespace arenafs::preload {
namespace {

// Of FILE::_flags, from glibc's libio.h.
constexpr int kNoWritesFlag = 0x8;
constexpr int kUnbufferedFlag = 0x2;
constexpr int kInBackupFlag = 0x100;
// Of FILE::_flags2. The mode "m" maps the file.
constexpr int kMappedFlag = 0x1;

class StreamLock {
 public:
  StreamLock(FILE* stream, bool is_needed)
      : stream_(is_needed && (stream->_flags & _IO_USER_LOCK) == 0 ? stream
                                                                   : nullptr) {
    if (stream_ != nullptr) flockfile(stream_);
  }
  StreamLock(const StreamLock&) = delete;
  ~StreamLock() {
    if (stream_ != nullptr) funlockfile(stream_);
  }

 private:
  FILE* stream_;
};

// Whether `stream` only reads bytes of a descriptor, and has no pushed-back
// ones.
bool is_plain_input(const FILE* stream) {
  return (stream->_flags & (kNoWritesFlag | kUnbufferedFlag | kInBackupFlag)) ==
             kNoWritesFlag &&
         (stream->_flags2 & kMappedFlag) == 0 && stream->_fileno >= 0 &&
         stream->_mode <= 0 && stream->_IO_save_base == nullptr &&
         stream->_markers == nullptr;
}

size_t get_buffered_size(const FILE* stream) {
  return stream->_IO_read_end - stream->_IO_read_ptr;
}

size_t get_buffer_capacity(const FILE* stream) {
  return stream->_IO_buf_end - stream->_IO_buf_base;
}

// As libc, which also frees it, but without its fstat(2). That is a request.
void allocate_buffer(FILE* stream) {
  if (stream->_IO_buf_base != nullptr) return;
  stream->_IO_buf_base = static_cast<char*>(std::malloc(BUFSIZ));
  if (stream->_IO_buf_base != nullptr)
    stream->_IO_buf_end = stream->_IO_buf_base + BUFSIZ;
}

void clear_buffer(FILE* stream) {
  stream->_IO_read_base = stream->_IO_read_ptr = stream->_IO_read_end =
      stream->_IO_write_base = stream->_IO_write_ptr = stream->_IO_write_end =
          stream->_IO_buf_base;
}

// Discards the buffer, reads at the descriptor's offset, and records the
// outcome in `stream`. Returns zero at the end of the file and after an error,
// which sets `error_number`.
size_t read_descriptor(FILE* stream, CachedReader& reader, char* destination,
                       size_t size, int& error_number) {
  clear_buffer(stream);
  const std::array vectors{iovec{destination, size}};
  const OffsetUse use(stream->_fileno);
  const std::optional<size_t> served = reader.read_next(vectors);
  const int64_t count =
      served ? *served : syscall(SYS_read, stream->_fileno, destination, size);
  if (count < 0) error_number = errno;
  if (count <= 0) {
    stream->_flags |= count == 0 ? _IO_EOF_SEEN : _IO_ERR_SEEN;
    // Another user of the descriptor can follow.
    stream->_offset = -1;
    return 0;
  }
  if (stream->_offset >= 0) stream->_offset += count;
  return count;
}

// Returns the number of bytes, or nothing if libc must get the call.
std::optional<size_t> read_stream(FILE* stream, char* destination, size_t size,
                                  int& error_number) {
  if (!is_plain_input(stream) || size <= get_buffered_size(stream)) return {};
  CachedReader reader(stream->_fileno);
  if (!reader.is_usable()) return std::nullopt;
  if ((stream->_flags & _IO_EOF_SEEN) != 0) {
    // If the file has grown, libc decides by the size whether to read again.
    char byte = 0;
    const std::array vectors{iovec{&byte, 1}};
    const int64_t offset =
        syscall(SYS_lseek, stream->_fileno, off_t{0}, SEEK_CUR);
    if (get_buffered_size(stream) > 0 || reader.read_at(vectors, offset) != 0)
      return {};
    return 0;
  }
  fwide(stream, -1);
  size_t done = 0;
  while (true) {
    const size_t length = std::min(size - done, get_buffered_size(stream));
    std::copy_n(stream->_IO_read_ptr, length, destination + done);
    stream->_IO_read_ptr += length;
    done += length;
    if (done == size) break;
    if (size - done < BUFSIZ) allocate_buffer(stream);
    const size_t capacity = get_buffer_capacity(stream);
    const bool is_direct = size - done >= capacity;
    const size_t count = read_descriptor(
        stream, reader, is_direct ? destination + done : stream->_IO_buf_base,
        is_direct ? size - done : capacity, error_number);
    if (count == 0) break;
    if (is_direct) {
      done += count;
    } else {
      stream->_IO_read_end += count;
    }
  }
  return done;
}

// Returns the number of items, or nothing if libc must get the call.
std::optional<size_t> read_items(void* destination, size_t item_size,
                                 size_t item_count, FILE* stream,
                                 bool needs_lock) {
  size_t size = 0;
  if (__builtin_mul_overflow(item_size, item_count, &size) || size == 0)
    return {};
  int error_number = errno;
  const StreamLock lock(stream, needs_lock);
  const std::optional<size_t> length =
      read_stream(stream, static_cast<char*>(destination), size, error_number);
  errno = error_number;
  return length ? std::optional(*length / item_size) : std::nullopt;
}

// Moves the unread bytes to the buffer's start, and appends cached ones.
void refill_buffer(FILE* stream) {
  if (!is_plain_input(stream) || (stream->_flags & _IO_EOF_SEEN) != 0) return;
  CachedReader reader(stream->_fileno);
  if (!reader.is_usable()) return;
  fwide(stream, -1);
  allocate_buffer(stream);
  if (get_buffer_capacity(stream) == 0) return;
  const size_t size = get_buffered_size(stream);
  if (size > 0) std::memmove(stream->_IO_buf_base, stream->_IO_read_ptr, size);
  clear_buffer(stream);
  const std::array vectors{
      iovec{stream->_IO_buf_base + size, get_buffer_capacity(stream) - size}};
  const OffsetUse use(stream->_fileno);
  const size_t count = reader.read_next(vectors).value_or(0);
  stream->_IO_read_end += size + count;
  if (stream->_offset >= 0) stream->_offset += count;
}

// Precedes libc's read of a line, or without `delimiter` of a character. libc
// then asks the kernel only for a long line, and at the end of the file.
void prepare_stream(FILE* stream, std::optional<int> delimiter,
                    bool needs_lock) {
  constexpr size_t kMaxLineSize = 1024;
  // Without the lock, this is only a hint.
  if (get_buffered_size(stream) >= (delimiter ? kMaxLineSize : 1)) return;
  const int saved_errno = errno;
  const StreamLock lock(stream, needs_lock);
  const size_t size = get_buffered_size(stream);
  if (size == 0 || (delimiter && std::memchr(stream->_IO_read_ptr, *delimiter,
                                             size) == nullptr)) {
    refill_buffer(stream);
  }
  errno = saved_errno;
}

}  // namespace

bool seek_input_stream(FILE* stream, off_t offset, int whence) {
  const StreamLock lock(stream, /*is_needed=*/true);
  if (!is_plain_input(stream)) return false;
  if (whence == SEEK_CUR) {
    // libc returns the position without a read.
    if (offset == 0 || stream->_offset < 0 ||
        __builtin_add_overflow(
            offset, stream->_offset - get_buffered_size(stream), &offset)) {
      return false;
    }
  } else if (whence != SEEK_SET) {
    return false;
  }
  const off_t buffer_offset =
      stream->_offset - (stream->_IO_read_end - stream->_IO_buf_base);
  const bool is_buffered = stream->_offset >= 0 && offset >= buffer_offset &&
                           offset < stream->_offset;
  if (offset < 0 || is_buffered) return false;
  const int saved_errno = errno;
  const OffsetUse use(stream->_fileno);
  const bool is_moved =
      CachedReader(stream->_fileno).is_usable() &&
      syscall(SYS_lseek, stream->_fileno, offset, SEEK_SET) == offset;
  errno = saved_errno;
  if (!is_moved) return false;
  clear_buffer(stream);
  stream->_offset = offset;
  stream->_flags &= ~_IO_EOF_SEEN;
  return true;
}

extern "C" size_t wrap_fread(void* destination, size_t size, size_t count,
                             FILE* stream) {
  if (const auto done = read_items(destination, size, count, stream, true))
    return *done;
  return GET_NEXT_FUNCTION(wrap_fread, fread)(destination, size, count, stream);
}
EXPORT_FUNCTION(wrap_fread, fread);

extern "C" size_t wrap_unlocked_fread(void* destination, size_t size,
                                      size_t count, FILE* stream) {
  if (const auto done = read_items(destination, size, count, stream, false))
    return *done;
  return GET_NEXT_FUNCTION(wrap_unlocked_fread, fread_unlocked)(
      destination, size, count, stream);
}
EXPORT_FUNCTION(wrap_unlocked_fread, fread_unlocked);

// libc reports an overflow.
extern "C" size_t wrap_checked_fread(void* destination, size_t capacity,
                                     size_t size, size_t count, FILE* stream) {
  if (size != 0 && count <= capacity / size) {
    return wrap_fread(destination, size, count, stream);
  }
  return GET_NEXT_FUNCTION(wrap_checked_fread, __fread_chk)(
      destination, capacity, size, count, stream);
}
EXPORT_FUNCTION(wrap_checked_fread, __fread_chk);

extern "C" size_t wrap_checked_unlocked_fread(void* destination,
                                              size_t capacity, size_t size,
                                              size_t count, FILE* stream) {
  if (size != 0 && count <= capacity / size) {
    return wrap_unlocked_fread(destination, size, count, stream);
  }
  return GET_NEXT_FUNCTION(wrap_checked_unlocked_fread, __fread_unlocked_chk)(
      destination, capacity, size, count, stream);
}
EXPORT_FUNCTION(wrap_checked_unlocked_fread, __fread_unlocked_chk);

extern "C" int wrap_fgetc(FILE* stream) {
  prepare_stream(stream, std::nullopt, /*needs_lock=*/true);
  return GET_NEXT_FUNCTION(wrap_fgetc, fgetc)(stream);
}
EXPORT_FUNCTION(wrap_fgetc, fgetc);
EXPORT_FUNCTION(wrap_fgetc, getc);

// The inline getc_unlocked(3) calls it for an empty buffer.
extern "C" int wrap_uflow(FILE* stream) {
  prepare_stream(stream, std::nullopt, /*needs_lock=*/false);
  return GET_NEXT_FUNCTION(wrap_uflow, __uflow)(stream);
}
EXPORT_FUNCTION(wrap_uflow, __uflow);

extern "C" char* wrap_fgets(char* line, int size, FILE* stream) {
  prepare_stream(stream, '\n', /*needs_lock=*/true);
  return GET_NEXT_FUNCTION(wrap_fgets, fgets)(line, size, stream);
}
EXPORT_FUNCTION(wrap_fgets, fgets);

extern "C" ssize_t wrap_getdelim(char** line, size_t* size, int delimiter,
                                 FILE* stream) {
  prepare_stream(stream, delimiter, /*needs_lock=*/true);
  return GET_NEXT_FUNCTION(wrap_getdelim, getdelim)(line, size, delimiter,
                                                    stream);
}
EXPORT_FUNCTION(wrap_getdelim, getdelim);
EXPORT_FUNCTION(wrap_getdelim, __getdelim);

extern "C" ssize_t wrap_getline(char** line, size_t* size, FILE* stream) {
  return wrap_getdelim(line, size, '\n', stream);
}
EXPORT_FUNCTION(wrap_getline, getline);

}  // namespace arenafs::preload
