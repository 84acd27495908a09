#include "metadata/quota_links.h"
#include "metadata/quotas.h"
#include "metadata/tests/fixture.h"

namespace arenafs::metadata {
namespace {

constexpr ErrorCode kExceeded = ErrorCode::kQuotaExceeded;

class QuotaTest : public StateTest {
 public:
  ErrorCode set_quota(uint64_t inode_id, const std::string& limits) {
    return run_command("set_quota {inode_id: $ $}", inode_id, limits);
  }

  // Returns a leased file with `length` bytes, whatever the quotas.
  LeasedFile write_file(uint64_t parent_id, const std::string& name,
                        uint64_t length) {
    const uint64_t inode_id = create_inode(parent_id, name);
    const LeasedFile file{
        inode_id, get_result("acquire_write_lease {inode_id: $}", inode_id)
                      .lease_epoch()};
    CHECK(write_extent(file, 0, length, next_address += kMiB) == kSuccess);
    return file;
  }

  uint64_t get_bytes(uint64_t inode_id) const {
    return get_directory_usage(inode_id).used_bytes();
  }

  const uint64_t show = create_directory(kRoot, "show");
  const uint64_t shot = create_directory(show, "shot");
  const uint64_t other = create_directory(kRoot, "other");
  uint64_t next_address = acquire_grant().arena_address();
};

TEST_F(QuotaTest, RenameOverTheRowBudgetIsRefusedWithoutAChange) {
  constexpr int kQuotaCount = 100;
  uint64_t innermost_id = other;
  for (int count = 0; count < kQuotaCount; ++count) {
    innermost_id = create_directory(innermost_id, "nested");
    ASSERT_EQ(set_quota(innermost_id, "byte_limit: 1"), kSuccess);
  }
  for (uint64_t index = 0; index < kMaxRenameRowCount / kQuotaCount / 4;
       ++index) {
    const std::string name = std::to_string(index);
    ASSERT_EQ(link_inode(create_inode(shot, name), shot, name + ".link"),
              kSuccess);
  }
  EXPECT_EQ(rename_entry(show, "shot", innermost_id, "shot"),
            ErrorCode::kCrossDevice);
  EXPECT_THAT(effects.changed_keys, IsEmpty());
  const uint64_t outermost_id = look_up_name(other, "nested");
  EXPECT_EQ(rename_entry(show, "shot", outermost_id, "shot"), kSuccess);
  rules_version = 6;
  EXPECT_EQ(rename_entry(outermost_id, "shot", show, "shot"), kSuccess);
  EXPECT_EQ(rename_entry(show, "shot", innermost_id, "shot"), kSuccess);
}

TEST_F(QuotaTest, RenameOfASmallDirectoryVisitsNoLinksElsewhere) {
  constexpr int kLinkCount = 100;
  ASSERT_EQ(set_quota(other, "byte_limit: 1"), kSuccess);
  create_inode(shot, "frame");
  const uint64_t linked_id = create_inode(show, "linked");
  for (int index = 0; index < kLinkCount; ++index)
    ASSERT_EQ(link_inode(linked_id, show, std::to_string(index)), kSuccess);
  const Transfer transfer{.inode_id = InodeId{shot},
                          .totals = {.directory_count = 1},
                          .old_parent_id = InodeId{show},
                          .new_parent_id = InodeId{other}};
  RowBudget budget(kLinkCount / 2);
  plan_link_changes(get_state(), {transfer}, budget);
  EXPECT_FALSE(budget.is_exhausted());
}

TEST_F(QuotaTest, CommitIsAcceptedAndReportsTheTightestLimit) {
  ASSERT_EQ(set_quota(show, "byte_limit: 1000"), kSuccess);
  ASSERT_EQ(set_quota(shot, "byte_limit: 900"), kSuccess);
  write_file(shot, "a", 100);
  EXPECT_EQ(response.mutation_result().quota_remaining_bytes(), 800);
  write_file(show, "b", 500);
  const LeasedFile file = write_file(shot, "c", 100);
  EXPECT_EQ(response.mutation_result().quota_remaining_bytes(), 300);
  // Totals are not attributes, so no ancestor's key is recalled.
  EXPECT_THAT(effects.changed_keys, ElementsAre(make_key(file.inode_id)));

  write_file(shot, "d", 5000);
  EXPECT_TRUE(response.mutation_result().has_quota_remaining_bytes());
  EXPECT_EQ(response.mutation_result().quota_remaining_bytes(), 0);
  EXPECT_EQ(get_bytes(show), 5700);
  write_file(other, "e", 1);
  EXPECT_FALSE(response.mutation_result().has_quota_remaining_bytes());
}

TEST_F(QuotaTest, OverQuotaRefusesOnlyGrowth) {
  const LeasedFile file = write_file(shot, "a", 100);
  write_file(shot, "b", 100);
  write_file(other, "small", 10);
  write_file(other, "large", 101);
  ASSERT_EQ(set_quota(show, "byte_limit: 0 inode_limit: 0"), kSuccess);
  EXPECT_EQ(try_create(shot, "new"), kExceeded);
  EXPECT_EQ(rename_entry(other, "small", shot, "small"), kExceeded);
  EXPECT_EQ(rename_entry(other, "large", shot, "b"), kExceeded);
  EXPECT_EQ(rename_entry(kRoot, "other", show, "other"), kExceeded);

  EXPECT_EQ(rename_entry(other, "small", shot, "b"), kSuccess);
  EXPECT_EQ(rename_entry(shot, "a", show, "a"), kSuccess);
  get_result("set_attributes {inode_id: $ size: 40}", file.inode_id);
  EXPECT_EQ(get_bytes(show), 50);
  EXPECT_EQ(remove_name(shot, "b"), kSuccess);
  EXPECT_EQ(rename_entry(show, "a", other, "a"), kSuccess);
  EXPECT_EQ(get_bytes(show), 0);
}

TEST_F(QuotaTest, HardLinkedFileIsChargedOnce) {
  const LeasedFile file = write_file(other, "a", 100);
  ASSERT_EQ(link_inode(file.inode_id, shot, "a"), kSuccess);
  ASSERT_EQ(set_quota(show, "byte_limit: 10"), kSuccess);
  EXPECT_EQ(get_bytes(show), 0);
  EXPECT_EQ(get_bytes(kRoot), 100);
  ASSERT_EQ(remove_name(other, "a"), kSuccess);
  EXPECT_EQ(get_bytes(show), 100);
  EXPECT_EQ(get_bytes(other), 0);
}

TEST_F(QuotaTest, NameEntersOnlyIfItsFileFits) {
  const uint64_t inode_id = write_file(other, "a", 100).inode_id;
  ASSERT_EQ(set_quota(show, "byte_limit: 99"), kSuccess);
  EXPECT_EQ(link_inode(inode_id, shot, "a"), kExceeded);
  ASSERT_EQ(link_inode(inode_id, other, "b"), kSuccess);
  EXPECT_EQ(rename_entry(other, "b", shot, "a"), kExceeded);
  rules_version = 1;
  ASSERT_EQ(link_inode(inode_id, shot, "a"), kSuccess);
  rules_version = kRulesVersion;
  EXPECT_EQ(rename_entry(shot, "a", show, "a"), kSuccess);
}

TEST_F(QuotaTest, HardLinkTakesRoomOnceInEachQuota) {
  const LeasedFile file = write_file(other, "a", 100);
  const uint64_t second_id = write_file(other, "b", 100).inode_id;
  ASSERT_EQ(set_quota(show, "byte_limit: 150"), kSuccess);
  ASSERT_EQ(link_inode(file.inode_id, shot, "a"), kSuccess);
  EXPECT_EQ(link_inode(file.inode_id, show, "a"), kSuccess);
  EXPECT_EQ(link_inode(second_id, shot, "b"), kExceeded);
  ASSERT_EQ(write_extent(file, 100, 20, next_address += kMiB), kSuccess);
  EXPECT_EQ(response.mutation_result().quota_remaining_bytes(), 30);
  const InodeId inode_id{file.inode_id};
  EXPECT_EQ(find_remaining_bytes(get_state(), inode_id, 1), std::nullopt);
  EXPECT_EQ(remove_name(other, "a"), kSuccess);
  EXPECT_EQ(find_remaining_bytes(get_state(), inode_id, rules_version), 30);
}

TEST_F(QuotaTest, DirectoryBringsItsHardLinksIntoAQuota) {
  const uint64_t inode_id = write_file(kRoot, "a", 100).inode_id;
  ASSERT_EQ(link_inode(inode_id, other, "a"), kSuccess);
  ASSERT_EQ(set_quota(show, "byte_limit: 99"), kSuccess);
  EXPECT_EQ(rename_entry(kRoot, "other", shot, "other"), kExceeded);
  ASSERT_EQ(set_quota(show, "byte_limit: 100"), kSuccess);
  ASSERT_EQ(link_inode(inode_id, show, "a"), kSuccess);
  EXPECT_EQ(rename_entry(kRoot, "other", shot, "other"), kSuccess);
}

TEST_F(QuotaTest, UnlinkedFileTakesRoomUntilItsReclaim) {
  ASSERT_EQ(set_quota(show, "byte_limit: 1000"), kSuccess);
  ASSERT_EQ(set_quota(shot, "byte_limit: 900"), kSuccess);
  const LeasedFile file = write_file(shot, "a", 100);
  ASSERT_EQ(remove_name(shot, "a"), kSuccess);
  ASSERT_EQ(write_extent(file, 100, 200, next_address += kMiB), kSuccess);
  EXPECT_EQ(response.mutation_result().quota_remaining_bytes(), 600);
  EXPECT_EQ(get_bytes(show), 0);
  ASSERT_EQ(remove_name(show, "shot", /*is_directory=*/true), kSuccess);
  const InodeId inode_id{write_file(show, "b", 50).inode_id};
  EXPECT_EQ(find_remaining_bytes(get_state(), inode_id, rules_version), 650);
  ASSERT_EQ(reclaim_inode(file.inode_id), kSuccess);
  EXPECT_EQ(find_remaining_bytes(get_state(), inode_id, rules_version), 950);
}

TEST_F(QuotaTest, ReplacedHardLinkIsCreditedOnlyIfItsChargeLeaves) {
  const uint64_t replaced_id = write_file(shot, "a", 100).inode_id;
  write_file(other, "b", 50);
  ASSERT_EQ(set_quota(show, "byte_limit: 120"), kSuccess);
  ASSERT_EQ(link_inode(replaced_id, show, "link"), kSuccess);
  EXPECT_EQ(rename_entry(other, "b", shot, "a"), kExceeded);
  ASSERT_EQ(rename_entry(show, "link", other, "link"), kSuccess);
  rules_version = 0;
  EXPECT_EQ(rename_entry(other, "b", shot, "a"), kExceeded);
  rules_version = 1;
  EXPECT_EQ(rename_entry(other, "b", shot, "a"), kSuccess);
  EXPECT_EQ(get_bytes(show), 50);
}

TEST_F(QuotaTest, UnnamedFileIsChargedWhenItIsLinked) {
  ASSERT_EQ(set_quota(show, "byte_limit: 99"), kSuccess);
  const proto::MutationResult created = get_result(
      "create {parent_id: $ mode: 0100644 is_unnamed: true "
      "acquire_write_lease: true}",
      shot);
  const LeasedFile file{created.attributes().inode_id(), created.lease_epoch()};
  ASSERT_EQ(write_extent(file, 0, 100, next_address), kSuccess);
  EXPECT_EQ(get_bytes(kRoot), 0);
  const std::string link =
      "link {inode_id: $ parent_id: $ name: 'a' is_unnamed: true}";
  EXPECT_EQ(run_mutation(link, file.inode_id, shot), kExceeded);
  EXPECT_EQ(run_mutation(link, file.inode_id, other), kSuccess);
  EXPECT_EQ(get_bytes(other), 100);
}

TEST_F(QuotaTest, QuotaNeedsADirectoryAndEndsWithIt) {
  EXPECT_EQ(set_quota(create_inode(kRoot, "f"), "inode_limit: 1"),
            ErrorCode::kNotDirectory);
  EXPECT_EQ(set_quota(kUnknownId, "inode_limit: 1"), ErrorCode::kStaleInode);
  ASSERT_EQ(set_quota(shot, "inode_limit: 1"), kSuccess);
  ASSERT_EQ(remove_name(show, "shot", /*is_directory=*/true), kSuccess);
  EXPECT_EQ(set_quota(shot, "inode_limit: 1"), ErrorCode::kNotFound);
  EXPECT_THAT(list_quotas(get_state(), InodeId{}).directories(), IsEmpty());
}

TEST_F(QuotaTest, PagesListEveryQuotaOnce) {
  constexpr int kQuotaCount = 2500;
  for (int index = 0; index < kQuotaCount; ++index) {
    set_quota(create_directory(shot, fmt::format("{:0200}", index)),
              "inode_limit: 1");
  }
  int listed_count = 0;
  int page_count = 0;
  for (InodeId after_id{};; ++page_count) {
    const proto::QuotaList page = list_quotas(get_state(), after_id);
    if (page.directories().empty()) break;
    listed_count += page.directories_size();
    after_id = InodeId{page.directories().rbegin()->inode_id()};
  }
  EXPECT_EQ(listed_count, kQuotaCount);
  EXPECT_GT(page_count, 1);
}

}  // namespace
}  // namespace arenafs::metadata
