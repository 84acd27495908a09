#include "metadata/tests/fixture.h"

namespace arenafs::metadata {
namespace {

constexpr ErrorCode kChanged = ErrorCode::kFailedPrecondition;

class ExpectedAccessTest : public StateTest {
 public:
  // Expects the mode 0755 of each directory.
  static std::string format_access(std::initializer_list<uint64_t> inode_ids) {
    std::string text;
    for (const uint64_t inode_id : inode_ids) {
      text += fmt::format("inodes {{inode_id: {} mode: 0311}} ", inode_id);
    }
    return "expected_access {" + text + "}";
  }

  const uint64_t show = create_directory(kRoot, "show");
  const uint64_t other = create_directory(kRoot, "other");
  const uint64_t shot = create_directory(show, "shot");
  const uint64_t frame = create_inode(show, "frame");
};

TEST_F(ExpectedAccessTest, EachMutationRequiresTheCheckedPermissions) {
  const std::string access = format_access({show});
  for (const std::string& mutation : {
           fmt::format("create {{parent_id: {} name: 'a' mode: 0100644", show),
           fmt::format("link {{parent_id: {} name: 'b' inode_id: {}", show,
                       frame),
           fmt::format("remove {{parent_id: {} name: 'a'", show),
           fmt::format("rename {{source_parent_id: {0} source_name: 'b' "
                       "target_parent_id: {0} target_name: 'c'",
                       show),
           fmt::format("set_attributes {{inode_id: {} access_time {{}}", show),
           fmt::format("set_extended_attribute {{inode_id: {} name: 'user.a' "
                       "value: ''",
                       show),
       }) {
    const std::string text = fmt::format("{} {}}}", mutation, access);
    SCOPED_TRACE(text);
    for (const char* change : {"mode: 0555", "uid: 1", "gid: 1"}) {
      get_result("set_attributes {inode_id: $ $}", show, change);
      EXPECT_EQ(run_mutation(text), kChanged);
      // Read permission is irrelevant.
      get_result("set_attributes {inode_id: $ mode: 0711 uid: 0 gid: 0}", show);
    }
    EXPECT_EQ(run_mutation(text), kSuccess);
  }
}

TEST_F(ExpectedAccessTest, DirectoryWithNewParentMustBeListed) {
  const std::string parents = format_access({show, other});
  EXPECT_EQ(rename_entry(show, "shot", other, "shot", parents), kChanged);
  EXPECT_EQ(rename_entry(show, "frame", other, "frame", parents), kSuccess);
  EXPECT_EQ(
      rename_entry(other, "frame", show, "shot", parents + " exchange: true"),
      kChanged);
  EXPECT_EQ(rename_entry(show, "shot", show, "take", parents), kSuccess);
  EXPECT_EQ(rename_entry(show, "take", other, "shot",
                         format_access({show, other, shot})),
            kSuccess);
}

}  // namespace
}  // namespace arenafs::metadata
