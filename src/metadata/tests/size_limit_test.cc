#include "metadata/size_limit.h"

#include "metadata/tests/directory_snapshot_fixture.h"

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

// A log of a released version must meet the limit at the same command.
TEST_F(SizeLimitTest, EarlierRulesKeepTheirRowSizes) {
  for (int index = 0; index < 10; ++index)
    create_directory(kRoot, std::to_string(index));
  const uint64_t former_size = get_size() - 11 * 24 * 3 / 2;
  rules_version = 5;
  const std::string create = "create {parent_id: 1 name: 'new' mode: 0100644}";
  EXPECT_EQ(run_limited(former_size + 1, create), kSuccess);
  EXPECT_EQ(run_limited(former_size, create), ErrorCode::kNoSpace);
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

// Files with attributes and slices, below snapshots of nested directories.
class SnapshotSizeLimitTest : public DirectorySnapshotTest {
 public:
  static constexpr int kFileCount = 40;
  static constexpr int kRootCount = 8;
  static constexpr uint64_t kSliceCount = 20;
  using Change = std::function<ErrorCode(int)>;

  SnapshotSizeLimitTest() {
    std::array<uint64_t, kRootCount> root_ids{};
    for (uint64_t& root_id : root_ids)
      root_id = directory_id = create_directory(directory_id, "d");
    for (int index = 0; index < kFileCount; ++index) {
      file_ids.push_back(create_inode(directory_id, std::to_string(index)));
      get_result(
          "set_extended_attribute {inode_id: $ name: 'user.a' value: '$'}",
          file_ids.back(), std::string(10'000, 'x'));
      std::vector<proto::Slice> slices(kSliceCount);
      const uint64_t address = allocate_extent(1);
      for (uint64_t position = 0; position < kSliceCount; ++position)
        slices[position] = make_slice(2 * position, 1, address);
      CHECK(commit_slices(acquire_lease(file_ids.back()), 2 * kSliceCount,
                          slices) == kSuccess);
    }
    for (const uint64_t root_id : root_ids)
      snapshot_ids.push_back(create_snapshot(root_id, "daily"));
  }

  uint64_t get_size() { return compute_state_size(get_state()); }

  // Returns the index of the first file whose change is refused.
  int change_files_until_refusal(const Change& change) {
    // The retry record and the event of a refusal.
    constexpr uint64_t kSlackSize = 2000;
    state_size_limit = get_size() * 9 / 8;
    int refused_index = kFileCount;
    for (int index = 0; index < kFileCount; ++index) {
      const ErrorCode code = change(index);
      if (code == ErrorCode::kNoSpace) {
        refused_index = std::min(refused_index, index);
      } else {
        EXPECT_EQ(code, kSuccess);
      }
      EXPECT_LE(get_size(), state_size_limit * 9 / 8 + kSlackSize);
    }
    return refused_index;
  }

  void expect_refusal_until_snapshots_are_deleted(const Change& change) {
    const int refused_index = change_files_until_refusal(change);
    ASSERT_GT(refused_index, 0);
    ASSERT_LT(refused_index, kFileCount);
    for (const uint64_t snapshot_id : snapshot_ids)
      delete_snapshot(snapshot_id);
    prune_snapshots();
    EXPECT_EQ(change(refused_index), kSuccess);
  }

  ErrorCode change_mode(uint64_t inode_id) {
    return run_mutation("set_attributes {inode_id: $ mode: 0600}", inode_id);
  }

  uint64_t directory_id = kRoot;
  std::vector<uint64_t> file_ids;
  std::vector<uint64_t> snapshot_ids;
};

TEST_F(SnapshotSizeLimitTest, LimitsAttributeChanges) {
  expect_refusal_until_snapshots_are_deleted(
      [&](int index) { return change_mode(file_ids[index]); });
}

TEST_F(SnapshotSizeLimitTest, LimitsAttributeRemovals) {
  expect_refusal_until_snapshots_are_deleted([&](int index) {
    return run_mutation("set_extended_attribute {inode_id: $ name: 'user.a'}",
                        file_ids[index]);
  });
}

TEST_F(SnapshotSizeLimitTest, LimitsRemovals) {
  expect_refusal_until_snapshots_are_deleted([&](int index) {
    return remove_name(directory_id, std::to_string(index));
  });
}

TEST_F(SnapshotSizeLimitTest, LimitsRenames) {
  expect_refusal_until_snapshots_are_deleted([&](int index) {
    const std::string name = std::to_string(index);
    return rename_entry(directory_id, name, kRoot, name);
  });
}

TEST_F(SnapshotSizeLimitTest, LimitsMovesIntoOtherRoots) {
  for (const uint64_t inode_id : file_ids) change_mode(inode_id);
  uint64_t target_id = kRoot;
  for (int depth = 0; depth < 2 * kRootCount; ++depth) {
    target_id = create_directory(target_id, "other");
    snapshot_ids.push_back(create_snapshot(target_id, "daily"));
  }
  target_id = create_directory(target_id, "later");
  expect_refusal_until_snapshots_are_deleted([&](int index) {
    const std::string name = std::to_string(index);
    return rename_entry(directory_id, name, target_id, name);
  });
}

TEST_F(SnapshotSizeLimitTest, LimitsTheSlicesOfTruncations) {
  for (const uint64_t inode_id : file_ids) change_mode(inode_id);
  expect_refusal_until_snapshots_are_deleted([&](int index) {
    return run_mutation("set_attributes {inode_id: $ size: 1}",
                        file_ids[index]);
  });
}

TEST_F(SnapshotSizeLimitTest, LimitsTheSlicesOfReclaims) {
  for (int index = 0; index < kFileCount; ++index)
    remove_name(directory_id, std::to_string(index));
  expect_refusal_until_snapshots_are_deleted(
      [&](int index) { return reclaim_inode(file_ids[index]); });
}

TEST_F(SnapshotSizeLimitTest, LimitsTheSlicesOfPurges) {
  ASSERT_EQ(
      run_command("trash {set_policy {directory_id: 1 keep_seconds: 99}}"),
      kSuccess);
  std::vector<uint64_t> trash_ids(kFileCount);
  for (int index = 0; index < kFileCount; ++index) {
    remove_name(directory_id, std::to_string(index));
    trash_ids[index] = get_index();
    reclaim_inode(file_ids[index]);
  }
  expect_refusal_until_snapshots_are_deleted([&](int index) {
    EXPECT_EQ(run_command("trash {purge {ids: $}}", trash_ids[index]),
              kSuccess);
    return reclaim_inode(file_ids[index]);
  });
  EXPECT_TRUE(get_state().trash_entries.get_rows().empty());
}

TEST_F(SnapshotSizeLimitTest, LimitsCommitsAndTheReportsOfTheirLoss) {
  expect_refusal_until_snapshots_are_deleted([&](int index) {
    const ErrorCode code = write_extent(acquire_lease(file_ids[index]), 0, 100,
                                        allocate_extent(100));
    if (code != kSuccess) {
      get_result("report_data_loss {inode_id: $ write_version: $}",
                 file_ids[index], get_index());
    }
    return code;
  });
}

TEST_F(SnapshotSizeLimitTest, AllowsChangesThatNeedNoCopy) {
  const uint64_t later_id = create_inode(directory_id, "later");
  ASSERT_EQ(change_mode(file_ids[0]), kSuccess);
  ASSERT_EQ(remove_name(directory_id, "1"), kSuccess);
  state_size_limit = 1;
  EXPECT_EQ(change_mode(file_ids[0]), kSuccess);
  EXPECT_EQ(change_mode(later_id), kSuccess);
  EXPECT_EQ(remove_name(directory_id, "later"), kSuccess);
  EXPECT_EQ(run_command("reclaim {inode_ids: [$, $]}", file_ids[1], later_id),
            ErrorCode::kNoSpace);
  EXPECT_EQ(get_state().inodes.find_row(InodeId{later_id}), nullptr);
}

TEST_F(SnapshotSizeLimitTest, EarlierRulesRefuseNoCopy) {
  rules_version = 5;
  state_size_limit = 1;
  EXPECT_EQ(change_mode(file_ids[0]), kSuccess);
}

}  // namespace
}  // namespace arenafs::metadata
