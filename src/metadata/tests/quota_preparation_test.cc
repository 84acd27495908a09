#include "metadata/quota_preparation.h"

#include "metadata/row_budget.h"
#include "metadata/tests/fixture.h"

namespace arenafs::metadata {
namespace {

// The fixture's final check compares the prepared counts with a recount.
class QuotaPreparationTest : public SeededStateTest {
 public:
  // Files with many names exhaust a step, so a cursor stops between the others.
  QuotaPreparationTest() {
    for (uint64_t index = 0; index < kFileCount; ++index) {
      const uint64_t parent_id = draw_directory();
      const uint64_t inode_id = create_inode(parent_id, std::to_string(index));
      files.push_back(
          {inode_id, get_result("acquire_write_lease {inode_id: $}", inode_id)
                         .lease_epoch()});
      names.emplace_back(parent_id, std::to_string(index));
      if (index % 10 != 5) continue;
      auto link = parse_message<proto::Mutation>(
          "link {inode_id: $ parent_id: $}", inode_id, directory_ids[0]);
      for (uint64_t count = 0; count < kStepRowCount / 2; ++count) {
        link.mutable_link()->set_name(fmt::format("{}.{}", index, count));
        CHECK(apply_mutation(link) == kSuccess);
      }
    }
    for (int count = 0; count < 100; ++count) change_tree();
  }

  uint64_t draw_directory() {
    return directory_ids[draw_integer(directory_ids.size())];
  }

  // Some of these fail, which does not matter.
  void change_tree() {
    const LeasedFile file = files[draw_integer(files.size())];
    const auto [parent_id, name] = names[draw_integer(names.size())];
    const uint64_t target_id = draw_directory();
    const std::string new_name = fmt::format("n{}", get_index());
    switch (draw_integer(6)) {
      case 0:
        remove_name(parent_id, name);
        return;
      case 1:
        write_extent(file, draw_integer(kMiB), 100,
                     next_address += 2 * kBlockSize);
        return;
      case 2: {
        const uint64_t source_id = draw_integer(2) == 0 ? kRoot : quota_id;
        const std::string moved = draw_integer(8) == 0 ? "large" : "small";
        rename_entry(source_id, moved, kRoot + quota_id - source_id, moved);
        return;
      }
      case 3:
        rename_entry(parent_id, name, target_id, new_name);
        break;
      default:
        link_inode(file.inode_id, target_id, new_name);
    }
    names.emplace_back(target_id, new_name);
  }

  static constexpr uint64_t kFileCount = 30;
  const uint64_t quota_id = create_directory(kRoot, "quota");
  const std::vector<uint64_t> directory_ids{create_directory(quota_id, "large"),
                                            create_directory(quota_id, "small"),
                                            quota_id, kRoot};
  std::vector<LeasedFile> files;
  std::vector<std::pair<uint64_t, std::string>> names;
  uint64_t next_address = acquire_grant().arena_address();
};

TEST_P(QuotaPreparationTest, CountsFollowConcurrentChanges) {
  for (int round = 0; round < 8; ++round) {
    do {
      ASSERT_EQ(run_command("prepare_quota: $", quota_id), kSuccess);
      for (int count = 0; count < 20; ++count) change_tree();
    } while (needs_quota_preparation(get_state(), InodeId{quota_id}));
    ASSERT_TRUE(get_state().quota_preparations.contains(InodeId{quota_id}));
    ASSERT_EQ(
        run_command("set_quota {inode_id: $ byte_limit: $}", quota_id, kGiB),
        kSuccess);
    ASSERT_TRUE(get_state().indexes == build_indexes(get_state()));
    run_command("set_quota {inode_id: $ byte_limit: $}", quota_id, kMaxUint64);
  }
  // An abandoned preparation leaves nothing.
  run_command("prepare_quota: $", quota_id);
  for (int count = 0; count < 100; ++count) change_tree();
  EXPECT_THAT(get_state().quota_preparations, IsEmpty());
}

INSTANTIATE_TEST_SUITE_P(Seeds, QuotaPreparationTest, testing::Range(0, 2));

}  // namespace
}  // namespace arenafs::metadata
