#pragma once

#include <memory>
#include <vector>

#include "metadata_server/leader_term.h"
#include "net/server_call.h"

namespace arenafs::metadata_server {

// Answers the queries that wait for nothing, in batches. Other threads parse a
// batch, read the state and encode the replies, so that the holder of the lock
// only checks leases and records holders. Every other query goes to the
// server's handler. See journal/leader-throughput.md.
class QueryBatcher {
 public:
  // A smaller batch than `min_parallel_count` stays on the calling thread.
  QueryBatcher(Runtime& runtime, size_t min_parallel_count);
  ~QueryBatcher();

  void add_call(const std::shared_ptr<LeaderTerm>& term, ServerCall call);

  // Completes when no other thread reads the state. The caller may then change
  // the state until it suspends.
  Task<void> wait_for_readers();
  bool has_readers() const { return reader_count_ > 0; }

 private:
  struct Batch;

  Task<void> run_batch(std::unique_ptr<Batch> batch);

  Runtime& runtime_;
  const size_t min_parallel_count_;
  // The batch that takes further calls, or null. Its task owns it.
  Batch* open_batch_ = nullptr;
  size_t parallel_batch_count_ = 0;
  // The batches between their read of the state and the record of its holders.
  size_t reader_count_ = 0;
  size_t waiting_writer_count_ = 0;
  Condition readers_finished_;
  Condition writers_finished_;
};

}  // namespace arenafs::metadata_server
