#include "metadata/directory_depth.h"

#include "metadata/directories.h"
#include "metadata/path_cache.h"
#include "metadata/tests/fixture.h"

namespace arenafs::metadata {
namespace {

class DirectoryDepthTest : public StateTest {
 public:
  // Returns the directories of a new chain, from the top.
  std::vector<uint64_t> create_chain(const std::string& name, uint64_t length) {
    std::vector<uint64_t> ids{create_directory(kRoot, name)};
    while (ids.size() < length)
      ids.push_back(create_directory(ids.back(), "dir"));
    return ids;
  }

  static constexpr ErrorCode kTooDeep = ErrorCode::kNameTooLong;
  const std::vector<uint64_t> upper =
      create_chain("upper", kMaxDirectoryDepth / 2);
  const std::vector<uint64_t> lower =
      create_chain("lower", kMaxDirectoryDepth / 2 + 1);
};

TEST_F(DirectoryDepthTest, LimitAppliesToTheDeepestMovedDirectory) {
  EXPECT_EQ(rename_entry(kRoot, "lower", upper.back(), "lower"), kTooDeep);
  EXPECT_THAT(effects.changed_keys, IsEmpty());
  create_inode(upper.back(), "file");
  EXPECT_EQ(
      rename_entry(upper.back(), "file", kRoot, "lower", "exchange: true"),
      kTooDeep);
  ASSERT_EQ(remove_name(lower.end()[-2], "dir", /*is_directory=*/true),
            kSuccess);
  ASSERT_EQ(rename_entry(kRoot, "lower", upper.back(), "lower"), kSuccess);
  EXPECT_EQ(try_create(lower.end()[-2], "dir", S_IFDIR), kTooDeep);
  EXPECT_EQ(try_create(lower.end()[-2], "file"), kSuccess);
  EXPECT_EQ(try_create(lower.end()[-3], "sibling", S_IFDIR), kSuccess);
}

TEST_F(DirectoryDepthTest, DeeperTreeOfEarlierRulesStaysUsable) {
  rules_version = 7;
  ASSERT_EQ(rename_entry(kRoot, "lower", upper.back(), "lower"), kSuccess);
  const uint64_t deepest_id = create_directory(lower.back(), "dir");
  rules_version = kRulesVersion;
  SnapshotReader reader(machine);
  machine = std::move(load_chunks(read_chunks(reader)).get_value());

  EXPECT_EQ(try_create(deepest_id, "file"), kSuccess);
  EXPECT_EQ(try_create(deepest_id, "dir", S_IFDIR), kTooDeep);
  const uint64_t sibling_id = create_directory(upper.end()[-2], "sibling");
  EXPECT_EQ(rename_entry(upper.back(), "lower", sibling_id, "lower"), kSuccess);
  EXPECT_EQ(rename_entry(sibling_id, "lower", upper.end()[-2], "lower"),
            kSuccess);
  EXPECT_EQ(rename_entry(upper.end()[-2], "lower", sibling_id, "lower"),
            kTooDeep);
  EXPECT_EQ(remove_name(deepest_id, "file"), kSuccess);
  EXPECT_EQ(remove_name(lower.back(), "dir", /*is_directory=*/true), kSuccess);
}

TEST_F(DirectoryDepthTest, CachedPathsEqualTheTruncatedOnes) {
  PathCache paths(get_state());
  for (const uint64_t id : {upper[5], upper[1500], upper[1023], upper[1022],
                            upper[1024], upper.back(), upper[0], kRoot}) {
    EXPECT_EQ(paths.find_truncated_path(InodeId{id}),
              truncate_path(*machine.find_path(InodeId{id})));
  }
  EXPECT_EQ(paths.find_truncated_path(InodeId{kUnknownId}), std::nullopt);
}

}  // namespace
}  // namespace arenafs::metadata
