#pragma once

#include <functional>
#include <map>
#include <set>

#include "metadata/state_machine.h"
#include "tests/simulation/backup_checker.h"
#include "tests/simulation/file_system_model.h"

namespace arenafs {

// Observes every command that any replica applies. Checks that all replicas
// apply one sequence with equal results, also after restarts, and passes the
// first application of each command to the other checkers.
class LogChecker {
 public:
  LogChecker(ViolationLog& violations, FileSystemModel& model,
             ArrayChecker& array)
      : violations_(violations), model_(model), array_(array) {}

  // `state` is the replica's, after the command.
  void observe_command(Duration time, uint64_t log_index,
                       const proto::Command& command,
                       const Result<proto::MetadataResponse>& result,
                       const metadata::StateMachine& state);

  // Is called after the first successful application of each command other
  // than a mutation.
  using CommandObserver = std::function<void(const proto::Command&,
                                             const proto::MetadataResponse&)>;
  void set_command_observer(CommandObserver observer) {
    on_command_ = std::move(observer);
  }

  // The result of the observed sequence on a state machine that never restarts.
  const metadata::StateMachine& get_reference_state() const {
    return reference_;
  }
  // Returns the time at which `generation` ended in the log.
  std::optional<Duration> find_fence_time(Generation generation) const;
  // Counts the Fence commands that ended a generation.
  uint64_t get_fence_count() const { return fence_count_; }
  uint64_t get_revocation_count() const { return revocation_count_; }

 private:
  struct Entry {
    // Of the command and its result.
    uint64_t checksum = 0;
    // Zero unless the index is sampled.
    uint64_t state_digest = 0;
  };

  void apply_command(const proto::Command& command,
                     const Result<proto::MetadataResponse>& result);
  void apply_mutation(const proto::Mutation& mutation,
                      const Result<proto::MetadataResponse>& result);
  void apply_trash_command(const proto::TrashCommand& command);
  // The data of a file in the trash stays protected until its purge.
  void reclaim_inode(InodeId inode_id);
  void check_scrub_report(const proto::ScrubMutation& mutation);
  void observe_fences(const metadata::Effects& effects);
  void end_generation(Generation generation);

  ViolationLog& violations_;
  FileSystemModel& model_;
  ArrayChecker& array_;
  BackupChecker backup_{violations_};
  metadata::StateMachine reference_;
  CommandObserver on_command_;
  std::map<uint64_t, Entry> entries_;
  std::map<std::string, Generation> generations_by_name_;
  std::map<Generation, Duration> fence_times_;
  // The first outcome of each (generation, sequence).
  std::map<std::pair<uint64_t, uint64_t>, uint64_t> first_outcomes_;
  std::set<InodeId> retained_ids_;
  uint64_t fence_count_ = 0;
  uint64_t revocation_count_ = 0;
  // Of the command that is being applied.
  Duration time_{0};
  uint64_t log_index_ = 0;
};

}  // namespace arenafs
