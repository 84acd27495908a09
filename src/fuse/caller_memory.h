// Reads the memory of the process behind a request. Can block.
#pragma once

#include <sys/types.h>
#include <sys/uio.h>

#include <algorithm>
#include <climits>
#include <cstdint>
#include <vector>

namespace arenafs::fuse {

// Returns an empty vector unless all `count` values are readable.
template <typename T>
std::vector<T> read_memory(pid_t thread_id, uint64_t address, size_t count) {
  std::vector<T> values(count);
  const iovec local{values.data(), count * sizeof(T)};
  const iovec remote{reinterpret_cast<void*>(address), local.iov_len};
  if (process_vm_readv(thread_id, &local, 1, &remote, 1, 0) !=
      static_cast<ssize_t>(local.iov_len)) {
    values.clear();
  }
  return values;
}

inline std::vector<iovec> read_vectors(pid_t thread_id, uint64_t address,
                                       uint64_t count) {
  return read_memory<iovec>(thread_id, address,
                            std::min<uint64_t>(count, IOV_MAX));
}

}  // namespace arenafs::fuse
