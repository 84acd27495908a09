#include "net/rpc.h"

namespace arenafs {

Result<void> parse_message(ByteSpan bytes,
                           google::protobuf::MessageLite& message) {
  if (!message.ParseFromArray(bytes.data(), static_cast<int>(bytes.size()))) {
    return make_error(ErrorCode::kInvalidArgument, "malformed {} of {} bytes",
                      message.GetTypeName(), bytes.size());
  }
  return {};
}

Buffer serialize_message(const google::protobuf::MessageLite& message) {
  Buffer buffer = Buffer::allocate(message.ByteSizeLong());
  if (!buffer.empty()) {
    message.SerializeWithCachedSizesToArray(
        reinterpret_cast<uint8_t*>(buffer.data()));
  }
  return buffer;
}

}  // namespace arenafs
