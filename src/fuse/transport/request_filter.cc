#include "fuse/transport/request_filter.h"

#include <algorithm>
#include <cstring>

#include "fuse/init_flags.h"
#include "system/kernel_features.h"

namespace arenafs::fuse {
namespace {

// libfuse answers it with ENOSYS, after which the kernel uses its fallback.
constexpr uint32_t kUnknownOpcode = 0;
constexpr uint32_t kStatxOpcode = 52;
// The protocol of Linux 5.14.
constexpr uint32_t kBaselineMinorVersion = 34;
constexpr uint32_t kLastBaselineOpcode = FUSE_SYNCFS;

// Converts the layout of FUSE_SETXATTR_EXT to the one that libfuse expects.
void convert_set_attribute(fuse_in_header& header) {
  auto* arguments = reinterpret_cast<fuse_setxattr_in*>(&header + 1);
  if ((arguments->setxattr_flags & FUSE_SETXATTR_ACL_KILL_SGID) == 0) {
    arguments->flags |= kKeepSetGroupIdFlag;
  }
  std::memmove(
      reinterpret_cast<char*>(arguments) + FUSE_COMPAT_SETXATTR_IN_SIZE,
      arguments + 1, header.len - sizeof(header) - sizeof(*arguments));
}

}  // namespace

void filter_request(fuse_in_header& header) {
  // A libfuse 3.18 that was built without statx(2), as conda-forge's is, never
  // answers FUSE_STATX.
  if (header.opcode == kStatxOpcode) header.opcode = kUnknownOpcode;
  if (header.opcode == FUSE_SETXATTR &&
      is_init_flag_enabled(FUSE_SETXATTR_EXT)) {
    convert_set_attribute(header);
  }
  if (may_use_newer_kernel_features()) return;
  if (header.opcode > kLastBaselineOpcode) header.opcode = kUnknownOpcode;
  if (header.opcode == FUSE_INIT) {
    auto& arguments = *reinterpret_cast<fuse_init_in*>(&header + 1);
    arguments.minor = std::min(arguments.minor, kBaselineMinorVersion);
    // Every later capability is in `flags2`, which this flag enables.
    arguments.flags &= ~FUSE_INIT_EXT;
  }
}

}  // namespace arenafs::fuse
