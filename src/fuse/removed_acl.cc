#include "fuse/removed_acl.h"

#include <linux/posix_acl.h>
#include <linux/posix_acl_xattr.h>
#include <sys/syscall.h>

#include <array>

#include "base/counter.h"
#include "client/session/metadata_cache.h"

namespace arenafs::fuse {
namespace {

constexpr Duration kCallTimeout = 1s;
// Of Linux 6.13, on every architecture.
constexpr int64_t kGetxattratNumber = 464;

std::string encode_mode_as_acl(uint32_t mode) {
  const auto make_entry = [mode](uint16_t tag, int shift) {
    return posix_acl_xattr_entry{tag, static_cast<uint16_t>(mode >> shift & 7),
                                 static_cast<uint32_t>(ACL_UNDEFINED_ID)};
  };
  const struct {
    posix_acl_xattr_header header;
    std::array<posix_acl_xattr_entry, 3> entries;
  } acl{{POSIX_ACL_XATTR_VERSION},
        {make_entry(ACL_USER_OBJ, 6), make_entry(ACL_GROUP_OBJ, 3),
         make_entry(ACL_OTHER, 0)}};
  return {reinterpret_cast<const char*>(&acl), sizeof(acl)};
}

bool is_attribute_read(const SystemCall& call) {
  return call.number == SYS_getxattr || call.number == SYS_lgetxattr ||
         call.number == SYS_fgetxattr || call.number == kGetxattratNumber;
}

}  // namespace

Task<AccessAcl> read_access_acl(Request request, fuse_ino_t node) {
  FileSystem& file_system = request.get_file_system();
  const Result<SharedQueryResult> inode =
      co_await file_system.client.read_extended_inode(get_inode_id(node));
  if (inode.has_error()) co_return AccessAcl{inode.get_error()};
  for (const auto& attribute : inode.get_value()->extended_attributes()) {
    if (attribute.name() == kAccessAclName)
      co_return AccessAcl{attribute.value()};
  }
  const uint32_t mode = inode.get_value()->attributes().mode();
  if (file_system.kernel_inodes.can_use_mask_as_mode(node, mode)) {
    const SystemCall call = co_await file_system.inspector.try_wait_for_call(
        request.get_context().pid, kCallTimeout);
    if (!is_attribute_read(call)) {
      COUNT_EVENT("fuse.acl_substituted");
      co_return AccessAcl{encode_mode_as_acl(mode), /*is_substitute=*/true};
    }
  }
  co_return AccessAcl{make_error(ErrorCode::kNoAttribute, "no attribute")};
}

}  // namespace arenafs::fuse
