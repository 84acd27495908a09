#pragma once

#include <absl/container/btree_set.h>

#include "client/session/membership.h"
#include "client/session/snapshot_inodes.h"

namespace arenafs {

// Sends queries and mutations to the leader, and retries them until their
// outcome is known or their operation ends.
class MetadataClient {
 public:
  // Keeps a cache up to date across this member's own mutations.
  class CacheObserver {
   public:
    virtual ~CacheObserver() = default;

    // May set `mutation.cache_update`. Returns the `token` of end_update().
    virtual uint64_t begin_update(proto::Mutation& mutation) = 0;
    // Follows if the update was set. `response` is null after a failure.
    virtual void end_update(const proto::CacheUpdate& update, uint64_t token,
                            proto::MetadataResponse* response) = 0;
    // Follows each change of is_settled().
    virtual void update_usability() {}
  };

  MetadataClient(Runtime& runtime, LeaderChannel& leader,
                 Membership& membership)
      : runtime_(runtime), leader_(leader), membership_(membership) {}

  void set_cache_observer(CacheObserver& observer) { observer_ = &observer; }
  SnapshotInodeTable& get_snapshot_inodes() { return snapshot_inodes_; }

  // For idempotent requests. Each attempt of a mutation carries the current
  // `first_pending_sequence`, which frees the store's retry records.
  Task<Result<proto::MetadataResponse>> call(Operation operation,
                                             proto::MetadataRequest& request);

  // Sets the generation of `query`.
  Task<Result<proto::QueryResult>> run_query(Operation operation,
                                             proto::Query query);

  // Applies `mutation` at most once. If the operation ends first, the outcome
  // is unknown, and a barrier settles it before any later operation proceeds.
  Task<Result<proto::MutationResult>> run_mutation(Operation operation,
                                                   proto::Mutation mutation);

  // Repeats run_mutation() while another member's write lease or pending
  // reclaim refuses it with kWouldBlock. Each refusal extends `operation`.
  Task<Result<proto::MutationResult>> run_blocking_mutation(
      Operation& operation, proto::Mutation mutation);

  // Runs `mutation` in the background of the current generation, and ignores
  // its result.
  void spawn_mutation(proto::Mutation mutation);

  // Sends the report with the next mutation, or soon by itself.
  void report_close(InodeId inode_id, LeaseEpoch epoch);

  // Starts a barrier, as after a mutation whose caller has got an error. A
  // commit that it refuses is repeated without its `attribute_update`.
  void abandon_sent_mutations(Generation generation);

  // Returns whether every abandoned mutation has been applied or refused.
  bool is_settled() const { return barrier_generation_ == Generation{}; }

 private:
  friend class ClientTransfer;

  // Sends `mutation` under one new sequence.
  Task<Result<proto::MutationResult>> send_mutation(
      Operation operation, const proto::Mutation& mutation);
  void start_barrier(const Operation& operation, uint64_t abandoned_sequence);
  Task<Result<void>> wait_for_barrier(Operation operation);
  Task<void> commit_barrier(Operation operation);
  void attach_close_reports(proto::Mutation& mutation);
  Task<void> run_close_reporter();
  Task<void> run_ignored_mutation(Operation operation,
                                  proto::Mutation mutation);

  Runtime& runtime_;
  LeaderChannel& leader_;
  Membership& membership_;
  CacheObserver* observer_ = nullptr;
  SnapshotInodeTable snapshot_inodes_{
      static_cast<uint64_t>(runtime_.get_wall_time_ns())};

  uint64_t next_sequence_ = 1;
  absl::btree_set<uint64_t> pending_sequences_;
  uint64_t last_abandoned_sequence_ = 0;
  // The generation whose barrier is in progress, or zero.
  Generation barrier_generation_{};
  Condition barrier_committed_{runtime_};
  std::vector<proto::CloseReport> close_reports_;
  // When the oldest of them stops waiting for another mutation.
  TimePoint close_report_deadline_;
  bool is_close_reporter_running_ = false;
};

}  // namespace arenafs
