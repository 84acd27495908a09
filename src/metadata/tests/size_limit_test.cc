#include "metadata/size_limit.h"

#include "metadata/tests/fixture.h"

namespace arenafs::metadata {
namespace {

class SizeLimitTest : public StateTest {
 public:
  ErrorCode run_limited(uint64_t limit, const std::string& operation) {
    ++last_sequence;
    return run_command(
        "state_size_limit: $ mutation {generation: $ sequence: $ "
        "first_pending_sequence: $ " +
            operation + "}",
        limit, sender, last_sequence, last_sequence);
  }
  uint64_t get_size() { return compute_state_size(get_state()); }
};

TEST_F(SizeLimitTest, FullStateRefusesGrowthAndAllowsRemoval) {
  const uint64_t inode_id = create_inode(kRoot, "large");
  const std::string set_attribute = fmt::format(
      "set_extended_attribute {{inode_id: {} name: 'user.a' ", inode_id);
  const uint64_t limit = get_size() + 30'000;
  ASSERT_EQ(run_limited(limit, set_attribute + "value: '" +
                                   std::string(60'000, 'x') + "'}"),
            kSuccess);

  const std::string create = "create {parent_id: 1 name: 'new' mode: 0100644}";
  EXPECT_EQ(run_limited(limit, create), ErrorCode::kNoSpace);
  EXPECT_EQ(run_limited(limit, set_attribute + "value: 'x'}"),
            ErrorCode::kNoSpace);
  EXPECT_EQ(run_limited(limit, "remove {parent_id: 1 name: 'large'}"),
            kSuccess);
  ASSERT_EQ(reclaim_inode(inode_id), kSuccess);
  EXPECT_EQ(run_limited(limit, create), kSuccess);

  // A retry returns its first result.
  --last_sequence;
  EXPECT_EQ(run_limited(1, create), kSuccess);
}

TEST_F(SizeLimitTest, LoadedSnapshotHasTheSameSize) {
  const uint64_t inode_id = create_inode(kRoot, std::string(200, 'n'));
  for (const std::string value : {"a long first value", "short"}) {
    get_result("set_extended_attribute {inode_id: $ name: 'user.a' value: '$'}",
               inode_id, value);
  }
  ASSERT_EQ(rename_entry(kRoot, std::string(200, 'n'), kRoot, "n"), kSuccess);
  fence_member(second_member);
  SnapshotReader reader(machine);
  const Result<StateMachine> loaded = load_chunks(read_chunks(reader));
  EXPECT_EQ(compute_state_size(*loaded.get_value().get_state()), get_size());
}

}  // namespace
}  // namespace arenafs::metadata
