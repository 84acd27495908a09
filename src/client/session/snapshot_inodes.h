#pragma once

#include <absl/container/btree_map.h>
#include <absl/container/flat_hash_map.h>

#include <cstdint>
#include <utility>

#include "base/identifiers.h"
#include "base/result.h"
#include "base/store_epoch.h"
#include "protocol/metadata.pb.h"

namespace arenafs {

// The store issues no inode id from here on.
inline constexpr uint64_t kFirstSnapshotInodeId = (kMaxStoreEpoch + 1)
                                                  << kInodeEpochShift;

inline bool is_snapshot_inode(InodeId inode_id) {
  return to_integer(inode_id) >= kFirstSnapshotInodeId;
}

// kReadOnly for such an inode.
Result<void> check_not_in_snapshot(InodeId inode_id);

// Gives each inode of each directory snapshot an id of its own, and translates
// the messages to and from the store. The rest of the client therefore sees a
// snapshot as an ordinary tree that refuses every change. The ids are valid
// only in this process.
class SnapshotInodeTable {
 public:
  // `seed` differs between processes, so that a file handle of an earlier one
  // is stale.
  explicit SnapshotInodeTable(uint64_t seed) : last_range_index_(seed) {}

  // kStaleInode for an unknown id. A mutation that changes a snapshot gives
  // kReadOnly.
  Result<void> translate_request(proto::MetadataRequest& request) const;
  // `request` is the translated one.
  Result<void> translate_response(const proto::MetadataRequest& request,
                                  proto::MetadataResponse& response);

  // Frees the ids of a deleted snapshot.
  void remove_snapshot(uint64_t snapshot_id);

 private:
  friend class ClientTransfer;

  // A snapshot id and an inode id of the store.
  using Source = std::pair<uint64_t, uint64_t>;

  Result<Source> find_source(uint64_t inode_id) const;
  Result<uint64_t> assign_id(uint64_t snapshot_id, uint64_t inode_id);
  Result<void> translate_query(proto::Query& query) const;
  Result<void> translate_mutation(proto::Mutation& mutation) const;
  Result<void> translate_result(const proto::Query& query,
                                proto::QueryResult& result);

  // Ids are assigned in aligned ranges, so the table needs no entry per file.
  // Each Source has the first inode id of its range.
  absl::btree_map<Source, uint64_t> range_indexes_;
  absl::flat_hash_map<uint64_t, Source> range_sources_;
  uint64_t last_range_index_;
};

}  // namespace arenafs
