#pragma once

#include <bit>

#include "net/rpc.h"

namespace arenafs {

inline constexpr uint16_t kWireVersion = 9;

// A frame is this header, the message and the payload.
struct FrameHeader {
  // The first field in every version.
  uint16_t version = kWireVersion;
  // Zero in replies and in the handshake.
  uint16_t service_id = 0;
  // An ErrorCode, whose text is the message. Zero for success.
  uint32_t error_code = 0;
  uint32_t message_size = 0;
  uint32_t payload_size = 0;
  uint64_t request_id = 0;
  uint64_t message_checksum = 0;
  // Covers the preceding fields, so that no reader waits for a damaged size.
  uint64_t header_checksum = 0;
};
static_assert(sizeof(FrameHeader) == 40 &&
              std::endian::native == std::endian::little);

struct FrameLimits {
  uint64_t message_size = kMaxMessageSize;
  uint64_t payload_size = kMaxPayloadSize;
};

struct ReceivedFrame {
  FrameHeader header;
  Buffer message;
  Buffer payload;
};

struct EncodedFrame {
  uint64_t request_id = 0;
  // The header and the message.
  Buffer prefix;
  // Optional. Precedes `payload`.
  std::shared_ptr<PinnedBytes> pinned_payload;
  BufferList payload;
  PayloadMode payload_mode = PayloadMode::kCopy;

  uint64_t get_payload_size() const {
    return (pinned_payload ? pinned_payload->get_size() : 0) +
           get_total_size(payload);
  }
};

// Returns kInvalidArgument if a size exceeds `limits`.
Result<void> check_frame_sizes(uint64_t message_size, uint64_t payload_size,
                               FrameLimits limits = {});

uint64_t compute_header_checksum(const FrameHeader& header);

// The errors are those of FrameReader::read_frame().
Result<void> check_header(const FrameHeader& header, FrameLimits limits);
Result<void> check_message(const ReceivedFrame& frame);

// Fills in the sizes and the checksums of `header`.
EncodedFrame encode_frame(
    FrameHeader header, ByteSpan message, BufferList payload = {},
    std::shared_ptr<PinnedBytes> pinned_payload = nullptr);
// Serializes `message` into the frame. Gives an error frame if it is too large.
EncodedFrame encode_reply_frame(uint64_t request_id,
                                const google::protobuf::MessageLite& message);
EncodedFrame encode_error_frame(uint64_t request_id, const Error& error);

// Returns the contents of `frame`, or the error that it carries.
Result<Reply<Buffer>> decode_reply(ReceivedFrame frame);

}  // namespace arenafs
