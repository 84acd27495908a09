#include <absl/strings/escaping.h>
#include <linux/limits.h>
#include <sys/stat.h>

#include <optional>
#include <string>
#include <string_view>

#include "metadata/directories.h"
#include "metadata/extended_attributes.h"
#include "metadata/inodes.h"
#include "metadata/operations/operations.h"
#include "protocol/limits.h"

namespace arenafs::metadata {
namespace {

Error make_attribute_error(ErrorCode code, const AttributeKey& key,
                           std::string_view problem) {
  return make_error(code, "extended attribute \"{}\" of inode_id={} {}",
                    absl::CHexEscape(key.name), key.inode_id, problem);
}

Result<void> check_lengths(const proto::SetExtendedAttribute& request) {
  if (request.name().size() > kMaxNameLength) {
    return make_error(ErrorCode::kNameTooLong, "name length={} exceeds {}",
                      request.name().size(), kMaxNameLength);
  }
  if (request.value().size() > kMaxExtendedAttributeSize) {
    return make_error(ErrorCode::kValueTooLarge, "value length={} exceeds {}",
                      request.value().size(), kMaxExtendedAttributeSize);
  }
  return {};
}

Result<void> check_namespace(const AttributeKey& key, const InodeRow& inode) {
  for (const std::string_view prefix : {"user.", "trusted.", "security."}) {
    if (!key.name.starts_with(prefix)) continue;
    if (key.name == prefix || key.name.find('\0') != std::string::npos) {
      return make_attribute_error(ErrorCode::kInvalidArgument, key,
                                  "has an invalid name");
    }
    if (prefix == "user." && !S_ISREG(inode.mode) && !S_ISDIR(inode.mode)) {
      return make_attribute_error(ErrorCode::kNotPermitted, key,
                                  "requires a regular file or a directory");
    }
    return {};
  }
  return make_attribute_error(ErrorCode::kNotSupported, key,
                              "is in an unsupported namespace");
}

// The names must also fit in the largest buffer of listxattr(2).
Result<void> check_capacity(const State& state, const AttributeKey& key,
                            const std::string& value) {
  uint64_t total_size = key.name.size() + value.size();
  uint64_t list_size = key.name.size() + 1;
  for (const auto& [other_key, other_value] :
       get_extended_attributes(state, key.inode_id)) {
    if (other_key == key) continue;
    total_size += other_key.name.size() + other_value.size();
    list_size += other_key.name.size() + 1;
  }
  if (total_size > kMaxExtendedAttributeTotalSize ||
      list_size > XATTR_LIST_MAX) {
    return make_attribute_error(ErrorCode::kNoSpace, key,
                                "exceeds the limit for one inode");
  }
  return {};
}

Result<void> set_plain_attribute(Context& context,
                                 const proto::SetExtendedAttribute& request,
                                 const AttributeKey& key,
                                 const InodeRow& inode) {
  State& state = context.state;
  RETURN_IF_ERROR(check_namespace(key, inode));
  const bool exists = state.extended_attributes.find_row(key) != nullptr;
  if (exists && request.must_create()) {
    return make_attribute_error(ErrorCode::kAlreadyExists, key, "exists");
  }
  if (!exists && (request.must_replace() || !request.has_value())) {
    return make_attribute_error(ErrorCode::kNoAttribute, key, "does not exist");
  }
  std::optional<std::string> value;
  if (request.has_value()) {
    RETURN_IF_ERROR(check_capacity(state, key, request.value()));
    value = request.value();
  }
  store_extended_attribute(state, touch_permissions(context, key.inode_id), key,
                           std::move(value));
  return {};
}

// As on Linux, the flags are ignored and removing an absent ACL succeeds.
Result<void> set_acl(Context& context,
                     const proto::SetExtendedAttribute& request,
                     const AttributeKey& key, uint16_t mode) {
  if (S_ISLNK(mode)) {
    return make_attribute_error(ErrorCode::kNotSupported, key,
                                "is not supported on a symbolic link");
  }
  const bool is_access_acl = key.name == kAccessAclName;
  std::optional<std::string> value;
  if (!Acl::is_empty_value(request.value())) {
    if (!is_access_acl && !S_ISDIR(mode)) {
      return make_attribute_error(ErrorCode::kAccessDenied, key,
                                  "requires a directory");
    }
    ASSIGN_OR_RETURN(const Acl acl, Acl::parse_value(request.value()));
    if (is_access_acl) {
      mode = (mode & ~ACCESSPERMS) | acl.get_permission_bits();
      if (request.clear_set_group_id()) mode &= ~S_ISGID;
    }
    if (!is_access_acl || !acl.is_equivalent_to_mode()) {
      RETURN_IF_ERROR(check_capacity(context.state, key, request.value()));
      value = request.value();
    }
  }
  const std::string* stored = context.state.extended_attributes.find_row(key);
  const bool is_changed =
      stored == nullptr ? value.has_value() : value != *stored;
  InodeRow& inode = touch_permissions(context, key.inode_id);
  inode.mode = mode;
  store_extended_attribute(context.state, inode, key, std::move(value));
  if (is_changed && S_ISDIR(mode)) record_acl_change(context, key.inode_id);
  return {};
}

}  // namespace

MutationOutcome apply_set_extended_attribute(
    Context& context, const proto::SetExtendedAttribute& request) {
  RETURN_IF_ERROR(check_lengths(request));
  const AttributeKey key{InodeId{request.inode_id()}, request.name()};
  ASSIGN_OR_RETURN(const InodeRow* inode, read_inode(context, key.inode_id));
  if (request.has_expected_owner()) {
    RETURN_IF_ERROR(check_owner(*inode, request.expected_owner()));
  }
  RETURN_IF_ERROR(check_access(context, request.expected_access()));
  if (key.name == kAccessAclName || key.name == kDefaultAclName) {
    RETURN_IF_ERROR(set_acl(context, request, key, inode->mode));
  } else {
    RETURN_IF_ERROR(set_plain_attribute(context, request, key, *inode));
  }
  return make_inode_result(context.state, key.inode_id);
}

}  // namespace arenafs::metadata
