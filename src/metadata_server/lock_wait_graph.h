#pragma once

#include <map>

#include "metadata/state_machine.h"

namespace arenafs::metadata_server {

// The lock requests that wait on the leader, by their owner.
class LockWaitGraph {
 public:
  // One waiting request. It is part of the graph until it is destroyed.
  class Wait;

  // Whether a holder that blocks `lock` waits, directly or through others, for
  // the owner of `lock`. As on Linux, flock(2) locks take no part.
  bool has_cycle(const metadata::StateMachine& state, Generation generation,
                 const proto::FileLock& lock) const;
  // Cancels the waits of the owner of `lock`. The caller must wake them.
  void cancel_waits(Generation generation, const proto::FileLock& lock);

 private:
  using Owner = std::pair<Generation, uint64_t>;

  std::multimap<Owner, Wait*> waits_;
};

class LockWaitGraph::Wait {
 public:
  // `graph` and `lock` must outlive the wait.
  Wait(LockWaitGraph& graph, Generation generation, const proto::FileLock& lock)
      : graph_(graph),
        lock_(lock),
        position_(graph.waits_.emplace(Owner{generation, lock.owner()}, this)) {
  }
  Wait(const Wait&) = delete;
  Wait& operator=(const Wait&) = delete;
  ~Wait() { graph_.waits_.erase(position_); }

  bool is_cancelled() const { return is_cancelled_; }

 private:
  friend class LockWaitGraph;

  LockWaitGraph& graph_;
  const proto::FileLock& lock_;
  std::multimap<Owner, Wait*>::iterator position_;
  bool is_cancelled_ = false;
};

}  // namespace arenafs::metadata_server
