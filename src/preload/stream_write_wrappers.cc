// fwrite(3). libc makes every system call, from a buffer that grows with the
// amount of bulk output.
#include <unistd.h>

#include "preload/descriptor_check.h"
#include "preload/interposition.h"
#include "preload/stream_buffer.h"

namespace arenafs::preload {
namespace {

// A log of shorter items stays as current as without the library.
constexpr size_t kMinBulkSize = BUFSIZ / 2;

bool needs_larger_buffer(const FILE* stream, size_t size) {
  const size_t capacity = get_capacity(stream);
  return is_plain_stream(stream, StreamDirection::kOutput) &&
         stream->_fileno > STDERR_FILENO && capacity > 0 &&
         capacity < kMaxStreamCapacity &&
         size >=
             static_cast<size_t>(stream->_IO_buf_end - stream->_IO_write_ptr);
}

// Doubles the buffer if the items would fill it.
void prepare_output(FILE* stream, size_t item_size, size_t item_count,
                    bool needs_lock) {
  const size_t size = item_size * item_count;
  if (size > 0 && get_capacity(stream) == 0) enable_next_check(stream->_fileno);
  // Without the lock, this is only a hint.
  if (size < kMinBulkSize || size >= kMaxStreamCapacity ||
      !needs_larger_buffer(stream, size)) {
    return;
  }
  const StreamLock lock(stream, needs_lock);
  if (needs_larger_buffer(stream, size) && is_stream_on_mount(stream))
    resize_buffer(stream, 2 * get_capacity(stream));
}

}  // namespace

extern "C" {

size_t wrap_fwrite(const void* source, size_t size, size_t count,
                   FILE* stream) {
  prepare_output(stream, size, count, /*needs_lock=*/true);
  return GET_NEXT_FUNCTION(wrap_fwrite, fwrite)(source, size, count, stream);
}

size_t wrap_unlocked_fwrite(const void* source, size_t size, size_t count,
                            FILE* stream) {
  prepare_output(stream, size, count, /*needs_lock=*/false);
  return GET_NEXT_FUNCTION(wrap_unlocked_fwrite, fwrite_unlocked)(
      source, size, count, stream);
}

}  // extern "C"

EXPORT_FUNCTION(wrap_fwrite, fwrite);
EXPORT_FUNCTION(wrap_unlocked_fwrite, fwrite_unlocked);

}  // namespace arenafs::preload
