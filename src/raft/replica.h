#pragma once

#include <memory>
#include <string>

#include "base/result.h"
#include "net/credentials.h"
#include "net/server.h"
#include "raft/application.h"
#include "raft/core/configuration.h"
#include "raft/options.h"
#include "raft/witness/watermark_store.h"
#include "runtime/runtime.h"

namespace arenafs::raft {

// Creates the initial state of a founding replica in `options.directory`. A new
// group starts once all its members are formatted and running. kAlreadyExists
// if the directory holds a replica, unless `force` is set, which erases it.
// kBusy if a running replica has locked it.
Task<Result<void>> format_replica(Runtime& runtime, ReplicaOptions options,
                                  bool force = false);

// Returns the error that format_replica() would, and changes nothing.
Task<Result<void>> check_replica_formattable(Runtime& runtime,
                                             ReplicaOptions options,
                                             bool force = false);

enum class ReplicaRole { kRecovering, kFollower, kCandidate, kLeader };

struct ReplicaStatus {
  // kLeader exactly when Replica::is_leader().
  ReplicaRole role = ReplicaRole::kRecovering;
  uint64_t term = 0;
  // Empty if unknown.
  std::string leader_name;
  uint64_t last_index = 0;
  uint64_t commit_index = 0;
  uint64_t applied_index = 0;
  uint64_t snapshot_index = 0;
  // What a recovering replica waits for, or why its storage has failed.
  std::string recovery_reason;
  // Set while a log write is stalled or retried, as on a full disk, while a
  // file is damaged, and while the leader has no witness.
  std::string log_problem;
  // Empty unless the last verification of the files found damage.
  std::string file_damage;
  // The `log_index` of the earliest unfinished request for one, or zero.
  uint64_t pending_verification_index = 0;
};

// One member of a Raft group. See docs/consensus.md.
//
// The constructor's reference arguments must outlive the replica, and the
// runtime must stop its tasks before the replica is destroyed.
class Replica {
 public:
  // Registers ServiceId::kRaft on `server`. The caller listens.
  Replica(Runtime& runtime, ReplicaOptions options, const Key& cluster_key,
          Server& server, WatermarkStore& watermark_store,
          Application& application);
  ~Replica();

  // Locks and reads the directory, restores the newest snapshot and spawns the
  // replica's tasks. Does not wait for a leader. A missing, empty or damaged
  // directory is not an error: it is filled from the other replicas.
  //
  // Errors:
  //   kBusy:               another process has locked the directory.
  //   kFailedPrecondition: it belongs to another volume or replica.
  //   kNotSupported:       its format version is unknown.
  //   kInvalidArgument:    `options.name` is not in `options.members`.
  Task<Result<void>> start();

  // True from Application::on_leadership_gained() until the replica steps down,
  // which on_leadership_lost() reports shortly afterwards.
  bool is_leader() const;

  // Appends `command` to the log and returns its position without waiting.
  // Proposals are batched. After an error the command is never applied.
  //
  // Errors:
  //   kNotLeader:       !is_leader(), or a leadership transfer is in progress.
  //   kBusy:            the backlog exceeds `options.max_backlog_size`.
  //   kInvalidArgument: `command` is empty or larger than kMaxRecordSize.
  Result<LogPosition> propose(std::string command);

  // Completes once a majority has confirmed this leadership after the call. It
  // waits for no disk and no apply. Concurrent calls share a round. Returns
  // kNotLeader if the leadership ends first, which takes at most two election
  // timeouts without a majority.
  Task<Result<void>> confirm_leadership();

  // Like confirm_leadership(), and also waits until every entry that was
  // committed before the call is applied. A read that follows is linearizable.
  Task<Result<void>> wait_for_read_index();

  // Whether this replica leads, has heard from a majority within half an
  // election timeout, and has no proposal waiting behind a
  // stalled commit.
  bool is_leader_healthy() const;

  // Whether the log has the entry at `position`, or has compacted its index.
  // Requires a successful start().
  bool has_entry(LogPosition position) const;

  // The highest ReplicaOptions::state_size_limit that this replica and a
  // majority of the voters reach. Only the voters that answer count.
  uint64_t compute_state_size_limit() const;

  // The bytes of the entries that are not yet both applied and durable here.
  uint64_t get_backlog_size() const;
  uint64_t get_applied_index() const;
  // Requires a successful start().
  uint64_t get_last_index() const;
  // Whether this replica leads, and the network delays a majority's answer by
  // Timing::long_round_trip.
  bool has_long_round_trip() const;

  // Starts to hand the leadership to `target_name`, or to the most complete
  // follower if it is empty, and gives up after one election timeout. Errors
  // are kNotLeader, and kUnavailable if the target is not an active follower.
  Result<void> transfer_leadership(const std::string& target_name = "");

  // Waits for a log write, and starts one of zeros if the log is idle.
  // If the disk is stalled, returns once get_status() reports that.
  Task<void> probe_disk();

  // Never campaigns again. A leader hands over first, if a follower can take
  // over: this waits until another replica leads, or until `deadline`.
  Task<void> resign(TimePoint deadline);

  // The last one in the log. Requires a successful start().
  const Configuration& get_configuration() const;
  // The following three require is_leader(). See Leadership.
  bool is_configuration_stable() const;
  bool can_start_lag() const;
  std::string get_member_problem(size_t member_index) const;

  // Appends `successor`, an edit of get_configuration() that one of the
  // functions of membership_change.h has returned. Does not wait for its
  // commit.
  //
  // Errors:
  //   kNotLeader:  !is_leader().
  //   kBusy:       another change is in progress, or a new voter is behind.
  //   kWouldBlock: too few voters or witnesses are available to commit it.
  Task<Result<void>> change_configuration(Configuration successor);

  // Reads the snapshot and the log back in the background. The status then
  // reports any damage. `log_index` is positive and identifies the request.
  void request_file_verification(uint64_t log_index);

  ReplicaStatus get_status() const;

 private:
  class Implementation;

  std::unique_ptr<Implementation> implementation_;
};

}  // namespace arenafs::raft
