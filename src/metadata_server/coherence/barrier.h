#pragma once

#include <atomic>
#include <cstdint>
#include <memory>
#include <vector>

#include "runtime/synchronization.h"

namespace arenafs::metadata_server {

class Barrier;
// Null denotes a barrier that is already settled.
using BarrierPointer = std::shared_ptr<Barrier>;

// Counts the recalls and the other barriers for which a reply must wait. It is
// settled while the count is zero.
class Barrier {
 public:
  explicit Barrier(Scheduler& scheduler) : settled_(scheduler) {}
  ~Barrier();

  void increment_count() { ++pending_count_; }
  // Balances one increment_count(). At zero, wakes the waiters and decrements
  // the dependents.
  void decrement_count();
  // Makes `dependent` wait for this barrier, which must not be settled.
  void add_dependent(BarrierPointer dependent);

  // Any thread may call it.
  bool is_settled() const { return pending_count_ == 0; }
  // Requires !is_settled().
  Waiter wait_until_settled() { return settled_.wait(); }

 private:
  std::atomic<uint64_t> pending_count_ = 0;
  std::vector<BarrierPointer> dependents_;
  Condition settled_;
};

inline bool is_settled(const BarrierPointer& barrier) {
  return barrier == nullptr || barrier->is_settled();
}

}  // namespace arenafs::metadata_server
