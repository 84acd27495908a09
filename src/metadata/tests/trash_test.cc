#include "metadata/directories.h"
#include "metadata/extent_map.h"
#include "metadata/space.h"
#include "metadata/tests/directory_snapshot_fixture.h"
#include "metadata/trash/listing.h"
#include "metadata/trash/purge_planner.h"
#include "metadata/trash/shared_space.h"

namespace arenafs::metadata {
namespace {

using enum ErrorCode;

constexpr uint64_t kFrameLength = kMiB;

// The file /shot/frame has one extent.
class TrashTest : public DirectorySnapshotTest {
 public:
  TrashTest() {
    set_policy(kRoot, 1000);
    write_file(frame_id, 0, kFrameLength);
  }

  void set_policy(uint64_t directory_id, uint64_t seconds) {
    CHECK(run_command("trash {set_policy {directory_id: $ keep_seconds: $}}",
                      directory_id, seconds) == kSuccess);
  }
  void reclaim_inodes() {
    while (!get_state().indexes.unlinked_inode_ids.empty())
      reclaim_inode(
          to_integer(*get_state().indexes.unlinked_inode_ids.begin()));
  }
  // Returns the entries below a directory, oldest first, with paths from there.
  std::vector<proto::TrashEntry> list_entries(uint64_t directory_id = kRoot,
                                              const std::string& path = "") {
    std::vector<proto::TrashEntry> entries;
    const auto add_directory = [&](const proto::Attributes& attributes,
                                   const std::string& directory_path) {
      std::ranges::copy(list_entries(attributes.inode_id(), directory_path),
                        std::back_inserter(entries));
    };
    proto::TrashRequest::List request;
    request.add_directory_ids(directory_id);
    for (proto::TrashResponse page; page.listed_count() == 0; ++page_count) {
      *request.mutable_cursor() = page.cursor();
      page = list_trash(get_state(), request);
      for (const auto& directory : page.subdirectories())
        add_directory(directory.attributes(), path + "/" + directory.name());
      for (proto::TrashEntry& entry : *page.mutable_entries()) {
        entry.set_path(
            entry.restored_inode_id() != 0 ? path : path + "/" + entry.name());
        entries.push_back(entry);
        if (S_ISDIR(entry.attributes().mode()))
          add_directory(entry.attributes(), entry.path());
      }
    }
    std::ranges::sort(entries, {}, &proto::TrashEntry::id);
    return entries;
  }
  std::vector<std::string> list_paths() {
    std::vector<std::string> paths;
    for (const proto::TrashEntry& entry : list_entries())
      paths.push_back(entry.path());
    return paths;
  }
  ErrorCode restore_entry(const proto::TrashEntry& entry, uint64_t parent_id,
                          const std::string& name, bool replaces_file = false) {
    return run_command(
        "trash {restore {id: $ inode_id: $ parent_id: $ name: '$' "
        "replaces_file: $}}",
        entry.id(), entry.attributes().inode_id(), parent_id, name,
        replaces_file);
  }
  void purge_entry(uint64_t id) {
    CHECK(run_command("trash {purge {ids: $}}", id) == kSuccess);
  }
  uint64_t get_allocated_bytes() { return get_state().globals.used_bytes; }

