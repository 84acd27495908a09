#include "fuse/borrowed_credentials.h"

#include <gtest/gtest.h>
#include <sys/stat.h>
#include <unistd.h>

namespace arenafs::fuse {
namespace {

constexpr uint32_t kOwnerId = 1;
constexpr uint32_t kCallerId = 2;
constexpr uint32_t kGroupId = 50;

// The caller's supplementary groups are unknown.
bool is_write_implied(const PermissionStates& checked_states, uint32_t mode,
                      uint32_t gid = kGroupId) {
  proto::Attributes inode;
  inode.set_mode(mode);
  inode.set_uid(kOwnerId);
  inode.set_gid(gid);
  const auto can_write = [](const Caller& caller,
                            const proto::Attributes& attributes) {
    return has_access(caller, attributes, /*acl=*/"", W_OK);
  };
  return is_permission_implied({kCallerId, {kCallerId}}, checked_states, inode,
                               /*has_acl=*/false, can_write);
}

TEST(BorrowedCredentialsTest, ChangeThatDeniesNobodyKeepsTheKernelsCheck) {
  EXPECT_TRUE(is_write_implied({{0770, kOwnerId, kGroupId}}, 0775));
}

TEST(BorrowedCredentialsTest, ChangeThatCanDenyTheCallerVoidsIt) {
  EXPECT_FALSE(is_write_implied({{0770, kOwnerId, kGroupId}}, 0750));
  EXPECT_FALSE(is_write_implied({{0777, kOwnerId, kGroupId}}, 0775));
  EXPECT_FALSE(
      is_write_implied({{0770, kOwnerId, kGroupId}}, 0770, kGroupId + 1));
}

TEST(BorrowedCredentialsTest, UnknownStateImpliesOnlyWhatEveryoneMay) {
  EXPECT_FALSE(is_write_implied(PermissionStates(1), 0775));
  EXPECT_TRUE(is_write_implied(PermissionStates(1), 0777));
}

TEST(BorrowedCredentialsTest, ThreadOfAnotherUserCountsAsBorrowing) {
  EXPECT_FALSE(
      read_caller(gettid(), geteuid(), getegid()).has_borrowed_credentials);
  EXPECT_TRUE(
      read_caller(gettid(), geteuid() + 1, getegid()).has_borrowed_credentials);
}

}  // namespace
}  // namespace arenafs::fuse
