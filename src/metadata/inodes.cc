#include "metadata/inodes.h"

#include <sys/stat.h>

#include "base/units.h"
#include "metadata/file_flags.h"
#include "protocol/file_mode.h"
#include "protocol/permission_key.h"

namespace arenafs::metadata {

Result<Time> parse_time(const proto::Timestamp& timestamp) {
  if (timestamp.nanoseconds() >= kNanosecondsPerSecond) {
    return make_error(ErrorCode::kInvalidArgument,
                      "nanoseconds={} is out of range",
                      timestamp.nanoseconds());
  }
  return Time{timestamp.seconds(), timestamp.nanoseconds()};
}

void store_time(Time time, proto::Timestamp& timestamp) {
  timestamp.set_seconds(time.seconds);
  timestamp.set_nanoseconds(time.nanoseconds);
}

Result<const InodeRow*> find_inode(const State& state, InodeId inode_id) {
  const InodeRow* inode = state.inodes.find_row(inode_id);
  if (inode == nullptr || inode->is_reclaiming) {
    return make_error(ErrorCode::kStaleInode, "inode_id={} does not exist",
                      inode_id);
  }
  return inode;
}

Result<const InodeRow*> read_inode(Context& context, InodeId inode_id) {
  context.effects.read_keys.push_back({inode_id});
  return find_inode(context.state, inode_id);
}

Result<const InodeRow*> read_regular_file(Context& context, InodeId inode_id) {
  ASSIGN_OR_RETURN(const InodeRow* inode, read_inode(context, inode_id));
  if (!S_ISREG(inode->mode)) {
    return make_error(S_ISDIR(inode->mode) ? ErrorCode::kIsDirectory
                                           : ErrorCode::kInvalidArgument,
                      "inode_id={} is not a regular file", inode_id);
  }
  return inode;
}

void set_file_size(Context& context, InodeId inode_id, InodeRow& inode,
                   uint64_t size) {
  if (size > inode.size) {
    context.effects.inode_changes.push_back({inode_id, size});
  }
  inode.size = size;
}

InodeRow& edit_inode(Context& context, InodeId inode_id) {
  context.effects.changed_keys.push_back({inode_id});
  return context.state.inodes.edit_row(inode_id);
}

InodeRow& touch_inode(Context& context, InodeId inode_id) {
  InodeRow& inode = edit_inode(context, inode_id);
  inode.change_time = context.time;
  return inode;
}

InodeRow& touch_permissions(Context& context, InodeId inode_id) {
  InodeRow& inode = touch_inode(context, inode_id);
  if (S_ISDIR(inode.mode)) {
    context.effects.changed_keys.push_back({inode_id, kPermissionKeyName});
  }
  return inode;
}

InodeId insert_inode(Context& context, InodeRow inode) {
  Globals& globals = context.state.globals;
  const InodeId inode_id{to_integer(globals.last_inode_id) + 1};
  globals.last_inode_id = inode_id;
  inode.access_time = context.time;
  inode.modification_time = context.time;
  inode.change_time = context.time;
  inode.data_version = context.log_index;
  if (S_ISDIR(inode.mode)) inode.size = kBlockSize;
  CHECK(context.state.inodes.append_row(inode_id, inode));
  return inode_id;
}

void store_attributes(InodeId inode_id, const InodeRow& inode,
                      proto::Attributes& attributes) {
  attributes.set_inode_id(to_integer(inode_id));
  attributes.set_mode(inode.mode);
  attributes.set_uid(inode.uid);
  attributes.set_gid(inode.gid);
  attributes.set_link_count(inode.link_count);
  attributes.set_size(inode.size);
  attributes.set_mapped_bytes(inode.mapped_bytes);
  if (S_ISDIR(inode.mode)) {
    attributes.set_acl_version(inode.device_number);
  } else if (S_ISREG(inode.mode)) {
    attributes.set_write_version(get_write_version(inode));
  } else {
    attributes.set_device_number(inode.device_number);
  }
  store_time(inode.access_time, *attributes.mutable_access_time());
  store_time(inode.modification_time, *attributes.mutable_modification_time());
  store_time(inode.change_time, *attributes.mutable_change_time());
  attributes.set_data_version(inode.data_version);
  attributes.set_has_extended_attributes(inode.has_extended_attributes);
}

proto::MutationResult make_inode_result(const State& state, InodeId inode_id) {
  proto::MutationResult result;
  store_attributes(inode_id, state.inodes.get_row(inode_id),
                   *result.mutable_attributes());
  return result;
}

Result<void> check_owner(const InodeRow& inode, const proto::Owner& expected) {
  if (inode.uid == expected.uid() && inode.gid == expected.gid()) return {};
  return make_error(ErrorCode::kFailedPrecondition,
                    "the owner has changed to uid={} gid={}", inode.uid,
                    inode.gid);
}

Result<void> check_access(Context& context,
                          const proto::ExpectedAccess& expected) {
  for (const proto::ExpectedAccess::Inode& item : expected.inodes()) {
    const Result<const InodeRow*> found =
        read_inode(context, InodeId{item.inode_id()});
    const InodeRow* inode = found.has_error() ? nullptr : found.get_value();
    if (inode == nullptr || inode->uid != item.uid() ||
        inode->gid != item.gid() ||
        (inode->mode & kWriteAccessBits) != item.mode() ||
        (S_ISDIR(inode->mode) && inode->device_number != item.acl_version())) {
      return make_error(ErrorCode::kFailedPrecondition,
                        "the permissions of inode_id={} have changed",
                        item.inode_id());
    }
  }
  return {};
}

}  // namespace arenafs::metadata
