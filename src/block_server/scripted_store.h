#pragma once

#include <algorithm>
#include <map>
#include <optional>
#include <string>
#include <vector>

#include "net/server.h"
#include "protocol/limits.h"
#include "protocol/metadata.pb.h"
#include "runtime/synchronization.h"

namespace arenafs::block {

// The part of the metadata service that a block server uses, for tests. Each
// mutator is one log entry. Every LUN receives every grant.
class ScriptedStore {
 public:
  ScriptedStore(Runtime& runtime, const Key& key, std::string volume_id)
      : runtime_(runtime),
        appended_(runtime),
        server_(runtime, key, std::move(volume_id)) {
    server_.add_service<proto::MetadataRequest, proto::MetadataResponse>(
        ServiceId::kMetadata,
        std::bind_front(&ScriptedStore::handle_request, this));
  }

  Result<void> listen(const std::string& address) {
    return server_.listen(address);
  }

  uint64_t add_member(const std::string& name) {
    proto::LunChanges& entry = append_entry();
    auto& member = *entry.add_live_members();
    member.set_generation(entry.log_index());
    member.set_name(name);
    return entry.log_index();
  }

  proto::Grant open_grant(uint64_t generation, uint64_t address,
                          uint64_t length) {
    proto::LunChanges& entry = append_entry();
    proto::Grant& grant = *entry.add_opened_grants();
    grant.set_generation(generation);
    grant.set_epoch(entry.log_index());
    proto::Range& range = *grant.add_ranges();
    range.set_address(address);
    range.set_length(length);
    return grant;
  }

  uint64_t fence_generation(uint64_t generation) {
    append_entry().add_fenced_generations(generation);
    return last_removal_index_ = log_.size();
  }

  uint64_t revoke_grant(const proto::Grant& grant) {
    append_entry().add_revoked_grant_epochs(grant.epoch());
    return last_removal_index_ = log_.size();
  }

  // Commits a registration, also on behalf of another process.
  Result<proto::Lun> register_lun(const proto::RegisterLun& request) {
    proto::Lun& lun = luns[request.lun().lun_id()];
    if (request.require_same_address() &&
        lun.server_address() != request.lun().server_address()) {
      return make_error(ErrorCode::kFailedPrecondition, "the LUN has moved");
    }
    reported_index = request.highest_seen_index();
    lun = request.lun();
    lun.set_incarnation(append_entry().log_index());
    return lun;
  }

  std::map<uint32_t, proto::Lun> luns;
  std::map<uint32_t, uint64_t> confirmed_indexes;
  // From the latest registration.
  uint64_t reported_index = 0;
  // Those of LUN 0.
  proto::RecentExtents recent_extents;
  bool is_leader = true;
  bool sends_complete_states = false;
  // If set, watches get the complete state at this old index.
  std::optional<uint64_t> rollback_index;

 private:
  proto::LunChanges& append_entry() {
    log_.emplace_back();
    log_.back().set_log_index(log_.size());
    appended_.notify_all();
    return log_.back();
  }

  proto::LunChanges merge_entries(uint64_t after_index,
                                  uint64_t last_index) const {
    proto::LunChanges changes;
    for (uint64_t index = after_index; index < last_index; ++index) {
      changes.MergeFrom(log_[index]);
    }
    changes.set_log_index(last_index);
    return changes;
  }

  proto::LunChanges get_complete_state(uint64_t log_index) const {
    const proto::LunChanges history = merge_entries(0, log_index);
    proto::LunChanges state;
    state.set_log_index(log_index);
    state.set_is_complete(true);
    for (const auto& member : history.live_members()) {
      if (std::ranges::count(history.fenced_generations(),
                             member.generation()) == 0) {
        *state.add_live_members() = member;
      }
    }
    for (const proto::Grant& grant : history.opened_grants()) {
      if (std::ranges::count(history.revoked_grant_epochs(), grant.epoch()) ==
          0) {
        *state.add_opened_grants() = grant;
      }
    }
    return state;
  }

  Result<void> check_incarnation(uint32_t lun_id, uint64_t incarnation) {
    if (luns[lun_id].incarnation() == incarnation) return {};
    return make_error(ErrorCode::kFailedPrecondition, "superseded");
  }

  Task<Result<proto::LunChanges>> watch_lun(const proto::WatchLun& watch) {
    if (watch.after_index() == log_.size()) {
      co_await appended_.wait(runtime_.get_time() + kMaxServerWait);
    }
    CO_RETURN_IF_ERROR(check_incarnation(watch.lun_id(), watch.incarnation()));
    if (rollback_index) co_return get_complete_state(*rollback_index);
    proto::LunChanges changes =
        sends_complete_states || watch.after_index() == 0
            ? get_complete_state(log_.size())
            : merge_entries(watch.after_index(), log_.size());
    changes.set_needs_confirmation(last_removal_index_ >
                                   confirmed_indexes[watch.lun_id()]);
    co_return changes;
  }

  Task<Result<Reply<proto::MetadataResponse>>> handle_request(
      const Principal& /*principal*/, proto::MetadataRequest request,
      Buffer /*payload*/) {
    Reply<proto::MetadataResponse> reply;
    if (request.has_get_replica_status()) {
      reply.message.mutable_replica_status()->set_term(1);
      reply.message.mutable_replica_status()->set_is_leader(is_leader);
    } else if (!is_leader) {
      co_return make_error(ErrorCode::kNotLeader, "no leader");
    } else if (request.has_register_lun()) {
      CO_ASSIGN_OR_RETURN(*reply.message.mutable_lun(),
                          register_lun(request.register_lun()));
    } else if (request.has_watch_lun()) {
      CO_ASSIGN_OR_RETURN(*reply.message.mutable_lun_changes(),
                          co_await watch_lun(request.watch_lun()));
    } else if (request.has_list_recent_extents()) {
      if (request.list_recent_extents().lun_id() == 0)
        *reply.message.mutable_recent_extents() = recent_extents;
    } else if (request.has_release_lun()) {
      luns[request.release_lun().lun_id()].set_is_released(true);
    } else {
      const proto::ConfirmLun& confirmation = request.confirm_lun();
      CO_RETURN_IF_ERROR(
          check_incarnation(confirmation.lun_id(), confirmation.incarnation()));
      uint64_t& index = confirmed_indexes[confirmation.lun_id()];
      index = std::max(index, confirmation.log_index());
    }
    co_return reply;
  }

  Runtime& runtime_;
  Condition appended_;
  // The entry with log index N is at N - 1.
  std::vector<proto::LunChanges> log_;
  uint64_t last_removal_index_ = 0;
  Server server_;
};

}  // namespace arenafs::block
