#include "metadata_server/lock_wait_graph.h"

#include <set>
#include <vector>

#include "metadata/locks.h"

namespace arenafs::metadata_server {

bool LockWaitGraph::has_cycle(const metadata::StateMachine& state,
                              Generation generation,
                              const proto::FileLock& lock) const {
  const Owner requester{generation, lock.owner()};
  std::set<Owner> visited_owners;
  std::vector<std::pair<Generation, const proto::FileLock*>> requests{
      {generation, &lock}};
  while (!requests.empty()) {
    const auto [sender, request] = requests.back();
    requests.pop_back();
    if (request->is_flock() || request->is_description_lock()) continue;
    for (const auto& conflict : metadata::list_lock_conflicts(
             *state.get_state(), sender, *request, metadata::kMaxUint64)) {
      const Owner holder{conflict.generation, conflict.lock.owner()};
      if (holder == requester) return true;
      if (!visited_owners.insert(holder).second) continue;
      for (auto [wait, end] = waits_.equal_range(holder); wait != end; ++wait) {
        requests.emplace_back(holder.first, &wait->second->lock_);
      }
    }
  }
  return false;
}

void LockWaitGraph::cancel_waits(Generation generation,
                                 const proto::FileLock& lock) {
  for (auto [wait, end] = waits_.equal_range({generation, lock.owner()});
       wait != end; ++wait) {
    wait->second->is_cancelled_ = true;
  }
}

}  // namespace arenafs::metadata_server
