#include "fuse/request_filter.h"

#include <algorithm>

#include "system/kernel_features.h"

namespace arenafs::fuse {
namespace {

// libfuse answers it with ENOSYS, after which the kernel uses its fallback.
constexpr uint32_t kUnknownOpcode = 0;
constexpr uint32_t kStatxOpcode = 52;
// The protocol of Linux 5.14.
constexpr uint32_t kBaselineMinorVersion = 34;
constexpr uint32_t kLastBaselineOpcode = FUSE_SYNCFS;

}  // namespace

void filter_request(fuse_in_header& header) {
  // A libfuse 3.18 that was built without statx(2), as conda-forge's is, never
  // answers FUSE_STATX.
  if (header.opcode == kStatxOpcode) header.opcode = kUnknownOpcode;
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
