// What the metadata server and the administrator read from the state machine.
#include <iterator>

#include "metadata/directories.h"
#include "metadata/events.h"
#include "metadata/inodes.h"
#include "metadata/locks.h"
#include "metadata/members.h"
#include "metadata/space.h"
#include "metadata/state_machine.h"

namespace arenafs::metadata {
namespace {

proto::MemberStatus::State get_member_state(const MemberRow& member) {
  if (member.fence_index == 0) return proto::MemberStatus::LIVE;
  if (member.has_left) return proto::MemberStatus::LEFT;
  return member.is_confirmed ? proto::MemberStatus::FENCED
                             : proto::MemberStatus::FENCING;
}

template <typename Index>
uint64_t count_member_entries(const Index& index, Generation generation) {
  const auto entries = get_member_range(index, generation);
  return std::distance(entries.begin(), entries.end());
}

}  // namespace

const std::string* StateMachine::find_live_member_name(
    Generation generation) const {
  const MemberRow* member = find_live_member(*state_, generation);
  return member == nullptr ? nullptr : &member->name;
}

std::vector<MemberIdentity> StateMachine::list_live_members() const {
  std::vector<MemberIdentity> members;
  for (const auto& [generation, member] : state_->members.get_rows()) {
    if (member.fence_index == 0) {
      members.push_back({generation, member.name, member.role});
    }
  }
  return members;
}

std::vector<Generation> StateMachine::list_unreleased_members() const {
  std::vector<Generation> generations;
  for (const auto& [generation, member] : state_->members.get_rows()) {
    if (member.fence_index != 0 && !member.is_released) {
      generations.push_back(generation);
    }
  }
  return generations;
}

Result<proto::FenceProgress> StateMachine::get_fence_progress(
    const proto::FenceMember& request) const {
  const std::optional<Generation> latest =
      find_latest_generation(*state_, request.name());
  if (!latest) {
    return make_error(ErrorCode::kNotFound, "no member has name={}",
                      request.name());
  }
  const Generation generation =
      request.generation() == 0 ? *latest : Generation{request.generation()};
  const MemberRow* member = state_->members.find_row(generation);
  if (generation > *latest ||
      (member != nullptr && member->name != request.name())) {
    return make_error(ErrorCode::kNotFound, "name={} never had generation={}",
                      request.name(), generation);
  }
  proto::FenceProgress progress;
  progress.set_generation(to_integer(generation));
  // A generation is forgotten only after its confirmation.
  progress.set_is_confirmed(member == nullptr || member->is_confirmed);
  return progress;
}

std::optional<WriteLease> StateMachine::find_write_lease(
    InodeId inode_id) const {
  const WriteLeaseRow* lease = state_->write_leases.find_row(inode_id);
  if (lease == nullptr) return std::nullopt;
  return WriteLease{lease->generation, lease->epoch};
}

std::vector<LockConflict> StateMachine::list_lock_conflicts(
    Generation generation, const proto::FileLock& lock) const {
  return metadata::list_lock_conflicts(*state_, generation, lock, kMaxUint64,
                                       ConflictScope::kMember);
}

std::vector<InodeId> StateMachine::list_unlinked_inodes(
    InodeId after_id, size_t max_count) const {
  const auto& unlinked = state_->indexes.unlinked_inode_ids;
  std::vector<InodeId> inode_ids;
  for (auto iterator = unlinked.upper_bound(after_id);
       iterator != unlinked.end() && inode_ids.size() < max_count; ++iterator) {
    inode_ids.push_back(*iterator);
  }
  return inode_ids;
}

bool StateMachine::is_unlinked(InodeId inode_id) const {
  return state_->indexes.unlinked_inode_ids.contains(inode_id);
}

std::optional<std::string> StateMachine::find_path(InodeId inode_id) const {
  return metadata::find_path(*state_, inode_id);
}

std::optional<proto::Lun> StateMachine::find_lun(LunId lun_id) const {
  const LunRow* lun = state_->luns.find_row(lun_id);
  if (lun == nullptr) return std::nullopt;
  return describe_lun(lun_id, *lun);
}

proto::LunChanges StateMachine::get_lun_state(LunId lun_id) const {
  proto::LunChanges changes;
  changes.set_log_index(get_applied_index());
  changes.set_is_complete(true);
  changes.set_needs_confirmation(needs_confirmation(lun_id));
  for (MemberIdentity& identity : list_live_members()) {
    proto::LunChanges::Member& member = *changes.add_live_members();
    member.set_generation(to_integer(identity.generation));
    member.set_name(std::move(identity.name));
  }
  for (const auto& [generation, address] : state_->indexes.open_grants) {
    if (get_lun_id(address) == lun_id) {
      *changes.add_opened_grants() = describe_grant(*state_, address);
    }
  }
  return changes;
}

bool StateMachine::needs_confirmation(LunId lun_id) const {
  const LunRow* lun = state_->luns.find_row(lun_id);
  return lun != nullptr &&
         (lun->confirmed_index < state_->globals.last_fence_index ||
          !get_revoked_arenas(*state_, lun_id).empty());
}

std::vector<GrantId> StateMachine::list_open_grants(
    Generation generation) const {
  std::vector<GrantId> grants;
  for (const auto& [holder, address] :
       get_member_range(state_->indexes.open_grants, generation)) {
    grants.push_back({address, holder, state_->grants.get_row(address).epoch});
  }
  return grants;
}

PendingSpace StateMachine::get_pending_space() const {
  PendingSpace space{
      .revoked_grant_count = state_->indexes.revoked_arena_addresses.size(),
      .unlinked_inode_count = state_->indexes.unlinked_inode_ids.size()};
  for (const auto& [address, grant] : state_->grants.get_rows()) {
    space.granted_free_bytes += state_->arenas.get_row(address).free_bytes;
  }
  return space;
}

proto::ClusterStatus StateMachine::get_status() const {
  proto::ClusterStatus status;
  for (const auto& [name, generation] : state_->indexes.member_names) {
    if (find_latest_generation(*state_, name) != generation) continue;
    const Indexes& indexes = state_->indexes;
    const MemberRow& row = state_->members.get_row(generation);
    if (row.is_name_retired) continue;
    proto::MemberStatus& member = *status.add_members();
    member.set_name(name);
    member.set_state(get_member_state(row));
    member.set_generation(to_integer(generation));
    member.set_role(row.role);
    member.set_arena_count(
        count_member_entries(indexes.open_grants, generation));
    member.set_write_lease_count(
        count_member_entries(indexes.leased_inodes, generation));
    member.set_locked_inode_count(
        count_member_entries(indexes.locked_inodes, generation));
  }
  status.set_fence_count(state_->globals.confirmed_fence_count);
  const EventSummaryRow& events = state_->globals.event_summary;
  status.set_event_count(state_->globals.last_event_id);
  status.set_failed_close_count(events.failed_close_count);
  store_time(events.last_fence_time, *status.mutable_last_fence_time());
  store_time(events.last_failed_close_time,
             *status.mutable_last_failed_close_time());
  store_time(events.last_backup_time, *status.mutable_last_backup_time());
  *status.mutable_usage() = get_usage(*state_);
  for (const auto& [lun_id, lun] : state_->luns.get_rows()) {
    *status.add_luns() = describe_lun(lun_id, lun);
  }
  return status;
}

proto::EventList StateMachine::list_events(
    const proto::ListEvents& request) const {
  return metadata::list_events(*state_, request);
}

}  // namespace arenafs::metadata
