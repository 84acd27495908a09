#pragma once

#include <optional>
#include <string>

#include "net/frame.h"
#include "runtime/stream_set.h"

namespace arenafs {

// Receives frames from a NonBlockingStream, and buffers its output. Every error
// is final, and is one of FrameReader::read_frame().
class FrameStream {
 public:
  // `received_bytes` precede the bytes of `stream`.
  FrameStream(std::unique_ptr<NonBlockingStream> stream,
              ByteSpan received_bytes)
      : stream_(std::move(stream)), input_(to_string_view(received_bytes)) {}

  void record_event(const StreamEvent& event);

  // False if read_frame() cannot progress before the next event.
  bool may_have_input() const {
    return is_readable_ || get_input().size() >= required_size_;
  }
  // Reads the stream once at most, through `scratch`. Returns nothing if the
  // next frame is still incomplete.
  Result<std::optional<ReceivedFrame>> read_frame(MutableByteSpan scratch);

  void append_output(ByteSpan bytes) { output_ += to_string_view(bytes); }
  // Writes as much of the output as the stream takes.
  Result<void> flush_output();
  uint64_t get_unsent_byte_count() const {
    return output_.size() - output_offset_;
  }

 private:
  ByteSpan get_input() const { return to_bytes(input_).subspan(input_offset_); }
  Result<void> receive_input(MutableByteSpan scratch);

  const std::unique_ptr<NonBlockingStream> stream_;
  std::string input_;
  std::string output_;
  // The bytes before these offsets are consumed.
  size_t input_offset_ = 0;
  size_t output_offset_ = 0;
  // The size of the next frame, or of a header until that is known.
  size_t required_size_ = sizeof(FrameHeader);
  bool is_readable_ = true;
  bool is_hung_up_ = false;
};

}  // namespace arenafs
