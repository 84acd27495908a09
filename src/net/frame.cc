#include "net/frame.h"

#include <algorithm>
#include <cstring>

#include "base/checksum.h"
#include "base/counter.h"
#include "base/identifiers.h"

namespace arenafs {
namespace {

constexpr size_t kMaxErrorTextSize = 2 * kKiB;

// Writes `header` to the start of `frame.prefix`, whose rest is the message.
void store_header(FrameHeader header, EncodedFrame& frame) {
  const ByteSpan message = frame.prefix.get_span().subspan(sizeof(header));
  header.message_size = message.size();
  header.payload_size = frame.get_payload_size();
  header.message_checksum = compute_checksum(message);
  header.header_checksum = compute_header_checksum(header);
  std::memcpy(frame.prefix.data(), &header, sizeof(header));
}

Result<void> check_header_fields(const FrameHeader& header,
                                 FrameLimits limits) {
  const bool is_intact =
      compute_header_checksum(header) == header.header_checksum;
  if (header.version != kWireVersion) {
    if (!is_intact) {
      return make_error(ErrorCode::kUnauthenticated,
                        "the peer sent no arenafs frame: wire version={} and a "
                        "wrong checksum",
                        header.version);
    }
    return make_error(ErrorCode::kUnauthenticated,
                      "wire version mismatch: expected={} actual={}",
                      kWireVersion, header.version);
  }
  if (!is_intact) {
    return make_error(ErrorCode::kChecksumMismatch,
                      "frame header checksum mismatch");
  }
  return check_frame_sizes(header.message_size, header.payload_size, limits);
}

}  // namespace

Result<void> check_frame_sizes(uint64_t message_size, uint64_t payload_size,
                               FrameLimits limits) {
  if (message_size > limits.message_size ||
      payload_size > limits.payload_size) {
    return make_error(ErrorCode::kInvalidArgument,
                      "oversized frame: message_size={} (limit {}) "
                      "payload_size={} (limit {})",
                      message_size, limits.message_size, payload_size,
                      limits.payload_size);
  }
  return {};
}

uint64_t compute_header_checksum(const FrameHeader& header) {
  return compute_checksum(std::as_bytes(std::span(&header, 1))
                              .first(offsetof(FrameHeader, header_checksum)));
}

Result<void> check_header(const FrameHeader& header, FrameLimits limits) {
  Result<void> validity = check_header_fields(header, limits);
  if (validity.has_error()) COUNT_EVENT("net.invalid_frame_header");
  return validity;
}

Result<void> check_message(const ReceivedFrame& frame) {
  if (compute_checksum(frame.message.get_span()) ==
      frame.header.message_checksum) {
    return {};
  }
  COUNT_EVENT("net.frame_checksum_mismatch");
  return make_error(ErrorCode::kChecksumMismatch,
                    "frame checksum mismatch: request_id={}",
                    frame.header.request_id);
}

EncodedFrame encode_frame(FrameHeader header, ByteSpan message,
                          BufferList payload,
                          std::shared_ptr<PinnedBytes> pinned_payload) {
  EncodedFrame frame{header.request_id,
                     Buffer::allocate(sizeof(header) + message.size()),
                     std::move(pinned_payload), std::move(payload)};
  std::copy(message.begin(), message.end(),
            frame.prefix.data() + sizeof(header));
  store_header(header, frame);
  return frame;
}

EncodedFrame encode_reply_frame(uint64_t request_id,
                                const google::protobuf::MessageLite& message) {
  const size_t size = message.ByteSizeLong();
  const Result<void> validity = check_frame_sizes(size, /*payload_size=*/0);
  if (validity.has_error()) {
    return encode_error_frame(request_id, validity.get_error());
  }
  EncodedFrame frame{request_id, Buffer::allocate(sizeof(FrameHeader) + size)};
  message.SerializeWithCachedSizesToArray(
      reinterpret_cast<uint8_t*>(frame.prefix.data() + sizeof(FrameHeader)));
  store_header({.request_id = request_id}, frame);
  return frame;
}

EncodedFrame encode_error_frame(uint64_t request_id, const Error& error) {
  const std::string_view text = error.message;
  return encode_frame(
      {.error_code = to_integer(error.code), .request_id = request_id},
      to_bytes(text.substr(0, kMaxErrorTextSize)));
}

Result<Reply<Buffer>> decode_reply(ReceivedFrame frame) {
  if (frame.header.error_code != 0) {
    return Error{static_cast<ErrorCode>(frame.header.error_code),
                 std::string(to_string_view(frame.message.get_span()))};
  }
  return Reply<Buffer>{std::move(frame.message), std::move(frame.payload)};
}

}  // namespace arenafs
