#pragma once

#include <array>

#include "net/frame.h"
#include "runtime/runtime.h"

namespace arenafs {

// Splits a stream into frames. One read yields many small frames, and a large
// message or payload is read directly into its Buffer.
class FrameReader {
 public:
  // `stream` must outlive the reader.
  FrameReader(Scheduler& scheduler, Stream& stream)
      : scheduler_(scheduler), stream_(stream) {}

  // Every error is final:
  //   kUnavailable:      the stream failed.
  //   kUnauthenticated:  the peer uses another wire version.
  //   kInvalidArgument:  the frame exceeds `limits`.
  //   kChecksumMismatch: the header or the message is corrupt.
  Task<Result<ReceivedFrame>> read_frame(FrameLimits limits = {});

  uint64_t get_received_byte_count() const { return received_byte_count_; }
  TimePoint get_receive_time() const { return receive_time_; }
  // The bytes that were received after the last frame.
  ByteSpan get_buffered_bytes() const { return buffered_bytes_; }

 private:
  // Moves buffered bytes to `destination` and returns its unfilled suffix.
  MutableByteSpan take_buffered_bytes(MutableByteSpan destination);
  // Requires an empty buffer.
  Task<Result<void>> receive_exactly(MutableByteSpan destination);
  // Also asks for the bytes after the payload: a short read then shows that the
  // stream is drained, and the next frame needs no other thread.
  Task<Result<Buffer>> receive_bulk_payload(size_t payload_size);

  Scheduler& scheduler_;
  Stream& stream_;
  std::array<std::byte, 8 * kKiB> buffer_;
  // The unconsumed part of `buffer_`.
  ByteSpan buffered_bytes_;
  uint64_t received_byte_count_ = 0;
  TimePoint receive_time_ = TimePoint::min();
  uint64_t frames_since_yield_ = 0;
  uint64_t bytes_since_yield_ = 0;
};

}  // namespace arenafs
