#include "net/frame_stream.h"

#include <algorithm>
#include <cstring>

namespace arenafs {
namespace {

constexpr size_t kMinReadSize = 8 * kKiB;
// An empty buffer frees a larger capacity.
constexpr size_t kMaxIdleCapacity = 16 * kKiB;

// Advances `offset`. Erasing only a prefix of half the size or more keeps the
// total cost linear.
void consume_bytes(std::string& buffer, size_t& offset, size_t byte_count) {
  offset += byte_count;
  if (2 * offset < buffer.size()) return;
  buffer.erase(0, std::exchange(offset, 0));
  if (buffer.empty() && buffer.capacity() > kMaxIdleCapacity) {
    buffer.shrink_to_fit();
  }
}

}  // namespace

void FrameStream::record_event(const StreamEvent& event) {
  is_readable_ = true;
  is_hung_up_ |= event.is_hung_up;
}

Result<std::optional<ReceivedFrame>> FrameStream::read_frame(
    MutableByteSpan scratch) {
  if (is_readable_ && get_input().size() < required_size_) {
    RETURN_IF_ERROR(receive_input(scratch));
  }
  const ByteSpan input = get_input();
  if (input.size() < required_size_) return std::nullopt;
  FrameHeader header;
  std::memcpy(&header, input.data(), sizeof(header));
  RETURN_IF_ERROR(check_header(header, FrameLimits()));
  const size_t payload_offset = sizeof(header) + header.message_size;
  required_size_ = payload_offset + header.payload_size;
  if (input.size() < required_size_) return std::nullopt;

  ReceivedFrame frame{
      header,
      Buffer::copy_from(input.subspan(sizeof(header), header.message_size)),
      Buffer::copy_from(input.subspan(payload_offset, header.payload_size))};
  RETURN_IF_ERROR(check_message(frame));
  consume_bytes(input_, input_offset_,
                std::exchange(required_size_, sizeof(header)));
  return frame;
}

Result<void> FrameStream::flush_output() {
  if (get_unsent_byte_count() == 0) return {};
  ASSIGN_OR_RETURN(
      const size_t size,
      stream_->try_write(to_bytes(output_).subspan(output_offset_)));
  consume_bytes(output_, output_offset_, size);
  return {};
}

Result<void> FrameStream::receive_input(MutableByteSpan scratch) {
  const size_t missing_size = required_size_ - get_input().size();
  scratch = scratch.first(
      std::min(scratch.size(), std::max(missing_size, kMinReadSize)));
  ASSIGN_OR_RETURN(const size_t size, stream_->try_read(scratch));
  is_readable_ = size == scratch.size() || (size > 0 && is_hung_up_);
  input_ += to_string_view(scratch.first(size));
  return {};
}

}  // namespace arenafs
