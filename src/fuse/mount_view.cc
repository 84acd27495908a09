#include "fuse/mount_view.h"

#include <dirent.h>

#include <fstream>

#include "client/session/snapshot_inodes.h"
#include "fuse/conversion.h"
#include "fuse/permissions.h"
#include "fuse/short_offsets.h"

namespace arenafs::fuse {
namespace {

void append_entry(std::string& listing, const std::string& name,
                  uint64_t inode_id, mode_t mode, uint64_t cookie) {
  dirent64 entry{};
  entry.d_ino = inode_id;
  entry.d_off = cookie;
  entry.d_reclen =
      round_up(offsetof(dirent64, d_name) + name.size() + 1, alignof(dirent64));
  entry.d_type = IFTODT(mode);
  name.copy(entry.d_name, NAME_MAX);
  listing.append(reinterpret_cast<const char*>(&entry), entry.d_reclen);
}

// Unlike /sys/fs, this list is the same in a container.
bool can_kernel_label_files() {
  std::ifstream stream("/proc/filesystems");
  const std::string types(std::istreambuf_iterator<char>(stream), {});
  return types.empty() || types.find("selinuxfs") != std::string::npos ||
         types.find("smackfs") != std::string::npos;
}

}  // namespace

shared_cache::InodeValue MountView::convert_inode(
    const shared_cache::DomainCredentials& credentials,
    const proto::Attributes& attributes,
    const proto::QueryResult& result) const {
  // Without capabilities.
  Caller caller{.uid = credentials.uid, .gids = {credentials.gid}};
  caller.gids.insert(caller.gids.end(), credentials.groups.begin(),
                     credentials.groups.begin() + credentials.group_count);
  std::string_view acl;
  for (const auto& attribute : result.extended_attributes()) {
    if (attribute.name() == kAccessAclName) acl = attribute.value();
  }
  shared_cache::InodeValue value{.has_status = 1,
                                 .status = convert_to_stat(attributes)};
  for (const uint32_t access : {R_OK, X_OK}) {
    if (has_access(caller, attributes, acl, access)) value.access |= access;
  }
  static const bool has_labels = can_kernel_label_files();
  if (!attributes.has_extended_attributes() &&
      (S_ISREG(attributes.mode()) || S_ISDIR(attributes.mode()))) {
    value.absent_attributes = has_labels ? shared_cache::AbsentAttributes::kAcls
                                         : shared_cache::AbsentAttributes::kAll;
  }
  return value;
}

// A page fault uses the kernel's size, and chmod(2) its owner. An open updates
// the size, so a record that precedes it can stay.
bool MountView::needs_kernel_status(const proto::Attributes& attributes) const {
  const fuse_ino_t node = attributes.inode_id();
  if (!file_system_.kernel_inodes.has_node(node)) return false;
  const KernelInodes::Permissions permissions =
      file_system_.kernel_inodes.get_permissions(node);
  return (S_ISREG(attributes.mode()) && file_system_.is_open(InodeId{node})) ||
         permissions.uid != attributes.uid() ||
         permissions.gid != attributes.gid();
}

std::optional<std::string> MountView::convert_listing(
    uint64_t inode_id, const proto::QueryResult& result) const {
  // The kernel gets ".." last, so its offsets have another meaning.
  if (is_snapshot_inode(InodeId{inode_id})) return std::nullopt;
  std::string listing;
  append_entry(listing, ".", inode_id, S_IFDIR, kSelfCookie);
  append_entry(listing, "..", result.parent_id(), S_IFDIR, kParentCookie);
  for (const proto::DirectoryEntry& entry : result.entries()) {
    // The kernel would get another offset.
    if (ShortOffsets::is_short(entry.cookie())) return std::nullopt;
    append_entry(listing, entry.name(), entry.inode_id(), entry.mode(),
                 entry.cookie());
  }
  return listing;
}

}  // namespace arenafs::fuse
