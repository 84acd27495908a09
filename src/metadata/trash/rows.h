#pragma once

#include <string>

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

  static constexpr auto get_fields() {
    return std::tuple(&TrashRow::inode_id, &TrashRow::parent_id,
                      &TrashRow::name, &TrashRow::member_name,
                      &TrashRow::deletion_seconds, &TrashRow::expiry_seconds,
                      &TrashRow::uid, &TrashRow::cause, &TrashRow::is_restored,
                      &TrashRow::is_purging);
  }
};

// A reclaimed inode that has an entry.
struct RetainedRow {
  // An estimate of the space that its purge frees.
  uint64_t exclusive_bytes = 0;

  static constexpr auto get_fields() {
    return std::tuple(&RetainedRow::exclusive_bytes);
  }
};

}  // namespace arenafs::metadata
