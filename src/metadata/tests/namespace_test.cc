#include <set>

#include "metadata/directories.h"
#include "metadata/tests/fixture.h"

namespace arenafs::metadata {
namespace {

using enum ErrorCode;
using NamespaceTest = StateTest;

TEST_F(NamespaceTest, CreateSetsAttributesTimesAndKeys) {
  const proto::Attributes file = get_result(
                                     "create {parent_id: 1 name: 'f' mode: "
                                     "0104666 umask: 022 uid: 5 gid: 6}")
                                     .attributes();
  EXPECT_EQ(file.mode(), 0104644);
  EXPECT_EQ(file.uid(), 5);
  EXPECT_EQ(file.gid(), 6);
  EXPECT_EQ(file.link_count(), 1);
  EXPECT_EQ(file.change_time().seconds(), get_index());
  EXPECT_EQ(get_attributes(kRoot).modification_time().seconds(), get_index());
  EXPECT_THAT(effects.changed_keys,
              UnorderedElementsAre(make_key(kRoot), make_key(kRoot, "f"),
                                   make_key(file.inode_id())));

  EXPECT_EQ(try_create(kRoot, "f"), kAlreadyExists);
  EXPECT_THAT(effects.changed_keys, IsEmpty());
  EXPECT_THAT(effects.read_keys,
              UnorderedElementsAre(make_key(kRoot), make_key(kRoot, "f")));
}

TEST_F(NamespaceTest, CreateValidatesNameModeAndParent) {
  for (const std::string& name :
       std::vector<std::string>{"", ".", "..", "a/b", {'a', '\0'}}) {
    EXPECT_EQ(try_create(kRoot, name), kInvalidArgument);
  }
  EXPECT_EQ(try_create(kRoot, std::string(256, 'n')), kNameTooLong);
  EXPECT_EQ(try_create(kRoot, "f", 0644), kInvalidArgument);
  EXPECT_EQ(try_create(kRoot, "f", 01100644), kInvalidArgument);
  EXPECT_EQ(try_create(kUnknownId, "f"), kStaleInode);
  const std::string binary_name(255, '\xff');
  const uint64_t file = create_inode(kRoot, binary_name);
  EXPECT_EQ(look_up_name(kRoot, binary_name), file);
  EXPECT_EQ(try_create(file, "f"), kNotDirectory);
}

TEST_F(NamespaceTest, CreatesSymlinksAndDevices) {
  const std::string create =
      "create {parent_id: 1 name: 'l' mode: 0120000 umask: 077 symlink_target: "
      "'$'}";
  EXPECT_EQ(run_mutation(create, ""), kNotFound);
  EXPECT_EQ(run_mutation(create, std::string(4096, 't')), kNameTooLong);
  const proto::QueryResult link =
      get_inode(get_result(create, "../x").attributes().inode_id());
  EXPECT_EQ(link.symlink_target(), "../x");
  EXPECT_EQ(link.attributes().size(), 4);
  EXPECT_EQ(link.attributes().mode(), 0120777);
  EXPECT_EQ(
      get_result(
          "create {parent_id: 1 name: 'c' mode: 020600 device_number: 259}")
          .attributes()
          .device_number(),
      259);
}

TEST_F(NamespaceTest, SetGroupIdDirectoryPassesOnItsGroup) {
  const uint64_t parent =
      get_result("create {parent_id: 1 name: 'd' mode: 042775 gid: 7}")
          .attributes()
          .inode_id();
  const proto::Attributes file = get_attributes(create_inode(parent, "f"));
  EXPECT_EQ(file.gid(), 7);
  EXPECT_EQ(file.mode(), 0100644);
  EXPECT_EQ(get_attributes(create_directory(parent, "d")).mode(), 042755);
}

TEST_F(NamespaceTest, LinksAreCountedUntilTheLastRemoval) {
  const uint64_t file = create_inode(kRoot, "a");
  ASSERT_EQ(link_inode(file, kRoot, "b"), kSuccess);
  EXPECT_EQ(get_attributes(file).link_count(), 2);
  EXPECT_EQ(link_inode(file, kRoot, "b"), kAlreadyExists);
  EXPECT_EQ(link_inode(kRoot, kRoot, "c"), kNotPermitted);

  ASSERT_EQ(remove_name(kRoot, "a"), kSuccess);
  EXPECT_THAT(effects.unlinked_inodes, IsEmpty());
  EXPECT_EQ(machine.find_path(InodeId{file}), "/b");
  ASSERT_EQ(remove_name(kRoot, "b"), kSuccess);
  ASSERT_EQ(effects.unlinked_inodes.size(), 1);
  EXPECT_FALSE(effects.unlinked_inodes[0].is_replaced);
  EXPECT_EQ(get_attributes(file).link_count(), 0);
  EXPECT_EQ(link_inode(file, kRoot, "c"), kNotFound);
  EXPECT_THAT(machine.list_unlinked_inodes({}, 10), ElementsAre(InodeId{file}));

  ASSERT_EQ(reclaim_inode(file), kSuccess);
  EXPECT_EQ(get_code(run_query("get_inode {inode_id: $}", file).result),
            kStaleInode);
  EXPECT_GT(create_inode(kRoot, "a"), file);
}

TEST_F(NamespaceTest, LinkCountIsLimited) {
  const uint64_t file = create_inode(kRoot, "0");
  for (uint32_t index = 1; index < kMaxLinkCount; ++index) {
    ASSERT_EQ(link_inode(file, kRoot, std::to_string(index)), kSuccess);
  }
  EXPECT_EQ(link_inode(file, kRoot, "excess"), kTooManyLinks);
}

TEST_F(NamespaceTest, RemoveChecksTypeAndEmptiness) {
  const uint64_t directory = create_directory(kRoot, "d");
  create_inode(directory, "f");
  EXPECT_EQ(get_attributes(kRoot).link_count(), 3);
  EXPECT_EQ(remove_name(kRoot, "x"), kNotFound);
  EXPECT_EQ(remove_name(kRoot, "d"), kIsDirectory);
  EXPECT_EQ(remove_name(directory, "f", true), kNotDirectory);
  EXPECT_EQ(remove_name(kRoot, "d", true), kNotEmpty);
  EXPECT_THAT(effects.read_keys, testing::Contains(make_key(directory)));
  ASSERT_EQ(remove_name(directory, "f"), kSuccess);
  ASSERT_EQ(remove_name(kRoot, "d", true), kSuccess);
  EXPECT_EQ(get_attributes(kRoot).link_count(), 2);

  const uint64_t file = create_inode(kRoot, "f");
  EXPECT_EQ(try_create(directory, "f"), kNotFound);
  EXPECT_EQ(link_inode(file, directory, "f"), kNotFound);
  EXPECT_EQ(rename_entry(kRoot, "f", directory, "f"), kNotFound);
}

TEST_F(NamespaceTest, StickyDirectoryProtectsTheFilesOfOtherUsers) {
  get_result("set_attributes {inode_id: 1 mode: 01777 uid: 9}");
  const std::string create =
      "create {parent_id: 1 name: '$' mode: 0100644 uid: $}";
  get_result(create, "five", 5);
  get_result(create, "six", 6);
  const std::string remove = "remove {parent_id: 1 name: '$' uid: $}";
  EXPECT_EQ(run_mutation(remove, "five", 6), kNotPermitted);
  EXPECT_EQ(rename_entry(kRoot, "five", kRoot, "x", "uid: 6"), kNotPermitted);
  EXPECT_EQ(rename_entry(kRoot, "six", kRoot, "five", "uid: 6"), kNotPermitted);
  EXPECT_EQ(run_mutation(remove, "five", 5), kSuccess);
  EXPECT_EQ(run_mutation(remove, "six", 9), kSuccess);
}

TEST_F(NamespaceTest, RenameReplacesItsTarget) {
  const uint64_t source = create_inode(kRoot, "tmp");
  const uint64_t target = create_inode(kRoot, "f");
  EXPECT_EQ(rename_entry(kRoot, "tmp", kRoot, "f", "no_replace: true"),
            kAlreadyExists);
  ASSERT_EQ(rename_entry(kRoot, "tmp", kRoot, "f"), kSuccess);
  EXPECT_EQ(look_up_name(kRoot, "f"), source);
  EXPECT_EQ(look_up_name(kRoot, "tmp"), 0);
  ASSERT_EQ(effects.unlinked_inodes.size(), 1);
  EXPECT_TRUE(effects.unlinked_inodes[0].is_replaced);
  EXPECT_THAT(effects.changed_keys,
              UnorderedElementsAre(make_key(kRoot), make_key(kRoot, "tmp"),
                                   make_key(kRoot, "f"), make_key(source),
                                   make_key(target)));
}

TEST_F(NamespaceTest, RenameBetweenLinksOfOneInodeChangesNothing) {
  const uint64_t file = create_inode(kRoot, "a");
  ASSERT_EQ(link_inode(file, kRoot, "b"), kSuccess);
  EXPECT_EQ(rename_entry(kRoot, "a", kRoot, "b"), kSuccess);
  EXPECT_THAT(effects.changed_keys, IsEmpty());
  EXPECT_EQ(look_up_name(kRoot, "a"), file);
  EXPECT_EQ(rename_entry(kRoot, "a", kRoot, "a", "no_replace: true"),
            kAlreadyExists);
}

TEST_F(NamespaceTest, RenameRejectsCyclesAndTypeMismatches) {
  const uint64_t outer = create_directory(kRoot, "outer");
  const uint64_t inner = create_directory(outer, "inner");
  create_inode(inner, "f");
  create_directory(kRoot, "empty");
  EXPECT_EQ(rename_entry(kRoot, "outer", inner, "x"), kInvalidArgument);
  EXPECT_EQ(rename_entry(inner, "f", kRoot, "outer"), kNotEmpty);
  EXPECT_EQ(rename_entry(inner, "f", kRoot, "outer", "exchange: true"),
            kInvalidArgument);
  EXPECT_EQ(rename_entry(inner, "f", kRoot, "empty"), kIsDirectory);
  EXPECT_EQ(rename_entry(kRoot, "empty", inner, "f"), kNotDirectory);
  EXPECT_EQ(rename_entry(kRoot, "empty", kRoot, "outer"), kNotEmpty);
  EXPECT_EQ(rename_entry(outer, "inner", kRoot, "empty"), kSuccess);
  EXPECT_EQ(get_attributes(outer).link_count(), 2);
  EXPECT_EQ(get_attributes(kRoot).link_count(), 4);
}

TEST_F(NamespaceTest, ExchangeSwapsADirectoryAndAFile) {
  const uint64_t parent = create_directory(kRoot, "p");
  const uint64_t directory = create_directory(kRoot, "d");
  const uint64_t file = create_inode(parent, "f");
  EXPECT_EQ(rename_entry(kRoot, "d", parent, "x", "exchange: true"), kNotFound);
  EXPECT_EQ(
      rename_entry(kRoot, "d", parent, "f", "exchange: true no_replace: true"),
      kInvalidArgument);
  ASSERT_EQ(rename_entry(kRoot, "d", parent, "f", "exchange: true"), kSuccess);
  EXPECT_EQ(machine.find_path(InodeId{directory}), "/p/f");
  EXPECT_EQ(machine.find_path(InodeId{file}), "/d");
  EXPECT_EQ(run_query("list_directory {inode_id: $}", directory)
                .result.get_value()
                .parent_id(),
            parent);
}

TEST_F(NamespaceTest, ListingReturnsEachStableEntryOnceDuringChanges) {
  constexpr int kStableCount = 3000;
  for (int index = 0; index < kStableCount; ++index) {
    create_inode(kRoot, fmt::format("stable{}", index));
  }
  std::multiset<std::string> names;
  proto::QueryResult page;
  uint64_t cookie = 0;
  while (!page.is_last_page()) {
    page = run_query("list_directory {inode_id: 1 after_cookie: $}", cookie)
               .result.get_value();
    for (const proto::DirectoryEntry& entry : page.entries()) {
      ASSERT_GT(entry.cookie(), std::max<uint64_t>(cookie, 2));
      ASSERT_LT(entry.cookie(), uint64_t{1} << 63);
      cookie = entry.cookie();
      if (!entry.name().starts_with("stable")) continue;
      names.insert(entry.name());
      ASSERT_EQ(remove_name(kRoot, entry.name()), kSuccess);
      create_inode(kRoot, "new" + entry.name());
    }
  }
  EXPECT_EQ(names.size(), kStableCount);
  EXPECT_EQ(std::set(names.begin(), names.end()).size(), kStableCount);
}

TEST_F(NamespaceTest, CollidingNamesTakeTheFreeCookiesOfTheirHash) {
  // Real 60-bit collisions are too costly to find, so the test inserts rows.
  const uint64_t first_cookie = compute_first_cookie(get_state(), "f");
  Table<EntryKey, EntryRow>& entries = get_state().entries;
  for (uint64_t index = 0; index < kCookiesPerHash; ++index) {
    entries.put_row({kRootInodeId, first_cookie + index},
                    {.name = CompactName("other")});
  }
  EXPECT_EQ(try_create(kRoot, "f"), kNoSpace);
  entries.erase_row({kRootInodeId, first_cookie + kCookiesPerHash - 1});
  const uint64_t file = create_inode(kRoot, "f");
  entries.erase_range({kRootInodeId, first_cookie},
                      {kRootInodeId, first_cookie + kCookiesPerHash - 2});
  EXPECT_EQ(look_up_name(kRoot, "f"), file);
  EXPECT_EQ(try_create(kRoot, "f"), kAlreadyExists);
}

TEST_F(NamespaceTest, RemovalIsStaleOnlyWhileTheExpectedDirectoryHasALink) {
  const uint64_t expected_id = create_directory(kRoot, "moved");
  const std::string option =
      fmt::format("expected_directory_id: {}", expected_id);
  const std::string remove =
      "remove {parent_id: 1 name: 'target' is_directory: true $}";
  create_directory(kRoot, "source");
  const uint64_t target_id = create_directory(kRoot, "target");
  EXPECT_EQ(run_mutation(remove, option), kStaleInode);
  EXPECT_EQ(rename_entry(kRoot, "source", kRoot, "target", option),
            kStaleInode);
  EXPECT_EQ(rename_entry(kRoot, "source", kRoot, "absent", option),
            kStaleInode);
  EXPECT_EQ(rename_entry(kRoot, "source", kRoot, "source", option),
            kStaleInode);

  create_inode(target_id, "file");
  EXPECT_EQ(run_mutation(remove, option), kNotEmpty);
  EXPECT_EQ(rename_entry(kRoot, "source", kRoot, "target", option), kNotEmpty);
  ASSERT_EQ(remove_name(target_id, "file"), kSuccess);

  ASSERT_EQ(remove_name(kRoot, "moved", /*is_directory=*/true), kSuccess);
  EXPECT_EQ(rename_entry(kRoot, "source", kRoot, "target", option), kSuccess);
  ASSERT_EQ(reclaim_inode(expected_id), kSuccess);
  EXPECT_EQ(run_mutation(remove, option), kSuccess);
  EXPECT_EQ(look_up_name(kRoot, "target"), 0);
}

TEST_F(NamespaceTest, LookupDependsOnlyOnTheEntryAndItsInode) {
  const std::string lookup = "lookup {parent_id: 1 name: 'f'}";
  EXPECT_THAT(run_query(lookup).read_keys, ElementsAre(make_key(kRoot, "f")));
  const uint64_t file = create_inode(kRoot, "f");
  EXPECT_THAT(run_query(lookup).read_keys,
              ElementsAre(make_key(kRoot, "f"), make_key(file)));
}

TEST_F(NamespaceTest, RenameIntoDeepTreeHasBoundedKeys) {
  uint64_t deepest_id = create_directory(kRoot, "deep");
  for (int depth = 0; depth < 3000; ++depth) {
    deepest_id = create_directory(deepest_id, "d");
  }
  create_directory(kRoot, "moved");
  EXPECT_EQ(rename_entry(kRoot, "deep", deepest_id, "d"),
            ErrorCode::kInvalidArgument);
  EXPECT_EQ(rename_entry(kRoot, "moved", deepest_id, "d"), kSuccess);
  EXPECT_LT(effects.read_keys.size(), 1100);
  EXPECT_THAT(effects.read_keys, ::testing::Contains(make_wildcard_key()));
}

}  // namespace
}  // namespace arenafs::metadata
