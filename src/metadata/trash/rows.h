#pragma once

#include <string>

#include "base/checksum.h"
#include "metadata/rows.h"

namespace arenafs::metadata {

// The log index of a deletion.
enum class TrashId : uint64_t {};

// One deleted name. It keeps its inode from being erased.
struct TrashRow {
  static constexpr uint32_t kUnknownUid = UINT32_MAX;

  InodeId inode_id{};
  // A live directory, or the inode of another entry.
  InodeId parent_id{};
  std::string name;
  std::string member_name;
  uint64_t deletion_seconds = 0;
  // Never before that of an entry whose parent this is.
  uint64_t expiry_seconds = 0;
  uint32_t uid = kUnknownUid;
  // A proto::TrashEntry::Cause.
  uint32_t cause = 0;
  bool is_restored = false;
  // The inode has lost some of its slices.
  bool is_purging = false;
  // A program has ended its own lock file, journal or temporary file.
  bool is_temporary = false;
  // The parent was open on the remover's mount, as in a recursive removal.
  bool is_recursive = false;
  // Another version of the name was restored while this one was in the trash.
  bool is_superseded = false;
  // `restore --undo` has replaced it.
  bool is_undone = false;
  // Globals::last_inode_id at a removal, or zero.
  InodeId last_inode_id{};
  // As DirectoryRow::last_remover_id.
  uint64_t remover_id = 0;
  // These two are for a directory.
  InodeId restored_inode_id{};
  RemovalRow removal;

  static constexpr auto get_fields() {
    return std::tuple(&TrashRow::inode_id, &TrashRow::parent_id,
                      &TrashRow::name, &TrashRow::member_name,
                      &TrashRow::deletion_seconds, &TrashRow::expiry_seconds,
                      &TrashRow::uid, &TrashRow::cause, &TrashRow::is_restored,
                      &TrashRow::is_purging);
  }
  static constexpr auto get_version_9_fields() {
    return std::tuple(&TrashRow::is_temporary, &TrashRow::is_recursive,
                      &TrashRow::is_superseded, &TrashRow::is_undone,
                      &TrashRow::last_inode_id, &TrashRow::remover_id,
                      &TrashRow::restored_inode_id, &TrashRow::removal);
  }
};

// For Indexes::trash_names.
inline uint64_t hash_trash_name(std::string_view name) {
  return compute_checksum(to_bytes(name));
}

// A reclaimed inode that has an entry.
struct RetainedRow {
  // An estimate of the space that its purge frees.
  uint64_t exclusive_bytes = 0;

  static constexpr auto get_fields() {
    return std::tuple(&RetainedRow::exclusive_bytes);
  }
};

}  // namespace arenafs::metadata
