// Reads directory snapshots through queries, as a mount does.
#pragma once

#include <map>

#include "metadata/directory_snapshots/diff.h"
#include "metadata/tests/fixture.h"
#include "protocol/directory_snapshot.h"
#include "protocol/extent_format.h"
#include "protocol/limits.h"

namespace arenafs::metadata {

struct InodeCopy {
  // Without the fields that only a cache uses.
  proto::Attributes attributes;
  // The slices, the symbolic link target and the extended attributes.
  std::string contents;

  bool operator==(const InodeCopy& other) const {
    return attributes.SerializeAsString() ==
               other.attributes.SerializeAsString() &&
           contents == other.contents;
  }
  friend std::ostream& operator<<(std::ostream& stream, const InodeCopy& copy) {
    return stream << copy.attributes.ShortDebugString() << " " << copy.contents;
  }
};

// By path, relative to the top directory.
using TreeCopy = std::map<std::string, InodeCopy>;

class DirectorySnapshotTest : public StateTest {
 public:
  ErrorCode try_create_snapshot(uint64_t root_id, const std::string& name) {
    return run_command(
        "directory_snapshot {create {root_id: $ name: '$' request_id: $}}",
        root_id, name, get_index());
  }
  uint64_t create_snapshot(uint64_t root_id, const std::string& name) {
    CHECK(try_create_snapshot(root_id, name) == kSuccess);
    return response.directory_snapshot().snapshots(0).id();
  }
  void delete_snapshot(uint64_t snapshot_id) {
    CHECK(run_command("directory_snapshot {delete_id: $}", snapshot_id) ==
          kSuccess);
  }
  // Returns the number of commands.
  int prune_snapshots() {
    int command_count = 0;
    for (; !get_state().indexes.deleted_snapshot_ids.empty(); ++command_count) {
      CHECK(run_command("directory_snapshot {prune {}}") == kSuccess);
    }
    return command_count;
  }

  uint64_t allocate_extent(uint64_t length) {
    return std::exchange(next_address, next_address + get_footprint(length));
  }
  LeasedFile acquire_lease(uint64_t inode_id) {
    return {inode_id, get_result("acquire_write_lease {inode_id: $}", inode_id)
                          .lease_epoch()};
  }
  void write_file(uint64_t inode_id, uint64_t offset, uint64_t length) {
    CHECK(write_extent(acquire_lease(inode_id), offset, length,
                       allocate_extent(length)) == kSuccess);
  }

  // A `snapshot_id` of zero reads the live tree.
  InodeCopy copy_inode(uint64_t snapshot_id, uint64_t inode_id) const {
    InodeCopy copy;
    for (uint64_t offset = 0; offset < kMaxFileSize;) {
      const proto::QueryResult result =
          run_query(
              "snapshot_id: $ get_inode {inode_id: $ with_extended_attributes: "
              "true extent_map_offset: $}",
              snapshot_id, inode_id, offset)
              .result.get_value();
      copy.attributes = result.attributes();
      for (const proto::Slice& slice : result.extent_map().slices())
        copy.contents += slice.ShortDebugString();
      if (offset == 0) {
        copy.contents.insert(0, result.symlink_target());
        for (const auto& attribute : result.extended_attributes())
          copy.contents.insert(0, attribute.ShortDebugString());
      }
      offset = result.has_extent_map() ? result.extent_map().end_offset()
                                       : kMaxFileSize;
    }
    CHECK(copy.attributes.snapshot_id() == snapshot_id);
    copy.attributes.clear_snapshot_id();
    copy.attributes.clear_time_update_ns();
    if (!S_ISREG(copy.attributes.mode())) copy.attributes.clear_data_version();
    return copy;
  }

  TreeCopy copy_tree(uint64_t snapshot_id, uint64_t root_id) const {
    TreeCopy tree;
    std::vector<std::pair<std::string, uint64_t>> pending{{"", root_id}};
    while (!pending.empty()) {
      const auto [path, inode_id] = pending.back();
      pending.pop_back();
      tree[path] = copy_inode(snapshot_id, inode_id);
      for (uint64_t cookie = 0; S_ISDIR(tree[path].attributes.mode());) {
        const proto::QueryResult page =
            run_query(
                "snapshot_id: $ list_directory {inode_id: $ after_cookie: $}",
                snapshot_id, inode_id, cookie)
                .result.get_value();
        for (const proto::DirectoryEntry& entry : page.entries()) {
          CHECK(run_query("snapshot_id: $ lookup {parent_id: $ name: '$'}",
                          snapshot_id, inode_id, entry.name())
                    .result.get_value()
                    .attributes()
                    .inode_id() == entry.inode_id());
          pending.emplace_back(
              path.empty() ? entry.name() : path + "/" + entry.name(),
              entry.inode_id());
          cookie = entry.cookie();
        }
        if (page.is_last_page()) break;
        cookie = std::max(cookie, page.resume_cookie());
      }
    }
    return tree;
  }

  // Calls `between_pages` before each request.
  std::vector<std::string> list_changed_paths(
      uint64_t old_id, uint64_t new_id,
      const std::function<void()>& between_pages = [] {}) {
    const PathChanges changes =
        collect_changes(old_id, new_id,
                        [&](const proto::SnapshotDiffRequest& request) {
                          between_pages();
                          return compare_snapshots(get_state(), request);
                        })
            .get_value();
    std::vector<std::string> paths;
    for (const auto& [path, change] : changes) paths.push_back(path);
    return paths;
  }

  void expect_no_saved_rows() {
    const State& state = get_state();
    EXPECT_TRUE(state.directory_snapshots.get_rows().empty());
    // The invariants relate every other table to this one.
    EXPECT_TRUE(state.snapshot_changes.get_rows().empty());
    EXPECT_EQ(state.indexes.snapshot_bytes, 0);
  }

  proto::Grant grant = acquire_grant();
  uint64_t next_address = grant.arena_address();
};

}  // namespace arenafs::metadata
