#include "preload/stream_buffer.h"

#include <fcntl.h>

#include <algorithm>
#include <array>
#include <cerrno>
#include <cstdlib>

#include "preload/descriptor_check.h"

namespace arenafs::preload {
namespace {

// Of FILE::_flags, from glibc's libio.h.
constexpr int kUserBufferFlag = 0x1;
constexpr int kUnbufferedFlag = 0x2;
constexpr int kNoReadsFlag = 0x4;
constexpr int kNoWritesFlag = 0x8;
constexpr int kInBackupFlag = 0x100;
constexpr int kLineBufferedFlag = 0x200;
constexpr int kFileBufferFlag = 0x2000;
// Of FILE::_flags2. The modes "m" and "c" of fopen(3) set them.
constexpr int kMappedFlag = 0x1;
constexpr int kNoCancellationFlag = 0x2;

// The fields that point into the buffer.
std::array<char**, 6> list_positions(FILE* stream) {
  return {&stream->_IO_read_base, &stream->_IO_read_ptr,
          &stream->_IO_read_end,  &stream->_IO_write_base,
          &stream->_IO_write_ptr, &stream->_IO_write_end};
}

}  // namespace

StreamLock::StreamLock(FILE* stream, bool is_needed)
    : stream_(is_needed && (stream->_flags & _IO_USER_LOCK) == 0 ? stream
                                                                 : nullptr) {
  if (stream_ != nullptr) flockfile(stream_);
}

StreamLock::~StreamLock() {
  if (stream_ != nullptr) funlockfile(stream_);
}

bool is_plain_stream(const FILE* stream, StreamDirection direction) {
  constexpr int kMask = kUserBufferFlag | kUnbufferedFlag | kNoReadsFlag |
                        kNoWritesFlag | kInBackupFlag | kLineBufferedFlag |
                        kFileBufferFlag;
  const int direction_flag =
      direction == StreamDirection::kInput ? kNoWritesFlag : kNoReadsFlag;
  return (stream->_flags & kMask) == (kFileBufferFlag | direction_flag) &&
         (stream->_flags2 & (kMappedFlag | kNoCancellationFlag)) == 0 &&
         stream->_fileno >= 0 && stream->_mode <= 0 &&
         stream->_IO_save_base == nullptr && stream->_markers == nullptr;
}

bool is_stream_on_mount(const FILE* stream) {
  if (get_capacity(stream) == 0) enable_next_check(stream->_fileno);
  const int saved_errno = errno;
  const std::optional<CheckedDescriptor> checked =
      check_descriptor(stream->_fileno);
  errno = saved_errno;
  return checked && (checked->flags & (O_DIRECT | O_APPEND)) == 0;
}

void clear_buffer(FILE* stream) {
  for (char** position : list_positions(stream))
    *position = stream->_IO_buf_base;
}

void resize_buffer(FILE* stream, size_t capacity) {
  if (capacity == get_capacity(stream)) return;
  const int saved_errno = errno;
  // libc frees it.
  if (auto* const buffer = static_cast<char*>(std::malloc(capacity))) {
    char* const old_buffer = stream->_IO_buf_base;
    const bool is_filling =
        old_buffer != nullptr && stream->_IO_write_end == stream->_IO_buf_end;
    std::copy(old_buffer, std::max(stream->_IO_read_end, stream->_IO_write_ptr),
              buffer);
    for (char** position : list_positions(stream))
      *position = buffer + (*position - old_buffer);
    stream->_IO_buf_base = buffer;
    stream->_IO_buf_end = buffer + capacity;
    if (is_filling) stream->_IO_write_end = stream->_IO_buf_end;
    std::free(old_buffer);
  }
  errno = saved_errno;
}

}  // namespace arenafs::preload
