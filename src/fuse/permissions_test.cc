#include "fuse/permissions.h"

#include <gtest/gtest.h>
#include <linux/posix_acl.h>
#include <linux/posix_acl_xattr.h>
#include <unistd.h>

#include "base/buffer.h"

namespace arenafs::fuse {
namespace {

constexpr uint32_t kOwnerUid = 10;
constexpr uint32_t kOwnerGid = 20;

bool may_write(const Caller& caller, uint32_t mode,
               const std::vector<posix_acl_xattr_entry>& entries = {}) {
  proto::Attributes attributes;
  attributes.set_uid(kOwnerUid);
  attributes.set_gid(kOwnerGid);
  attributes.set_mode(mode);
  std::string acl;
  if (!entries.empty()) {
    acl.resize(sizeof(posix_acl_xattr_header));
    acl += to_string_view(std::as_bytes(std::span(entries)));
  }
  return has_access(caller, attributes, acl, W_OK);
}

TEST(PermissionsTest, OnlyTheFirstMatchingClassCounts) {
  EXPECT_TRUE(may_write({11, {}, 1 << CAP_DAC_OVERRIDE}, 0));
  EXPECT_FALSE(may_write({0, {}, 1 << CAP_DAC_READ_SEARCH}, 0));
  EXPECT_TRUE(may_write({kOwnerUid, {}}, 0200));
  EXPECT_FALSE(may_write({kOwnerUid, {kOwnerGid}}, 0466));
  EXPECT_TRUE(may_write({11, {5, kOwnerGid}}, 0020));
  EXPECT_FALSE(may_write({11, {kOwnerGid}}, 0646));
  EXPECT_TRUE(may_write({11, {5}}, 0002));
  EXPECT_FALSE(may_write({11, {5}}, 0664));
}

TEST(PermissionsTest, NamespaceCapabilityNeedsBothIdsMapped) {
  Caller caller{.uid = 11,
                .namespace_capabilities = 1 << CAP_DAC_OVERRIDE,
                .mapped_uids = {{kOwnerUid, 1}},
                .mapped_gids = {{kOwnerGid - 5, 5}}};
  EXPECT_FALSE(may_write(caller, 0));
  caller.mapped_gids.push_back({kOwnerGid, 1});
  EXPECT_TRUE(may_write(caller, 0));
}

TEST(PermissionsTest, AclEntriesApplyUnderTheMask) {
  const std::vector<posix_acl_xattr_entry> entries{
      {ACL_USER_OBJ, 6, 0},  {ACL_USER, 6, 11},  {ACL_USER, 4, 12},
      {ACL_GROUP_OBJ, 4, 0}, {ACL_GROUP, 6, 21}, {ACL_MASK, 6, 0},
      {ACL_OTHER, 6, 0}};
  EXPECT_TRUE(may_write({11, {}}, 0666, entries));
  EXPECT_FALSE(may_write({11, {}}, 0646, entries));
  EXPECT_FALSE(may_write({12, {21}}, 0666, entries));
  EXPECT_FALSE(may_write({13, {kOwnerGid}}, 0666, entries));
  EXPECT_TRUE(may_write({13, {kOwnerGid, 21}}, 0666, entries));
  EXPECT_TRUE(may_write({13, {}}, 0666, entries));
}

TEST(PermissionsTest, AclWithAnEmptyMaskIsIgnored) {
  const std::vector<posix_acl_xattr_entry> entries{
      {ACL_USER_OBJ, 6, 0}, {ACL_USER, 6, 11}, {ACL_GROUP_OBJ, 6, 0},
      {ACL_GROUP, 6, 21},   {ACL_MASK, 0, 0},  {ACL_OTHER, 6, 0}};
  EXPECT_TRUE(may_write({11, {}}, 0606, entries));
  EXPECT_TRUE(may_write({12, {21}}, 0606, entries));
  EXPECT_FALSE(may_write({11, {kOwnerGid}}, 0606, entries));
}

TEST(PermissionsTest, SearchPermissionAloneChangesNoWriter) {
  EXPECT_TRUE(has_same_writers(0770, 0775, /*acl_version=*/0));
  EXPECT_FALSE(has_same_writers(0770, 0775, /*acl_version=*/1));
  EXPECT_FALSE(has_same_writers(0770, 0760, /*acl_version=*/0));
  EXPECT_FALSE(has_same_writers(0750, 0770, /*acl_version=*/0));
  EXPECT_FALSE(has_same_writers(0770, 01770, /*acl_version=*/0));
}

}  // namespace
}  // namespace arenafs::fuse
