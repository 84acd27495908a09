// One state that is extreme in every count at once, so that a request whose
// work is the product of two counts shows it.
#pragma once

#include <map>

#include "metadata/directory_depth.h"
#include "metadata/tests/directory_snapshot_fixture.h"

namespace arenafs::metadata {

class ExtremeStateTest : public DirectorySnapshotTest {
 public:
  // Nested directories, each with a quota, a snapshot and a trash policy.
  static constexpr uint64_t kRootCount = 8;
  static constexpr uint64_t kSliceCount = 2 * kMaxErasedSliceCount;
  // Of hard-linked files, trash entries and the open files of one member.
  static constexpr uint64_t kFileCount = 20'000;
  static constexpr uint64_t kLinkDirectoryCount = 1000;

  // `$bottom` lies at the greatest depth that leaves room for two more levels,
  // and contains all files.
  ExtremeStateTest() {
    run_command("trash {set_policy {directory_id: 1 keep_seconds: 86400}}");
    const uint64_t bottom_id = ids["$bottom"] = create_directory(kRoot, "d");
    ids["$outside"] = create_directory(kRoot, "outside");
    ids["$linked"] = create_fragmented_file("linked");
    ids["$fragmented"] = create_fragmented_file("fragmented");
    ids["$deleted"] = create_fragmented_file("deleted");
    ids["$small"] = create_inode(bottom_id, "small");
    add_links();
    add_locks();
    add_files();
    for (const char* name : {"$linked", "$fragmented", "$small"})
      ids[std::string("$epoch_") + (name + 1)] =
          acquire_lease(ids[name]).lease_epoch;
    add_ancestors();
    add_unlinked_files();
    // It is near enough that each command estimates its copies for snapshots.
    state_size_limit = 8 * kGiB;
  }

  // By their placeholders in the text of a request.
  std::map<std::string, uint64_t> ids{{"$first", first_member},
                                      {"$second", second_member}};
  // Open files without links, which are charged to `$bottom`/scratch.
  std::vector<uint64_t> unlinked_ids;

 private:
  // Each slice has one byte of the same extent, and a hole follows it.
  uint64_t create_fragmented_file(const std::string& name) {
    const LeasedFile file = acquire_lease(create_inode(ids["$bottom"], name));
    for (uint64_t index = 0; index < kSliceCount;) {
      std::vector<proto::Slice> slices(kMaxCommitSliceCount,
                                       make_slice(0, 1, allocate_extent(1)));
      for (proto::Slice& slice : slices) slice.set_file_offset(2 * index++);
      ids["$address_" + name] = slices[0].extent().address();
      ids["$nonce_" + name] = slices[0].extent().nonce();
      CHECK(commit_slices(file, 2 * kSliceCount, slices) == kSuccess);
    }
    return file.inode_id;
  }

  void add_links() {
    const uint64_t top_id = create_directory(ids["$bottom"], "links");
    proto::Mutation mutation;
    proto::Link& link = *mutation.mutable_link();
    link.set_inode_id(ids["$linked"]);
    for (uint64_t index = 0; index < kMaxLinkCount - 8; ++index) {
      link.set_name(std::to_string(index));
      if (index % (kMaxLinkCount / kLinkDirectoryCount) == 0)
        link.set_parent_id(create_directory(top_id, link.name()));
      CHECK(apply_mutation(mutation) == kSuccess);
    }
  }

  // Through commands, this would take quadratic time.
  void add_locks() {
    State& state = get_state();
    for (uint64_t owner = 1; owner < kMaxLocksPerInode; ++owner) {
      const LockKey key{InodeId{ids["$linked"]}, Generation{second_member},
                        owner};
      index_row(state, state.indexes, key, state.locks.put_row(key, {}));
    }
  }

  void add_files() {
    const uint64_t files_id = ids["$files"] =
        create_directory(ids["$bottom"], "files");
    sender = second_member;
    for (uint64_t index = 0; index < kFileCount; ++index) {
      const std::string name = std::to_string(index);
      const uint64_t inode_id = create_inode(files_id, name);
      acquire_lease(inode_id);
      get_result("set_lock {inode_id: $ type: SHARED}", inode_id);
      CHECK(link_inode(inode_id, files_id, "link" + name) == kSuccess);
      CHECK(link_inode(inode_id, files_id, "trash" + name) == kSuccess);
      CHECK(remove_name(files_id, "trash" + name) == kSuccess);
      ids["$trash_id"] = get_index();
      ids["$trash_inode"] = inode_id;
    }
    sender = first_member;
  }

  void add_unlinked_files() {
    const uint64_t scratch_id = create_directory(ids["$bottom"], "scratch");
    CHECK(run_command("set_quota {inode_id: $ byte_limit: 1}", scratch_id) ==
          kSuccess);
    while (unlinked_ids.size() < kMaxReclaimInodeCount / 8) {
      unlinked_ids.push_back(
          get_result("create {parent_id: $ mode: 0100644 is_unnamed: true}",
                     scratch_id)
              .attributes()
              .inode_id());
    }
  }

  // Moves the tree below each new chain, so that every mkdir is shallow.
  void add_ancestors() {
    constexpr uint64_t kChainLength = 64;
    for (uint64_t remaining = kMaxDirectoryDepth - 3; remaining > 0;) {
      uint64_t parent_id = ids["$top"] = create_directory(kRoot, "new");
      while (--remaining % kChainLength != 0)
        parent_id = create_directory(parent_id, "d");
      CHECK(rename_entry(kRoot, "d", parent_id, "d") == kSuccess);
      CHECK(rename_entry(kRoot, "new", kRoot, "d") == kSuccess);
    }
    InodeId root_id{ids["$bottom"]};
    for (uint64_t count = 0; count < kRootCount; ++count) {
      const uint64_t id =
          count + 1 < kRootCount ? to_integer(root_id) : ids["$top"];
      CHECK(run_command("set_quota {inode_id: $ byte_limit: $}", id, kGiB) ==
            kSuccess);
      run_command("trash {set_policy {directory_id: $ keep_seconds: 86400}}",
                  id);
      ids["$old_snapshot"] = create_snapshot(id, "old");
      root_id = find_charged_directory(get_state(), root_id);
    }
    for (uint64_t count = 4; count < kMaxSnapshotsPerDirectory; ++count)
      ids["$snapshot"] = create_snapshot(ids["$top"], std::to_string(count));
  }
};

}  // namespace arenafs::metadata
