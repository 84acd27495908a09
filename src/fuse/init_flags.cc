#include "fuse/init_flags.h"

#include <linux/fuse.h>

#include <atomic>
#include <cstring>
#include <utility>

#include "fuse/transport/request_reader.h"

namespace arenafs::fuse {
namespace {

// A process serves one mount.
std::atomic<uint64_t> enabled_flags = 0;
InitExchange init_exchange;
// The next reply of this thread answers INIT.
thread_local bool is_reply_pending = false;

}  // namespace

uint64_t get_offered_flags(const fuse_init_in& arguments) {
  const uint64_t high_flags =
      (arguments.flags & FUSE_INIT_EXT) != 0 ? arguments.flags2 : 0;
  return high_flags << 32 | arguments.flags;
}

bool enable_init_flag(uint64_t flag) {
  const BorrowedRequest request;
  fuse_init_in arguments{};
  std::memcpy(&arguments,
              request.get_bytes().subspan(sizeof(fuse_in_header)).data(),
              sizeof(arguments));
  enabled_flags |= flag & get_offered_flags(arguments);
  init_exchange.request = copy_request(request.get_bytes());
  is_reply_pending = true;
  return is_init_flag_enabled(flag);
}

bool is_init_flag_enabled(uint64_t flag) { return (enabled_flags & flag) != 0; }

const InitExchange& get_init_exchange() { return init_exchange; }

void amend_init_reply(std::span<const iovec> reply) {
  // An error reply has only a header.
  if (!std::exchange(is_reply_pending, false) || reply.size() != 2) return;
  auto& body = *static_cast<fuse_init_out*>(reply[1].iov_base);
  body.flags |= static_cast<uint32_t>(enabled_flags);
  body.flags2 |= enabled_flags >> 32;
  if (body.flags2 != 0) body.flags |= FUSE_INIT_EXT;
  init_exchange.reply.assign(reinterpret_cast<char*>(&body), reply[1].iov_len);
}

}  // namespace arenafs::fuse
