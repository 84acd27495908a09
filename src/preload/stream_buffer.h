// The buffer of one of libc's streams, through the fields that its headers
// expose. libc keeps using that buffer in all calls that are not wrapped.
#pragma once

#include <cstddef>
#include <cstdio>

namespace arenafs::preload {

// Equals st_blksize.
constexpr size_t kMaxStreamCapacity = size_t{256} * 1024;

// Holds the lock of `stream`, unless the program has taken over the locking.
class StreamLock {
 public:
  StreamLock(FILE* stream, bool is_needed);
  StreamLock(const StreamLock&) = delete;
  ~StreamLock();

 private:
  FILE* stream_;
};

enum class StreamDirection { kInput, kOutput };

// Whether `stream` only transfers bytes of a descriptor in `direction`, is
// fully buffered by libc's own buffer, and has no pushed-back bytes.
bool is_plain_stream(const FILE* stream, StreamDirection direction);

// Whether the descriptor of `stream` is a regular file of a mount, with neither
// O_DIRECT nor O_APPEND. Another thread can replace it, so the result may only
// select the sizes of system calls. Keeps errno.
bool is_stream_on_mount(const FILE* stream);

// Zero before the first transfer.
inline size_t get_capacity(const FILE* stream) {
  return stream->_IO_buf_end - stream->_IO_buf_base;
}

inline size_t get_unread_size(const FILE* stream) {
  return stream->_IO_read_end - stream->_IO_read_ptr;
}

// Discards the content of the buffer.
void clear_buffer(FILE* stream);

// Keeps the content, which must fit in `capacity`. Keeps errno, and the old
// buffer if the allocation fails.
void resize_buffer(FILE* stream, size_t capacity);

}  // namespace arenafs::preload
