// Requests for extended attributes, which include POSIX ACLs.
#include <sys/xattr.h>

#include "fuse/attachment_server.h"
#include "fuse/cached_replies.h"
#include "fuse/fenced_handles.h"
#include "fuse/operations/operations.h"
#include "fuse/owner_check.h"
#include "fuse/removed_acl.h"
#include "fuse/transport/request_filter.h"
#include "fuse/truncation_check.h"
#include "protocol/quota.h"

namespace arenafs::fuse {
namespace {

constexpr std::string_view kTrustedPrefix = "trusted.";

// The kernel checks permissions for these namespaces only.
Result<void> check_name(std::string_view name) {
  if (name == kAccessAclName || name == kDefaultAclName) return {};
  const std::string_view prefix = name.substr(0, name.find('.') + 1);
  if (prefix != "user." && prefix != "security." && prefix != kTrustedPrefix) {
    return make_error(ErrorCode::kNotSupported, "unknown attribute namespace");
  }
  if (name == prefix) {
    return make_error(ErrorCode::kInvalidArgument, "empty attribute name");
  }
  return {};
}

// A `capacity` of zero requests only the size.
Task<void> reply_value(Request request, const std::string& value,
                       size_t capacity) {
  if (capacity == 0) {
    co_await request.reply(fuse_reply_xattr, value.size());
  } else if (value.size() > capacity) {
    co_await request.reply(fuse_reply_err, ERANGE);
  } else {
    co_await request.reply(fuse_reply_buf, value.data(), value.size());
  }
}

Task<Result<void>> get_attribute(Request request, fuse_ino_t inode,
                                 std::string name, size_t capacity) {
  if (name == kUsageAttributeName) {
    CO_ASSIGN_OR_RETURN(
        const proto::DirectoryUsage usage,
        co_await request.get_client().get_directory_usage(get_inode_id(inode)));
    const std::string serialized = usage.SerializeAsString();
    co_await reply_value(request, serialized, capacity);
    co_return {};
  }
  FileSystem& file_system = request.get_file_system();
  if (AttachmentServer::is_request_name(name) &&
      file_system.attachments != nullptr) {
    CO_ASSIGN_OR_RETURN(const std::string value,
                        co_await file_system.attachments->serve_request(
                            request, get_inode_id(inode), name));
    co_await reply_value(request, value, capacity);
    co_return {};
  }
  CO_RETURN_IF_ERROR(check_name(name));
  if (name == kCapabilityName) {
    CO_RETURN_IF_ERROR(co_await prepare_truncation(request, inode));
  }
  Result<std::string> result = std::string();
  bool is_substitute = false;
  if (name == kAccessAclName) {
    AccessAcl acl = co_await read_access_acl(request, inode);
    result = std::move(acl.value);
    is_substitute = acl.is_substitute;
  } else {
    result = co_await read_extended_attribute(file_system.client,
                                              get_inode_id(inode), name);
  }
  if (name == kAccessAclName || name == kDefaultAclName) {
    // The kernel would keep the ACL for ever, and return it without a request
    // for a descriptor or a path such as "..". An invalidation prevents that.
    const bool may_cache = !is_substitute &&
                           file_system.attribute_cache.is_cached(inode) &&
                           !file_system.is_open(get_inode_id(inode));
    if (!may_cache) file_system.pages.invalidate_attributes(inode);
    file_system.kernel_inodes.exchange_acl_flag(inode, may_cache);
    // A permission check of a removed working directory must not fail.
    if (result.has_error(ErrorCode::kStaleInode) &&
        S_ISDIR(file_system.kernel_inodes.get_permissions(inode).mode)) {
      co_return make_error(ErrorCode::kNoAttribute, "the inode was reclaimed");
    }
  }
  CO_ASSIGN_OR_RETURN(const std::string value, std::move(result));
  co_await reply_value(request, value, capacity);
  co_return {};
}

void dispatch_get_attribute(fuse_req_t raw_request, fuse_ino_t inode,
                            const char* name, size_t capacity) {
  const Request request(raw_request);
  if (std::string_view(name) == kAccessAclName &&
      try_reply_absent_acl(request, inode)) {
    return;
  }
  request.start_handler(get_attribute(request, inode, name, capacity));
}

Task<Result<void>> list_attributes(Request request, fuse_ino_t inode,
                                   size_t capacity) {
  CO_ASSIGN_OR_RETURN(const std::vector<proto::ExtendedAttribute> attributes,
                      co_await request.get_client().get_extended_attributes(
                          get_inode_id(inode)));
  std::optional<Caller> caller;
  std::string names;
  for (const proto::ExtendedAttribute& attribute : attributes) {
    if (attribute.name().starts_with(kTrustedPrefix)) {
      if (!caller) caller = co_await request.read_caller();
      if (!caller->has_capability(CAP_SYS_ADMIN)) continue;
    }
    names.append(attribute.name()).push_back('\0');
  }
  co_await reply_value(request, names, capacity);
  co_return {};
}

// As with chmod, a new access ACL clears set-group-ID unless the caller is in
// the inode's group.
Task<Result<bool>> must_clear_set_group_id(Request request, InodeId inode_id,
                                           int flags) {
  if ((flags & kKeepSetGroupIdFlag) != 0) co_return false;
  CO_ASSIGN_OR_RETURN(const proto::Attributes attributes,
                      co_await request.get_client().get_attributes(inode_id));
  if ((attributes.mode() & S_ISGID) == 0) co_return false;
  const Caller caller = co_await request.read_caller();
  co_return !caller.may_set_group_id(attributes);
}

Task<Result<void>> update_attribute(Request request, fuse_ino_t inode,
                                    std::string name,
                                    std::optional<std::string> value,
                                    int flags) {
  CO_RETURN_IF_ERROR(check_name(name));
  proto::SetExtendedAttribute update;
  if (value && name == kAccessAclName) {
    CO_ASSIGN_OR_RETURN(
        const bool must_clear,
        co_await must_clear_set_group_id(request, get_inode_id(inode), flags));
    update.set_clear_set_group_id(must_clear);
  }
  update.set_inode_id(to_integer(get_inode_id(inode)));
  update.set_name(std::move(name));
  if (value) update.set_value(std::move(*value));
  update.set_must_create((flags & XATTR_CREATE) != 0);
  update.set_must_replace((flags & XATTR_REPLACE) != 0);
  CO_RETURN_IF_ERROR(
      co_await reject_fenced_descriptor(request, get_inode_id(inode)));
  co_return co_await request.reply_status(
      apply_owner_update(request, inode, std::move(update)));
}

Task<Result<void>> remove_attribute(Request request, fuse_ino_t inode,
                                    std::string name) {
  return update_attribute(request, inode, std::move(name), std::nullopt,
                          /*flags=*/0);
}

// `value` is not null-terminated, so dispatch() cannot copy it.
void dispatch_set_attribute(fuse_req_t raw_request, fuse_ino_t inode,
                            const char* name, const char* value, size_t size,
                            int flags) {
  const Request request(raw_request);
  request.start_handler(
      update_attribute(request, inode, name, std::string(value, size), flags));
}

}  // namespace

Task<Result<std::string>> read_extended_attribute(Client& client,
                                                  InodeId inode_id,
                                                  std::string_view name) {
  CO_ASSIGN_OR_RETURN(const std::vector<proto::ExtendedAttribute> attributes,
                      co_await client.get_extended_attributes(inode_id));
  for (const proto::ExtendedAttribute& attribute : attributes) {
    if (attribute.name() == name) co_return attribute.value();
  }
  co_return make_error(ErrorCode::kNoAttribute, "no attribute");
}

void add_extended_attribute_operations(fuse_lowlevel_ops& operations) {
  operations.getxattr = dispatch_get_attribute;
  operations.listxattr = dispatch<list_attributes>;
  operations.setxattr = dispatch_set_attribute;
  operations.removexattr = dispatch<remove_attribute>;
}

}  // namespace arenafs::fuse
