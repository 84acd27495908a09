#include "fuse/direct_io.h"

#include "fuse/init_flags.h"

namespace arenafs::fuse {

bool negotiate_direct_io([[maybe_unused]] fuse_conn_info& connection) {
#ifdef FUSE_CAP_DIRECT_IO_ALLOW_MMAP
  connection.want |= connection.capable & FUSE_CAP_DIRECT_IO_ALLOW_MMAP;
  return (connection.want & FUSE_CAP_DIRECT_IO_ALLOW_MMAP) != 0;
#else
  // FUSE_DIRECT_IO_ALLOW_MMAP, which older headers lack.
  constexpr uint64_t kAllowMmapFlag = uint64_t{1} << 36;
  return enable_init_flag(kAllowMmapFlag);
#endif
}

}  // namespace arenafs::fuse
