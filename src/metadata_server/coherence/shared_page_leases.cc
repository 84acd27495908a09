#include "metadata_server/coherence/shared_page_leases.h"

#include <algorithm>

namespace arenafs::metadata_server {

void SharedPageLeases::add_lease(InodeId inode_id, Generation generation,
                                 uint64_t lease_id) {
  uint64_t& stored_id = lease_ids_[{inode_id, generation}];
  stored_id = std::max(stored_id, lease_id);
}

void SharedPageLeases::remove_lease(InodeId inode_id, Generation generation,
                                    uint64_t lease_id) {
  const auto entry = lease_ids_.find({inode_id, generation});
  if (entry != lease_ids_.end() && entry->second <= lease_id)
    lease_ids_.erase(entry);
}

void SharedPageLeases::remove_member(Generation generation) {
  mark_listed(generation);
  absl::erase_if(lease_ids_, [&](const auto& entry) {
    return entry.first.second == generation;
  });
}

std::vector<std::pair<Generation, uint64_t>> SharedPageLeases::list_holders(
    InodeId inode_id) const {
  std::vector<std::pair<Generation, uint64_t>> holders;
  for (auto entry = lease_ids_.lower_bound({inode_id, Generation{}});
       entry != lease_ids_.end() && entry->first.first == inode_id; ++entry) {
    holders.emplace_back(entry->first.second, entry->second);
  }
  if (inode_id > last_inherited_id_) return holders;
  for (const Generation member : unlisted_members_)
    holders.emplace_back(member, 0);
  return holders;
}

}  // namespace arenafs::metadata_server
