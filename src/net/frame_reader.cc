#include "net/frame_reader.h"

#include <algorithm>

namespace arenafs {
namespace {

// After this much input the reader lets the consumers run. That keeps one peer
// from starving the others, and processes a large payload on the thread that
// received it, while it is in the CPU cache.
constexpr uint64_t kMaxFramesPerYield = 32;
constexpr uint64_t kMaxBytesPerYield = 64 * kKiB;
constexpr uint64_t kMinBulkPayloadSize = 128 * kKiB;

}  // namespace

Task<Result<ReceivedFrame>> FrameReader::read_frame(FrameLimits limits) {
  if (frames_since_yield_ >= kMaxFramesPerYield ||
      bytes_since_yield_ >= kMaxBytesPerYield) {
    frames_since_yield_ = 0;
    bytes_since_yield_ = 0;
    co_await scheduler_.yield();
  }

  ReceivedFrame frame;
  MutableByteSpan missing =
      take_buffered_bytes(std::as_writable_bytes(std::span(&frame.header, 1)));
  if (!missing.empty()) CO_RETURN_IF_ERROR(co_await receive_exactly(missing));
  CO_RETURN_IF_ERROR(check_header(frame.header, limits));

  frame.message = Buffer::allocate(frame.header.message_size);
  missing = take_buffered_bytes(frame.message.get_span());
  if (!missing.empty()) CO_RETURN_IF_ERROR(co_await receive_exactly(missing));
  CO_RETURN_IF_ERROR(check_message(frame));

  ++frames_since_yield_;
  bytes_since_yield_ += frame.message.size() + frame.header.payload_size;
  if (frame.header.payload_size >= kMinBulkPayloadSize) {
    CO_ASSIGN_OR_RETURN(frame.payload, co_await receive_bulk_payload(
                                           frame.header.payload_size));
    co_return std::move(frame);
  }
  frame.payload = Buffer::allocate(frame.header.payload_size);
  missing = take_buffered_bytes(frame.payload.get_span());
  if (!missing.empty()) CO_RETURN_IF_ERROR(co_await receive_exactly(missing));
  co_return std::move(frame);
}

Task<Result<Buffer>> FrameReader::receive_bulk_payload(size_t payload_size) {
  const Buffer storage = Buffer::allocate(payload_size + kBlockSize);
  MutableByteSpan unfilled = take_buffered_bytes(storage.get_span());
  while (unfilled.size() > kBlockSize) {
    CO_ASSIGN_OR_RETURN(
        const size_t size,
        co_await stream_.read_bulk(unfilled, unfilled.size() - kBlockSize));
    received_byte_count_ += size;
    receive_time_ = scheduler_.get_time();
    unfilled = unfilled.subspan(size);
  }
  const size_t surplus_size = kBlockSize - unfilled.size();
  std::copy_n(storage.data() + payload_size, surplus_size, buffer_.data());
  buffered_bytes_ = std::span(buffer_).first(surplus_size);
  // The next read waits for input, which lets the consumers run.
  if (surplus_size == 0) bytes_since_yield_ = 0;
  co_return storage.get_slice(0, payload_size);
}

MutableByteSpan FrameReader::take_buffered_bytes(MutableByteSpan destination) {
  const size_t size = std::min(destination.size(), buffered_bytes_.size());
  std::copy_n(buffered_bytes_.data(), size, destination.data());
  buffered_bytes_ = buffered_bytes_.subspan(size);
  return destination.subspan(size);
}

Task<Result<void>> FrameReader::receive_exactly(MutableByteSpan destination) {
  while (!destination.empty()) {
    const bool is_direct = destination.size() >= buffer_.size();
    const MutableByteSpan target = is_direct ? destination : buffer_;
    CO_ASSIGN_OR_RETURN(const size_t size, co_await stream_.read_some(target));
    received_byte_count_ += size;
    receive_time_ = scheduler_.get_time();
    if (is_direct) {
      destination = destination.subspan(size);
    } else {
      buffered_bytes_ = target.first(size);
      destination = take_buffered_bytes(destination);
    }
  }
  co_return {};
}

}  // namespace arenafs
