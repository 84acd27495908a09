// Compares snapshots and their diffs with full copies, under random commands.
#include <set>

#include "metadata/directory_snapshots/saved_rows.h"
#include "metadata/tests/directory_snapshot_fixture.h"

namespace arenafs::metadata {
namespace {

constexpr int kStepCount = 600;

struct ExpectedSnapshot {
  uint64_t root_id = 0;
  TreeCopy tree;
};

std::vector<std::string> compare_trees(const TreeCopy& left,
                                       const TreeCopy& right) {
  std::set<std::string> paths;
  for (const auto& [path, copy] : left) {
    if (!right.contains(path) || right.at(path) != copy) paths.insert(path);
  }
  for (const auto& [path, copy] : right) {
    if (!left.contains(path)) paths.insert(path);
  }
  return {paths.begin(), paths.end()};
}

class DirectorySnapshotModelTest : public DirectorySnapshotTest,
                                   public testing::WithParamInterface<int> {
 public:
  uint64_t draw_integer(uint64_t bound) { return random() % bound; }
  std::string draw_name() { return std::to_string(draw_integer(4)); }

  // Returns one of the first `max_count` inodes of the type, or the root.
  uint64_t draw_inode(uint32_t type, size_t max_count = SIZE_MAX) {
    std::vector<uint64_t> inode_ids;
    for (const auto& [inode_id, inode] : get_state().inodes.get_rows()) {
      if ((inode.mode & S_IFMT) == type &&
          (type == S_IFREG || inode.link_count > 0))
        inode_ids.push_back(to_integer(inode_id));
    }
    return inode_ids.empty()
               ? kRoot
               : inode_ids[draw_integer(std::min(max_count, inode_ids.size()))];
  }
  std::pair<uint64_t, std::string> draw_entry() {
    const auto& rows = get_state().entries.get_rows();
    if (rows.empty()) return {kRoot, "0"};
    const auto& [key, entry] =
        *std::next(rows.begin(), draw_integer(rows.size()));
    return {to_integer(key.parent_id), std::string(entry.name.get_text())};
  }
  uint64_t draw_snapshot() {
    return snapshots.empty()
               ? 0
               : std::next(snapshots.begin(), draw_integer(snapshots.size()))
                     ->first;
  }

  // Many of these commands are refused, which must change no snapshot either.
  void change_names() {
    const auto [parent_id, name] = draw_entry();
    const uint64_t target_id = draw_inode(S_IFDIR);
    const std::string target = draw_name();
    const uint64_t kind = draw_integer(16);
    if (kind < 5) {
      try_create(target_id, target, kind < 2 ? S_IFDIR | 0755 : S_IFREG | 0644);
    } else if (kind == 5) {
      run_mutation(
          "create {parent_id: $ name: '$' mode: 0120777 symlink_target: '$'}",
          target_id, target, get_index());
    } else if (kind < 8) {
      run_mutation("link {inode_id: $ parent_id: $ name: '$' is_unnamed: true}",
                   draw_inode(S_IFREG), target_id, target);
    } else if (kind < 13) {
      rename_entry(parent_id, name, target_id, target,
                   kind == 8 ? "exchange: true" : "");
    } else if (remove_name(parent_id, name) == ErrorCode::kIsDirectory) {
      remove_name(parent_id, name, /*is_directory=*/true);
    }
  }

  void change_inode() {
    const uint64_t inode_id = draw_inode(S_IFREG);
    if (inode_id == kRoot) return;
    const uint64_t any_id =
        draw_integer(2) == 0 ? inode_id : draw_inode(S_IFDIR);
    const uint64_t offset = draw_integer(8) * 1000;
    const uint64_t length = (1 + draw_integer(4)) * 1000;
    const uint64_t kind = draw_integer(10);
    if (kind < 4) {
      write_file(inode_id, offset, length);
    } else if (kind == 4) {
      run_mutation("set_attributes {inode_id: $ size: $}", inode_id, offset);
    } else if (kind == 5) {
      run_mutation(
          "commit {inode_id: $ lease_epoch: $ slices {file_offset: $ length: "
          "$}}",
          inode_id, acquire_lease(inode_id).lease_epoch, offset, length);
    } else if (kind == 6) {
      run_mutation("set_attributes {inode_id: $ mode: $}", any_id,
                   draw_integer(0777));
    } else if (kind == 7) {
      const char* value = draw_integer(3) == 0 ? "" : "value: 'text'";
      run_mutation(fmt::format(
          "set_extended_attribute {{inode_id: {} name: 'user.{}' {}}}", any_id,
          offset % 2000, value));
    } else {
      copy_file(inode_id, offset, length);
    }
  }

  // Copies from the live tree or from a snapshot, often of the file itself.
  void copy_file(uint64_t target_id, uint64_t offset, uint64_t length) {
    const uint64_t source_id =
        draw_integer(2) == 0 ? target_id : draw_inode(S_IFREG);
    const uint64_t snapshot_id = draw_integer(3) == 0 ? 0 : draw_snapshot();
    run_mutation(
        "copy_range {source_id: $ source_snapshot_id: $ source_offset: $ "
        "target_id: $ lease_epoch: $ target_offset: $ length: $}",
        source_id, snapshot_id, offset, target_id,
        acquire_lease(target_id).lease_epoch, draw_integer(8) * 1000, length);
  }

  void run_step() {
    const uint64_t kind = draw_integer(100);
    if (kind < 48) {
      change_names();
    } else if (kind < 82) {
      change_inode();
    } else if (kind < 86) {
      for (const InodeId inode_id : machine.list_unlinked_inodes({}, 2))
        reclaim_inode(to_integer(inode_id));
    } else if (kind < 93) {
      const uint64_t root_id = draw_inode(S_IFDIR, /*max_count=*/4);
      ExpectedSnapshot expected{root_id, copy_tree(0, root_id)};
      snapshots[create_snapshot(root_id, std::to_string(get_index()))] =
          std::move(expected);
    } else if (kind < 97) {
      const uint64_t snapshot_id = draw_snapshot();
      delete_snapshot(snapshot_id);
      snapshots.erase(snapshot_id);
    } else if (kind < 99) {
      Context context{get_state(), effects};
      prune_saved_rows(context, /*max_row_count=*/draw_integer(60));
    } else {
      SnapshotReader reader(machine);
      machine = load_chunks(read_chunks(reader)).get_value();
    }
  }

  void check_snapshots() {
    ASSERT_THAT(machine.check_invariants(), IsEmpty());
    for (const auto& [old_id, expected] : snapshots) {
      ASSERT_EQ(copy_tree(old_id, expected.root_id), expected.tree)
          << "snapshot_id=" << old_id;
      for (const auto& [new_id, other] : snapshots) {
        if (other.root_id != expected.root_id) continue;
        ASSERT_EQ(list_changed_paths(old_id, new_id),
                  compare_trees(expected.tree, other.tree))
            << "old_id=" << old_id << " new_id=" << new_id;
      }
    }
  }

  std::mt19937_64 random{static_cast<uint64_t>(GetParam())};
  std::map<uint64_t, ExpectedSnapshot> snapshots;
};

TEST_P(DirectorySnapshotModelTest, ViewsAndDiffsEqualFullCopies) {
  for (int step = 1; step <= kStepCount; ++step) {
    run_step();
    if (step % 150 == 0) {
      ASSERT_NO_FATAL_FAILURE(check_snapshots()) << "step=" << step;
    }
  }
  for (const auto& [snapshot_id, expected] : snapshots)
    delete_snapshot(snapshot_id);
  prune_snapshots();
  expect_no_saved_rows();
}

INSTANTIATE_TEST_SUITE_P(Seeds, DirectorySnapshotModelTest,
                         testing::Range(0, 40));

}  // namespace
}  // namespace arenafs::metadata
