#pragma once

#include <google/protobuf/message_lite.h>

#include <memory>

#include "base/buffer.h"
#include "base/result.h"
#include "base/units.h"
#include "runtime/pinned_bytes.h"

namespace arenafs {

// Selects the handler on a server. The values are part of the wire format.
enum class ServiceId : uint8_t {
  kRaft = 1,
  kMetadata = 2,
  kBlock = 3,
};

// A larger frame is refused by its sender with kInvalidArgument, and closes the
// connection if it is received.
inline constexpr uint64_t kMaxMessageSize = 16 * kMiB;
inline constexpr uint64_t kMaxPayloadSize = 8 * kMiB;

enum class PayloadMode {
  kCopy,
  // The caller keeps the bytes unchanged until the call ends. After a failed
  // call the peer can receive other bytes, so the service must verify them.
  kByReference,
};

// A message with optional bulk data. The transport checksums the message but
// not the payload, whose checksums belong to the service.
template <typename Message>
struct Reply {
  Message message;
  Buffer payload;
  // Set only by handlers. The caller receives it at the start of `payload`.
  std::shared_ptr<PinnedBytes> pinned_payload;
};

// Returns kInvalidArgument if `bytes` is not a serialized `message`.
Result<void> parse_message(ByteSpan bytes,
                           google::protobuf::MessageLite& message);
Buffer serialize_message(const google::protobuf::MessageLite& message);

}  // namespace arenafs
