#include "tests/simulation/log_checker.h"

#include "base/checksum.h"
#include "base/counter.h"
#include "metadata/lun_routes.h"
#include "metadata/state.h"
#include "metadata/tables/snapshot.h"

namespace arenafs {
namespace {

// The digest and the invariants each scan the whole state.
constexpr uint64_t kStateCheckInterval = 64;

// Returns the error code, or else a value that identifies the created object.
uint64_t summarize_outcome(const Result<proto::MetadataResponse>& result) {
  if (result.has_error()) return ~uint64_t{to_integer(result.get_error().code)};
  const proto::MutationResult& value = result.get_value().mutation_result();
  return value.attributes().inode_id() + value.grant().epoch() +
         value.lease_epoch();
}

}  // namespace

void LogChecker::observe_command(Duration time, uint64_t log_index,
                                 const proto::Command& command,
                                 const Result<proto::MetadataResponse>& result,
                                 const metadata::StateMachine& state) {
  const uint64_t checksum = compute_checksum(
      to_bytes(command.SerializeAsString()), summarize_outcome(result));
  const bool is_sampled = log_index % kStateCheckInterval == 0;
  if (log_index > log_index_) {
    spdlog::debug("log_index={} {} -> {}", log_index,
                  spdlog::should_log(spdlog::level::debug)
                      ? command.ShortDebugString()
                      : "",
                  result.has_error() ? result.get_error().message : "success");
    time_ = time;
    log_index_ = log_index;
    const metadata::CommandOutcome outcome =
        reference_.apply_command(log_index, command);
    entries_[log_index] = {checksum,
                           is_sampled ? compute_digest(reference_) : 0};
    apply_command(command, result);
    observe_fences(outcome.effects);
    if (is_sampled) {
      for (const std::string& message : state.check_invariants()) {
        violations_.report("I6: at log_index={}: {}", log_index, message);
      }
    }
  }
  const auto entry = entries_.find(log_index);
  if (entry == entries_.end() || entry->second.checksum != checksum) {
    violations_.report("P1: replicas applied different entries at log_index={}",
                       log_index);
  } else if (is_sampled &&
             entry->second.state_digest != compute_digest(state)) {
    violations_.report("P1: state digests differ at log_index={}", log_index);
  }
}

std::optional<Duration> LogChecker::find_fence_time(
    Generation generation) const {
  const auto iterator = fence_times_.find(generation);
  if (iterator == fence_times_.end()) return std::nullopt;
  return iterator->second;
}

void LogChecker::observe_fences(const metadata::Effects& effects) {
  for (const auto& [lun_id, row] : reference_.get_state()->luns.get_rows()) {
    if (row.route.empty()) continue;
    const proto::Lun route = metadata::load_route(row);
    std::set<uint64_t> incarnations;
    for (const proto::UnfencedWriter& writer : route.unfenced_writers()) {
      incarnations.insert(writer.incarnation());
    }
    array_.set_unfenced_writers(lun_id, incarnations);
  }
  for (const Generation generation : effects.confirmed_generations) {
    array_.confirm_fence(generation);
  }
}

void LogChecker::end_generation(Generation generation) {
  fence_times_.emplace(generation, time_);
  array_.revoke_grants(log_index_, generation, /*epoch=*/0);
}

void LogChecker::apply_command(const proto::Command& command,
                               const Result<proto::MetadataResponse>& result) {
  if (command.has_mutation()) return apply_mutation(command.mutation(), result);
  if (result.has_error()) return;
  const proto::MetadataResponse& response = result.get_value();
  if (on_command_) on_command_(command, response);
  if (command.has_join()) {
    const Generation generation{response.joined().generation()};
    const Generation previous =
        std::exchange(generations_by_name_[command.join().name()], generation);
    if (previous != generation && previous != Generation{}) {
      end_generation(previous);
    }
  } else if (command.has_fence()) {
    const Generation generation{command.fence().generation()};
    if (!fence_times_.contains(generation)) ++fence_count_;
    end_generation(generation);
  } else if (command.has_retire_member()) {
    end_generation(generations_by_name_.at(command.retire_member()));
  } else if (command.has_revoke_write_lease()) {
    ++revocation_count_;
  } else if (command.has_register_lun()) {
    array_.register_lun(response.lun());
  } else if (command.has_confirm_lun()) {
    array_.confirm_lun(LunId{command.confirm_lun().lun_id()},
                       command.confirm_lun().log_index());
  } else if (command.remove_luns().step() == proto::RemoveLuns::FINISH) {
    for (const uint32_t lun_id : command.remove_luns().lun_ids())
      array_.remove_lun(LunId{lun_id});
  } else if (command.has_reclaim()) {
    for (const uint64_t inode_id : command.reclaim().inode_ids()) {
      reclaim_inode(InodeId{inode_id});
    }
  } else if (command.open_checkpoint().is_backup()) {
    backup_.open_backup(*reference_.get_state());
  } else if (command.has_trash()) {
    apply_trash_command(command.trash());
  }
}

void LogChecker::reclaim_inode(InodeId inode_id) {
  if (reference_.get_state()->retained_inodes.find_row(inode_id) != nullptr) {
    retained_ids_.insert(inode_id);
  } else {
    model_.apply_reclaim(inode_id);
  }
}

void LogChecker::apply_trash_command(const proto::TrashCommand& command) {
  if (command.has_restore()) {
    const bool was_retained =
        retained_ids_.erase(InodeId{command.restore().inode_id()}) > 0;
    if (was_retained) {
      COUNT_EVENT("simulation.trash_restored_after_reclaim");
    } else {
      COUNT_EVENT("simulation.trash_restored_before_reclaim");
    }
    return model_.apply_restore(log_index_, command.restore());
  }
  for (const InodeId inode_id : std::exchange(retained_ids_, {}))
    reclaim_inode(inode_id);
}

void LogChecker::check_scrub_report(const proto::ScrubMutation& mutation) {
  for (const proto::Damage& damage : mutation.record_verification().damages()) {
    if (damage.kind() != proto::READ_ERROR && !array_.is_damaged()) {
      violations_.report("a false finding was recorded at log_index={}",
                         log_index_);
    }
  }
  for (const std::string& message : mutation.finish_check().violations()) {
    // The report of a replica's unreadable file is true.
    if (message.find("injected read error: path=/data/replica/") !=
        std::string::npos) {
      continue;
    }
    violations_.report("the metadata check found that {}", message);
  }
}

void LogChecker::apply_mutation(const proto::Mutation& mutation,
                                const Result<proto::MetadataResponse>& result) {
  if (result.has_error(ErrorCode::kFenced) ||
      result.has_error(ErrorCode::kAborted)) {
    return;
  }
  const Generation generation{mutation.generation()};
  const auto [first_outcome, is_first] = first_outcomes_.try_emplace(
      {mutation.generation(), mutation.sequence()}, summarize_outcome(result));
  if (!is_first) {
    COUNT_EVENT("simulation.retry_in_log");
    if (first_outcome->second != summarize_outcome(result)) {
      violations_.report(
          "I6: the retry of generation={} sequence={} at log_index={} had "
          "another result",
          generation, mutation.sequence(), log_index_);
    }
    return;
  }
  if (result.has_error()) return;
  if (fence_times_.contains(generation)) {
    violations_.report("I6: log_index={} succeeded for fenced generation={}",
                       log_index_, generation);
  }
  const proto::MutationResult& value = result.get_value().mutation_result();
  check_scrub_report(mutation.scrub());
  backup_.observe_mutation(*reference_.get_state(), mutation, value);
  if (value.has_grant()) {
    array_.open_grant(value.grant(), mutation.scrub().has_claim_orphans());
  } else if (mutation.has_release_grant()) {
    array_.revoke_grants(log_index_, generation,
                         mutation.release_grant().epoch());
  } else if (mutation.has_move_extent()) {
    CHECK(!value.is_partial(), "the checker models only complete moves");
    COUNT_EVENT("simulation.extent_moved");
    array_.move_extent(generation, mutation.move_extent());
  } else if (mutation.has_leave()) {
    end_generation(generation);
  } else {
    const metadata::TrashRow* entry =
        reference_.get_state()->trash_entries.find_row(
            metadata::TrashId{log_index_});
    if (entry != nullptr && entry->cause == proto::TrashEntry::TRUNCATED) {
      model_.add_trashed_copy(log_index_,
                              InodeId{mutation.set_attributes().inode_id()},
                              entry->inode_id);
      retained_ids_.insert(entry->inode_id);
    }
    model_.apply_mutation(log_index_, mutation, value);
  }
}

}  // namespace arenafs
