#include "metadata_server/coherence/barrier.h"

#include "base/check.h"

namespace arenafs::metadata_server {

// A chain has one barrier per mutation of a key, so both traversals iterate:
// recursion could overflow the stack.

Barrier::~Barrier() {
  while (!dependents_.empty()) {
    const BarrierPointer dependent = std::move(dependents_.back());
    dependents_.pop_back();
    if (dependent.use_count() > 1) continue;
    dependents_.insert(dependents_.end(), dependent->dependents_.begin(),
                       dependent->dependents_.end());
    dependent->dependents_.clear();
  }
}

void Barrier::decrement_count() {
  CHECK(pending_count_ > 0);
  if (--pending_count_ > 0) return;
  settled_.notify_all();
  while (!dependents_.empty()) {
    const BarrierPointer dependent = std::move(dependents_.back());
    dependents_.pop_back();
    if (--dependent->pending_count_ > 0) continue;
    dependent->settled_.notify_all();
    dependents_.insert(dependents_.end(), dependent->dependents_.begin(),
                       dependent->dependents_.end());
    dependent->dependents_.clear();
  }
}

void Barrier::add_dependent(BarrierPointer dependent) {
  CHECK(!is_settled());
  dependent->increment_count();
  dependents_.push_back(std::move(dependent));
}

}  // namespace arenafs::metadata_server
