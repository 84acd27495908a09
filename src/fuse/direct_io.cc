#include "fuse/direct_io.h"

#include <linux/fuse.h>
#include <sys/uio.h>

#include <cstring>
#include <utility>

#include "fuse/request_reader.h"

namespace arenafs::fuse {

#ifdef FUSE_CAP_DIRECT_IO_ALLOW_MMAP

void amend_init_reply(std::span<const iovec> /*reply*/) {}

bool negotiate_direct_io(fuse_conn_info& connection) {
  connection.want |= connection.capable & FUSE_CAP_DIRECT_IO_ALLOW_MMAP;
  return (connection.want & FUSE_CAP_DIRECT_IO_ALLOW_MMAP) != 0;
}

#else

// libfuse before 3.17 does not know the flag, so it is added to the INIT reply.
namespace {

// FUSE_DIRECT_IO_ALLOW_MMAP is bit 36, and `flags2` starts at bit 32.
constexpr uint32_t kAllowMmapFlag = 1U << 4;

// The next reply of this thread answers INIT, and must carry the flag.
thread_local bool is_flag_pending = false;

}  // namespace

void amend_init_reply(std::span<const iovec> reply) {
  // An error reply has only a header.
  if (std::exchange(is_flag_pending, false) && reply.size() == 2) {
    static_cast<fuse_init_out*>(reply[1].iov_base)->flags2 |= kAllowMmapFlag;
  }
}

bool negotiate_direct_io(fuse_conn_info& /*connection*/) {
  const BorrowedRequest request;
  fuse_init_in arguments{};
  std::memcpy(&arguments,
              request.get_bytes().subspan(sizeof(fuse_in_header)).data(),
              sizeof(arguments));
  is_flag_pending = (arguments.flags & FUSE_INIT_EXT) != 0 &&
                    (arguments.flags2 & kAllowMmapFlag) != 0;
  return is_flag_pending;
}

#endif

}  // namespace arenafs::fuse
