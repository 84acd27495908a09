// What a command did, as far as the metadata server must react to it.
#pragma once

#include <absl/container/inlined_vector.h>

#include <cstdint>
#include <optional>
#include <string>
#include <utility>
#include <vector>

#include "base/identifiers.h"
#include "protocol/types.pb.h"

namespace arenafs::metadata {

// proto::CacheKey. An empty name denotes the inode itself.
struct CacheKey {
  InodeId inode_id{};
  std::string name;

  bool operator==(const CacheKey&) const = default;
  template <typename Hash>
  friend Hash AbslHashValue(Hash hash, const CacheKey& key) {
    return Hash::combine(std::move(hash), key.inode_id, key.name);
  }
};

// In Effects::read_keys of a mutation, stands for every key.
inline CacheKey make_wildcard_key() { return {InodeId{}, "*"}; }

// Free of duplicates.
using CacheKeyList = absl::InlinedVector<CacheKey, 4>;

struct UnlinkedInode {
  InodeId inode_id{};
  // A rename replaced its last name.
  bool is_replaced = false;
};

// proto::Notice::InodeChange.
struct InodeChange {
  InodeId inode_id{};
  std::optional<uint64_t> size;
  // The user and the group.
  std::optional<std::pair<uint32_t, uint32_t>> owner;
};

struct GrantId {
  uint64_t arena_address = 0;
  Generation generation{};
  GrantEpoch epoch{};
};

struct Effects {
  // The keys whose cached values are now wrong. Includes a created inode.
  CacheKeyList changed_keys;
  // The other keys on which the result depends, also for an error. For a retry:
  // every key that the first application read or changed.
  CacheKeyList read_keys;
  // The result is the recorded one of an earlier application.
  bool is_retry = false;

  // Each extension of a file, and each change of an owner or a group.
  absl::InlinedVector<InodeChange, 1> inode_changes;

  // Inodes that lost their last link.
  std::vector<UnlinkedInode> unlinked_inodes;
  std::vector<InodeId> reclaimed_inode_ids;
  // An inode without links that got one.
  std::optional<InodeId> named_inode_id;

  // Set with kWouldBlock if another member holds this inode's write lease. Not
  // set for a retry.
  std::optional<InodeId> contended_inode_id;
  std::vector<InodeId> released_lease_inode_ids;
  // Inodes on which a lock was removed, shortened or converted.
  std::vector<InodeId> released_lock_inode_ids;

  std::vector<Generation> joined_generations;
  // By Fence, Leave or a Join of the same name.
  std::vector<Generation> fenced_generations;
  // By ReleaseMember or Leave.
  std::vector<Generation> released_generations;
  // Set instead if leases or locks remain for a further ReleaseMember.
  std::optional<Generation> partly_released_generation;
  // Fences that the last LUN has now confirmed.
  std::vector<Generation> confirmed_generations;

  std::vector<proto::Grant> opened_grants;
  std::vector<GrantId> revoked_grants;
  // Revoked grants that ConfirmLun closed. Their arenas can be granted again.
  uint64_t closed_grant_count = 0;
  // The bytes added to the free map.
  uint64_t freed_bytes = 0;
};

}  // namespace arenafs::metadata
