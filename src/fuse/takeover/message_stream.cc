#include "fuse/takeover/message_stream.h"

#include <poll.h>
#include <sys/socket.h>

#include <climits>
#include <span>

#include "system/descriptor.h"

namespace arenafs::fuse {
namespace {

// `event` is POLLIN or POLLOUT.
Result<void> transfer_bytes(int socket, int16_t event, std::span<char> bytes,
                            Duration timeout) {
  const int timeout_ms = std::min<int64_t>(timeout / 1ms, INT_MAX);
  while (!bytes.empty()) {
    pollfd entry{socket, event};
    if (retry_system_call([&] { return poll(&entry, 1, timeout_ms); }) == 0) {
      return make_error(ErrorCode::kTimeout, "it has not answered for {} ms",
                        timeout_ms);
    }
    const int64_t count = retry_system_call([&] {
      return event == POLLIN
                 ? recv(socket, bytes.data(), bytes.size(), MSG_DONTWAIT)
                 : send(socket, bytes.data(), bytes.size(),
                        MSG_DONTWAIT | MSG_NOSIGNAL);
    });
    if (count == -EAGAIN) continue;
    if (count <= 0) return make_error(ErrorCode::kUnavailable, "it has exited");
    bytes = bytes.subspan(count);
  }
  return {};
}

}  // namespace

Result<void> send_message(int socket,
                          const google::protobuf::MessageLite& message,
                          Duration timeout) {
  std::string bytes = message.SerializeAsString();
  uint32_t size = bytes.size();
  RETURN_IF_ERROR(transfer_bytes(socket, POLLOUT,
                                 {reinterpret_cast<char*>(&size), sizeof(size)},
                                 timeout));
  return transfer_bytes(socket, POLLOUT, bytes, timeout);
}

Result<void> receive_message(int socket, google::protobuf::MessageLite& message,
                             Duration timeout) {
  uint32_t size = 0;
  RETURN_IF_ERROR(transfer_bytes(
      socket, POLLIN, {reinterpret_cast<char*>(&size), sizeof(size)}, timeout));
  if (size < kGiB) {
    std::string bytes(size, '\0');
    RETURN_IF_ERROR(transfer_bytes(socket, POLLIN, bytes, timeout));
    if (message.ParseFromString(bytes)) return {};
  }
  return make_error(ErrorCode::kInvalidArgument,
                    "it has sent a malformed {} of size={}",
                    message.GetTypeName(), size);
}

}  // namespace arenafs::fuse
