#pragma once

#include <atomic>
#include <map>
#include <memory>
#include <set>

#include "config/config.h"
#include "metadata/state_machine.h"
#include "metadata/trash/shared_space.h"
#include "metadata_server/array/epoch_lease.h"
#include "metadata_server/array/fence_controller.h"
#include "metadata_server/array/grant_scheduler.h"
#include "metadata_server/array/lun_feed.h"
#include "metadata_server/array/move_controller.h"
#include "metadata_server/array/quarantine_extensions.h"
#include "metadata_server/coherence/cache_coherence.h"
#include "metadata_server/coherence/shared_page_leases.h"
#include "metadata_server/lock_wait_graph.h"
#include "metadata_server/new_extent_queue.h"
#include "metadata_server/pipeline/admission_control.h"
#include "metadata_server/pipeline/direct_mutations.h"
#include "metadata_server/pipeline/proposer.h"
#include "metadata_server/pipeline/request_batcher.h"
#include "metadata_server/reclaim_tracker.h"
#include "metadata_server/requests/lock_releases.h"
#include "metadata_server/write_lease_queue.h"
#include "net/credentials.h"
#include "raft/replica.h"

namespace arenafs::metadata_server {

class ArrayWatermarkStore;

struct TermOptions {
  SessionLimits session_limits;
  // See RequestBatcher.
  size_t min_parallel_count = 0;
};

// All that a leader keeps in memory for one term. Each task that uses it holds
// a shared pointer, and must stop with kNotLeader if is_active() is false after
// a suspension: `state` then changes without notice.
//
// A reader is a thread that runs under StateReaders, without the lock. It may
// use `state`, `member_principals`, which only commands change, and the
// functions that say so.
class LeaderTerm : public std::enable_shared_from_this<LeaderTerm> {
 public:
  // `state` must include every command of earlier terms. The references must
  // outlive the term.
  LeaderTerm(Runtime& runtime, const TimerConfig& timers,
             raft::Replica& replica, ArrayWatermarkStore& watermark_store,
             const metadata::StateMachine& state, StateReaders& readers,
             const TermOptions& options);

  // Spawns the tasks that run the timers until the term is abandoned.
  void start_tasks();
  // Ends the term. Every waiting request fails with kNotLeader.
  void abandon_term();
  bool is_active() const { return is_active_; }

  // Must receive every command that is applied in the term.
  void handle_applied_command(uint64_t log_index, const proto::Command& command,
                              metadata::CommandOutcome outcome);

  // As the methods of raft::Replica, but success implies is_active().
  Task<Result<void>> confirm_leadership();
  Task<Result<void>> wait_for_read_index();
  // Success implies is_active().
  Task<Result<void>> wait_for_barrier(BarrierPointer barrier);

  // Refuses the live member's renewals from now on, and commits its fence in
  // the background.
  void start_fence(Generation generation, std::string cause);
  // Sends the handover notice or the revocation that is due for the inode.
  void advance_handover(InodeId inode_id);

  Runtime& runtime;
  const TimerConfig timers;
  const TimePoint start_time = runtime.get_time();
  raft::Replica& replica;
  ArrayWatermarkStore& watermark_store;
  const metadata::StateMachine& state;

  Proposer proposer;
  AdmissionControl admission;
  DirectMutations direct_mutations{*this};
  RequestBatcher requests;
  LeaderHealth health;
  FenceController fences;
  MoveController moves{health, timers.failback_delay, runtime.get_time()};
  QuarantineExtensions quarantine_extensions;
  SessionTable sessions;
  CacheCoherence coherence;
  WriteLeaseQueue lease_queue;
  SharedPageLeases page_leases;
  ReclaimTracker reclaim;
  GrantScheduler space;
  metadata::SharedTrashScan shared_trash;
  LunFeed lun_feed;
  NewExtentQueue new_extents;
  LockWaitGraph lock_waits;
  LockReleaseChecks release_checks{*this};

  // The owner of each live generation.
  absl::flat_hash_map<Generation, Principal> member_principals;
  // When each block server last sent a request.
  absl::flat_hash_map<std::string, TimePoint> block_server_request_times;
  // Renew.activity of each live generation.
  absl::flat_hash_map<Generation, std::string> member_activities;
  // The write leases whose holders have reported a failed close of the file.
  std::map<InodeId, LeaseEpoch> failed_close_epochs;
  // The LUNs that each live scrubber cannot reach.
  std::map<Generation, std::set<LunId>> unreachable_luns;
  // The latest list that was sent, once a block server has acknowledged it.
  std::optional<std::set<std::string>> stored_retired_names;

  // The inode's write lease was released, or its queue has advanced.
  KeyedCondition<InodeId> write_lease_changed;
  KeyedCondition<InodeId> lock_released;
  // A ReleaseCheck of the inode was confirmed.
  KeyedCondition<InodeId> release_checked{runtime};
  Semaphore lock_wakeup_mutex{runtime, 1};
  KeyedCondition<Generation> fence_confirmed;

 private:
  using Pointer = std::shared_ptr<LeaderTerm>;

  static Task<void> run_timers(Pointer term);
  static Task<void> run_health_probe(Pointer term);
  static Task<void> run_reclaim(Pointer term);
  static Task<void> record_lease_durations(Pointer term);
  // Repeats the proposal until it is applied or the term ends.
  static Task<void> commit_command(Pointer term, proto::Command command);

  void add_member(Generation generation);
  void claim_quarantined_space(TimePoint now);
  void handle_fence(Generation generation);
  void add_unlinked_inodes();
  void apply_membership_effects(const proto::Command& command,
                                const metadata::Effects& effects);
  void reveal_result(const proto::Command& command,
                     const proto::MetadataResponse& response);
  void apply_inode_effects(const metadata::Effects& effects,
                           const BarrierPointer& barrier);
  void advance_timers();
  void commit_in_background(proto::Command command);

  std::atomic<bool> is_active_ = true;
  Condition timers_advanced_;
};

}  // namespace arenafs::metadata_server
