#pragma once

#include <absl/container/btree_map.h>
#include <absl/container/btree_set.h>

#include <utility>
#include <vector>

#include "base/identifiers.h"

namespace arenafs::metadata_server {

// The shared page leases of one term, which have no log entries. Until a member
// of an earlier term has listed its leases, it counts as a holder of each inode
// of that term. See docs/page-leases.md.
class SharedPageLeases {
 public:
  SharedPageLeases(const std::vector<Generation>& inherited_members,
                   InodeId last_inherited_id)
      : unlisted_members_(inherited_members.begin(), inherited_members.end()),
        last_inherited_id_(last_inherited_id) {}

  void add_lease(InodeId inode_id, Generation generation, uint64_t lease_id);
  // Keeps a lease with a higher ID.
  void remove_lease(InodeId inode_id, Generation generation, uint64_t lease_id);
  void mark_listed(Generation generation) {
    unlisted_members_.erase(generation);
  }
  void remove_member(Generation generation);
  // Returns each possible holder, and the ID of its lease or else zero.
  std::vector<std::pair<Generation, uint64_t>> list_holders(
      InodeId inode_id) const;

  // Call them around each proposal that excludes other members' shared leases.
  void begin_proposal(InodeId inode_id) { proposed_ids_.insert(inode_id); }
  void end_proposal(InodeId inode_id) {
    proposed_ids_.erase(proposed_ids_.find(inode_id));
  }
  bool has_proposal(InodeId inode_id) const {
    return proposed_ids_.contains(inode_id);
  }

 private:
  absl::btree_map<std::pair<InodeId, Generation>, uint64_t> lease_ids_;
  absl::btree_set<Generation> unlisted_members_;
  const InodeId last_inherited_id_;
  absl::btree_multiset<InodeId> proposed_ids_;
};

}  // namespace arenafs::metadata_server
