#pragma once

#include <memory>
#include <vector>

#include "metadata_server/pipeline/direct_mutations.h"
#include "metadata_server/pipeline/state_readers.h"

namespace arenafs::metadata_server {

// Runs the steps of queries and mutations that need no lock, in batches, as
// StateReaders. The holder of the lock only passes calls on, proposes and
// applies. A request that must wait for anything but the log goes to the
// server's handler instead. See journal/leader-pipeline.md.
class RequestBatcher {
 public:
  // A smaller batch than `min_parallel_count` stays on the calling thread.
  RequestBatcher(LeaderTerm& term, StateReaders& readers,
                 size_t min_parallel_count)
      : term_(term),
        readers_(readers),
        min_parallel_count_(min_parallel_count) {}

  void add_query(ServerCall&& call);
  void add_mutation(ServerCall&& call);
  // Requires that the mutation's barrier is settled.
  void add_reply(ServerCall&& call, PendingUpdate&& update,
                 const proto::MetadataResponse& response);

 private:
  struct Batch;

  Batch& get_open_batch();
  Task<void> run_batch(std::unique_ptr<Batch> batch);

  LeaderTerm& term_;
  StateReaders& readers_;
  const size_t min_parallel_count_;
  // The batch that takes further calls, or null. Its task owns it.
  Batch* open_batch_ = nullptr;
  size_t batch_count_ = 0;
};

}  // namespace arenafs::metadata_server
