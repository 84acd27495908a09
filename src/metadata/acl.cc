#include "metadata/acl.h"

#include <linux/posix_acl.h>

#include <bit>
#include <cstring>

namespace arenafs::metadata {
namespace {

static_assert(std::endian::native == std::endian::little);

constexpr posix_acl_xattr_header kHeader{POSIX_ACL_XATTR_VERSION};
constexpr size_t kEntrySize = sizeof(posix_acl_xattr_entry);
constexpr uint16_t kAllPermissions = ACL_READ | ACL_WRITE | ACL_EXECUTE;
constexpr uint16_t kRequiredTags = ACL_USER_OBJ | ACL_GROUP_OBJ | ACL_OTHER;
constexpr uint16_t kNamedTags = ACL_USER | ACL_GROUP;

std::string_view get_header_bytes() {
  return {reinterpret_cast<const char*>(&kHeader), sizeof(kHeader)};
}

// Each tag is one bit, and the required order is that of their values.
bool are_entries_valid(const std::vector<posix_acl_xattr_entry>& entries) {
  uint16_t seen_tags = 0;
  uint16_t previous_tag = 0;
  for (const posix_acl_xattr_entry& entry : entries) {
    const uint16_t tag = entry.e_tag;
    const bool is_repeatable = (tag & kNamedTags) != 0;
    if (!std::has_single_bit(tag) || tag > ACL_OTHER || tag < previous_tag ||
        (tag == previous_tag && !is_repeatable) ||
        entry.e_perm > kAllPermissions) {
      return false;
    }
    seen_tags |= tag;
    previous_tag = tag;
  }
  return (seen_tags & kRequiredTags) == kRequiredTags &&
         ((seen_tags & kNamedTags) == 0 || (seen_tags & ACL_MASK) != 0);
}

}  // namespace

Result<Acl> Acl::parse_value(std::string_view value) {
  if (!value.starts_with(get_header_bytes()) || is_empty_value(value) ||
      (value.size() - sizeof(kHeader)) % kEntrySize != 0) {
    return make_error(ErrorCode::kInvalidArgument,
                      "ACL of length={} has an invalid header or length",
                      value.size());
  }
  value.remove_prefix(sizeof(kHeader));
  Acl acl;
  acl.entries_.resize(value.size() / kEntrySize);
  std::memcpy(acl.entries_.data(), value.data(), value.size());
  if (!are_entries_valid(acl.entries_)) {
    return make_error(ErrorCode::kInvalidArgument,
                      "ACL has a missing, misordered or invalid entry");
  }
  return acl;
}

bool Acl::is_empty_value(std::string_view value) {
  return value.empty() || value == get_header_bytes();
}

std::string Acl::serialize_value() const {
  return std::string(get_header_bytes())
      .append(reinterpret_cast<const char*>(entries_.data()),
              entries_.size() * kEntrySize);
}

// In a valid ACL, the entry of the group class is the last but one.
uint16_t Acl::get_permission_bits() const {
  return entries_.front().e_perm << 6 | entries_.rbegin()[1].e_perm << 3 |
         entries_.back().e_perm;
}

void Acl::set_permission_bits(uint16_t mode) {
  entries_.front().e_perm = mode >> 6 & kAllPermissions;
  entries_.rbegin()[1].e_perm = mode >> 3 & kAllPermissions;
  entries_.back().e_perm = mode & kAllPermissions;
}

}  // namespace arenafs::metadata
