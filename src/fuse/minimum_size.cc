#include "fuse/minimum_size.h"

#include <linux/fuse.h>
#include <sys/uio.h>

#include <array>
#include <tuple>

namespace arenafs::fuse {

// fuse_notify_store() raises the size to the end of a nonempty range, locks the
// page, and only then copies the data. The null buffer makes that copy fail, so
// it cannot replace a store or a newer byte.
void send_minimum_size(fuse_session* session, fuse_ino_t node, uint64_t size) {
  fuse_notify_store_out store{};
  store.nodeid = node;
  store.offset = size - 1;
  store.size = 1;
  fuse_out_header header{};
  header.len = sizeof(header) + sizeof(store) + store.size;
  header.error = FUSE_NOTIFY_STORE;
  const std::array<iovec, 3> vectors{{{&header, sizeof(header)},
                                      {&store, sizeof(store)},
                                      {nullptr, store.size}}};
  std::ignore =
      writev(fuse_session_fd(session), vectors.data(), vectors.size());
}

}  // namespace arenafs::fuse