  size_t page_count = 0;
  uint64_t shot_id = create_directory(kRoot, "shot");
  uint64_t frame_id = create_inode(shot_id, "frame");
};

TEST_F(TrashTest, RetainedFileCountsAsFreeAndIsStale) {
  ASSERT_EQ(remove_name(shot_id, "frame"), kSuccess);
  reclaim_inodes();
  EXPECT_EQ(get_allocated_bytes(), get_footprint(kFrameLength));
  EXPECT_EQ(get_usage(get_state()).free_bytes(),
            get_usage(get_state()).capacity_bytes());
  EXPECT_EQ(link_inode(frame_id, shot_id, "again"), kStaleInode);
  purge_entry(list_entries().at(0).id());
  EXPECT_EQ(get_allocated_bytes(), 0);
  EXPECT_EQ(get_state().inodes.find_row(InodeId{frame_id}), nullptr);
}

TEST_F(TrashTest, ReleasableQuarantineCausesNoPurge) {
  ASSERT_EQ(remove_name(shot_id, "frame"), kSuccess);
  reclaim_inodes();
  while (run_mutation("acquire_grant {}") == kSuccess) continue;
  const proto::ClusterStatus status = machine.get_status();
  ASSERT_EQ(fence_member(first_member), kSuccess);
  for (const proto::Lun& lun : status.luns()) {
    ASSERT_EQ(run_command("move_lun {lun_id: $ server_name: 'new' "
                          "server_address: 'new:1' attested_incarnation: $}",
                          lun.lun_id(), lun.incarnation()),
              kSuccess);
    ASSERT_EQ(confirm_lun(lun.lun_id()), kSuccess);
  }
  EXPECT_EQ(PurgePlanner().select_entries(get_state(), {}).size(), 1);
  const PurgeConditions conditions{.releasable_luns = LunSet().set(),
                                   .avoided_luns = {LunSet().set(9)}};
  EXPECT_EQ(PurgePlanner().select_entries(get_state(), conditions).size(), 0);
}

TEST_F(TrashTest, ScanInSmallStepsCountsDataOfDeletedSnapshot) {
  write_file(frame_id, 8192, 100);
  const uint64_t snapshot_id = create_snapshot(shot_id, "a");
  ASSERT_EQ(remove_name(shot_id, "frame"), kSuccess);
  reclaim_inodes();
  SharedTrashScan scan;
  const auto scan_usage = [&] {
    while (!scan.advance_scan(get_state(), /*max_row_count=*/1)) continue;
    proto::Usage usage = get_usage(get_state());
    scan.correct_usage(usage);
    return std::pair(usage.trash_bytes(), usage.snapshot_bytes());
  };
  EXPECT_EQ(scan_usage(), std::pair(uint64_t{0}, get_allocated_bytes()));
  ASSERT_EQ(run_command("directory_snapshot {delete_id: $}", snapshot_id),
            kSuccess);
  EXPECT_EQ(scan_usage(), std::pair(get_allocated_bytes(), uint64_t{0}));
}

TEST_F(TrashTest, RestoreIsIdempotentBeforeAndAfterReclaim) {
  for (const bool is_reclaimed : {false, true}) {
    ASSERT_EQ(remove_name(shot_id, "frame"), kSuccess);
    if (is_reclaimed) reclaim_inodes();
    const proto::TrashEntry entry = list_entries().at(0);
    ASSERT_EQ(restore_entry(entry, shot_id, "frame"), kSuccess);
    EXPECT_EQ(effects.named_inode_id.has_value(), !is_reclaimed);
    EXPECT_EQ(restore_entry(entry, shot_id, "frame"), kSuccess);
    EXPECT_EQ(restore_entry(entry, shot_id, "other"), kNotFound);
    EXPECT_EQ(get_usage(get_state()).trash_bytes(), 0);
    EXPECT_THAT(list_paths(), IsEmpty());
  }
}

TEST_F(TrashTest, NearestPolicyAppliesAndParentOutlastsItsContents) {
  set_policy(kRoot, 0);
  set_policy(shot_id, 5000);
  create_inode(kRoot, "scratch");
  ASSERT_EQ(remove_name(kRoot, "scratch"), kSuccess);
  ASSERT_EQ(remove_name(shot_id, "frame"), kSuccess);
  ASSERT_EQ(remove_name(kRoot, "shot", /*is_directory=*/true), kSuccess);
  reclaim_inodes();
  const std::vector<proto::TrashEntry> entries = list_entries();
  ASSERT_THAT(list_paths(), ElementsAre("/shot/frame", "/shot"));
  proto::TrashRequest::List request;
  request.add_directory_ids(kRoot);
  request.set_name("sho");
  EXPECT_THAT(list_trash(get_state(), request).entries(), IsEmpty());
  EXPECT_EQ(entries[1].expiry().seconds(), entries[0].expiry().seconds());
  purge_entry(entries[1].id());
  EXPECT_THAT(list_paths(), ElementsAre("/shot/frame", "/shot"));
}

TEST_F(TrashTest, ListingIsPagedAndVisitsOnlyItsDirectory) {
  constexpr size_t kCount = 5000;
  const uint64_t other_id = create_directory(kRoot, "other");
  for (size_t index = 0; index < kCount; ++index) {
    const std::string name = std::to_string(index);
    const uint64_t directory_id = create_directory(other_id, name);
    create_inode(directory_id, "file");
    ASSERT_EQ(remove_name(directory_id, "file"), kSuccess);
    create_inode(other_id, "version");
    ASSERT_EQ(remove_name(other_id, "version"), kSuccess);
  }
  ASSERT_EQ(remove_name(shot_id, "frame"), kSuccess);
  EXPECT_EQ(list_entries(shot_id).size(), 1);
  EXPECT_EQ(page_count, 1);
  EXPECT_EQ(list_entries(other_id).size(), 2 * kCount);
  EXPECT_GE(page_count, 1 + kCount + 2 * kCount / 2048);

  proto::TrashRequest::List request;
  request.add_directory_ids(other_id);
  request.set_name("7");
  const proto::TrashResponse page = list_trash(get_state(), request);
  EXPECT_EQ(page.listed_count(), 1);
  EXPECT_EQ(page.subdirectories_size(), 1);
}

TEST_F(TrashTest, EntriesFollowARestoredDirectoryWhileItExists) {
  ASSERT_EQ(remove_name(shot_id, "frame"), kSuccess);
  ASSERT_EQ(remove_name(kRoot, "shot", /*is_directory=*/true), kSuccess);
  const proto::TrashEntry entry = list_entries().at(1);
  ASSERT_EQ(restore_entry(entry, kRoot, "new"), kSuccess);
  EXPECT_EQ(restore_entry(entry, kRoot, "new"), kSuccess);
  EXPECT_EQ(restore_entry(entry, kRoot, "other"), kNotFound);
  ASSERT_EQ(remove_name(kRoot, "new", /*is_directory=*/true), kSuccess);
  EXPECT_THAT(list_paths(), ElementsAre("/new/frame", "/new", "/new"));
  purge_entry(list_entries().at(2).id());
  EXPECT_THAT(list_paths(), ElementsAre("/shot/frame", "/shot"));
  ASSERT_EQ(restore_entry(entry, kRoot, "other"), kSuccess);
  EXPECT_THAT(machine.check_invariants(), IsEmpty());
  for (const proto::TrashEntry& last : list_entries()) purge_entry(last.id());
  EXPECT_TRUE(build_indexes(get_state()) == get_state().indexes);
}

TEST_F(TrashTest, TruncationIsKeptUnderTheLinkWithTheLongestPolicy) {
  set_policy(shot_id, 0);
  ASSERT_EQ(link_inode(frame_id, create_directory(kRoot, "final"), "frame"),
            kSuccess);
  ASSERT_EQ(run_mutation("set_attributes {inode_id: $ size: 0}", frame_id),
            kSuccess);
  EXPECT_THAT(list_paths(), ElementsAre("/final/frame"));
}

TEST_F(TrashTest, RestoreObeysQuota) {
  ASSERT_EQ(remove_name(shot_id, "frame"), kSuccess);
  reclaim_inodes();
  ASSERT_EQ(run_command("set_quota {inode_id: $ byte_limit: 4096}", shot_id),
            kSuccess);
  EXPECT_EQ(restore_entry(list_entries().at(0), shot_id, "frame"),
            kQuotaExceeded);
  EXPECT_THAT(list_paths(), ElementsAre("/shot/frame"));
}

TEST_F(TrashTest, PartlyPurgedFileCannotBeRestored) {
  const LeasedFile file = acquire_lease(frame_id);
  constexpr uint64_t kBatchSize = 1000;
  for (uint64_t first = 0; first < 5 * kBatchSize; first += kBatchSize) {
    std::vector slices(kBatchSize, make_slice(0, 1, allocate_extent(1)));
    for (uint64_t index = 0; index < kBatchSize; ++index)
      slices[index].set_file_offset(kFrameLength + 2 * (first + index));
    ASSERT_EQ(commit_slices(file, 2 * kFrameLength, slices), kSuccess);
  }
  ASSERT_EQ(remove_name(shot_id, "frame"), kSuccess);
  reclaim_inodes();
  const proto::TrashEntry entry = list_entries().at(0);
  purge_entry(entry.id());
  EXPECT_EQ(response.trash().purged_count(), 0);
  EXPECT_EQ(restore_entry(entry, shot_id, "frame"), kNotFound);
  EXPECT_THAT(machine.check_invariants(), IsEmpty());
  purge_entry(entry.id());
  EXPECT_EQ(get_allocated_bytes(), 0);
}

// Each restored file must have the slices that its name had when it was lost,
// no snapshot may change, and nothing may remain after a purge of everything.
TEST_F(TrashTest, RandomOperationsRestoreExactFilesAndLeakNothing) {
  std::mt19937_64 generator(1);
  const std::vector<uint64_t> directory_ids = {
      shot_id, create_directory(kRoot, "other")};
  const auto describe_data = [&](uint64_t inode_id) {
    std::string text =
        std::to_string(get_state().inodes.get_row(InodeId{inode_id}).size);
    for (const FileSlice& slice : list_slices(get_state(), InodeId{inode_id}, 0,
                                              kMaxFileSize, SIZE_MAX)) {
      text += fmt::format(
          " {}:{}:{}", slice.file_offset, slice.row.length,
          get_state().extents.get_row(slice.row.extent_address).commit_index);
    }
    return text;
  };
  const auto find_file = [&](uint64_t parent_id, const std::string& name) {
    return to_integer(
        find_entry(get_state(), InodeId{parent_id}, name).get_value().inode_id);
  };
  std::map<uint64_t, std::string> truncated_data;
  std::map<uint64_t, TreeCopy> snapshots;
  for (int step = 0; step < 3000; ++step) {
    const uint64_t parent_id = directory_ids[generator() % 2];
    const std::string name = std::to_string(generator() % 4);
    const std::string other_name = std::to_string(generator() % 4);
    const uint64_t file_id = find_file(parent_id, name);
    const std::vector<proto::TrashEntry> entries = list_entries();
    const uint64_t action = generator() % 9;
    if (action < 2 && !entries.empty()) {
      const proto::TrashEntry& entry = entries[generator() % entries.size()];
      const uint64_t inode_id = entry.attributes().inode_id();
      if (action == 0) {
        purge_entry(entry.id());
        continue;
      }
      const auto truncated = truncated_data.find(entry.id());
      const std::string expected = truncated != truncated_data.end()
                                       ? truncated->second
                                       : describe_data(inode_id);
      ASSERT_EQ(restore_entry(entry, parent_id, name, /*replaces_file=*/true),
                kSuccess);
      ASSERT_EQ(describe_data(find_file(parent_id, name)), expected);
    } else if (file_id == 0) {
      create_inode(parent_id, name);
    } else if (action == 2) {
      remove_name(parent_id, name);
    } else if (action == 3) {
      link_inode(file_id, directory_ids[0], other_name);
    } else if (action == 4) {
      run_mutation(
          "rename {source_parent_id: $ source_name: '$' target_parent_id: $ "
          "target_name: '$'}",
          parent_id, name, directory_ids[generator() % 2], other_name);
    } else if (action == 5) {
      truncated_data[get_index() + 1] = describe_data(file_id);
      ASSERT_EQ(run_mutation("set_attributes {inode_id: $ size: 0}", file_id),
                kSuccess);
    } else if (action == 6) {
      reclaim_inodes();
    } else {
      write_file(file_id, generator() % 8192, 1 + generator() % 4000);
    }
    if (step % 500 == 0)
      snapshots[create_snapshot(shot_id, name + std::to_string(step))] =
          copy_tree(0, shot_id);
    ASSERT_THAT(machine.check_invariants(), IsEmpty()) << "step=" << step;
  }
  SnapshotReader reader(machine);
  Result<StateMachine> loaded = load_chunks(read_chunks(reader));
  ASSERT_FALSE(loaded.has_error());
  EXPECT_TRUE(loaded.get_value().get_state()->indexes == get_state().indexes);

  reclaim_inodes();
  for (const proto::TrashEntry& entry : list_entries()) purge_entry(entry.id());
  for (const auto& [snapshot_id, expected] : snapshots)
    EXPECT_EQ(copy_tree(snapshot_id, shot_id), expected);
  EXPECT_TRUE(get_state().retained_inodes.get_rows().empty());
  EXPECT_EQ(get_state().indexes.trash_bytes, 0);
}

}  // namespace
}  // namespace arenafs::metadata
