#include "metadata_server/array/watermark_waits.h"

#include "base/counter.h"
#include "metadata_server/array/array_watermark_store.h"
#include "metadata_server/leader_term.h"
#include "protocol/limits.h"

namespace arenafs::metadata_server {
namespace {

constexpr Duration kPollInterval = 2ms;
constexpr Duration kEpochPollInterval = 50ms;

BarrierPointer make_unsettled_barrier(Scheduler& scheduler) {
  auto barrier = std::make_shared<Barrier>(scheduler);
  barrier->increment_count();
  return barrier;
}

}  // namespace

bool is_visible_to_applications(const proto::Command& command) {
  switch (command.mutation().operation_case()) {
    case proto::Mutation::OPERATION_NOT_SET:
      return command.has_set_quota();
    case proto::Mutation::kAcquireGrant:
    case proto::Mutation::kReleaseGrant:
    case proto::Mutation::kBarrier:
    case proto::Mutation::kReportFailedClose:
    case proto::Mutation::kReportDamage:
    case proto::Mutation::kReportDataLoss:
    case proto::Mutation::kLeave:
    case proto::Mutation::kScrub:
      return false;
    default:
      return true;
  }
}

void WatermarkWaits::Wait::settle_visibility() {
  if (const auto barrier = std::exchange(visibility_barrier, nullptr)) {
    barrier->decrement_count();
  }
}

BarrierPointer WatermarkWaits::make_barrier(uint64_t log_index,
                                            const proto::Command& command) {
  if (log_index <= term_.replica.get_watermark_index() ||
      !is_visible_to_applications(command)) {
    return nullptr;
  }
  COUNT_EVENT("metadata_server.commit_awaited_watermark");
  BarrierPointer barrier = make_unsettled_barrier(term_.runtime);
  waits_.push_back({log_index, barrier, make_unsettled_barrier(term_.runtime),
                    term_.runtime.get_time()});
  if (waits_.size() == 1) {
    term_.runtime.spawn(run_waits(term_.shared_from_this()));
  }
  return barrier;
}

BarrierPointer WatermarkWaits::extend_barrier(uint64_t log_index,
                                              BarrierPointer barrier) {
  if (waits_.empty() || waits_.back().log_index != log_index) return barrier;
  const BarrierPointer& extended = waits_.back().acknowledgement_barrier;
  if (!is_settled(barrier)) barrier->add_dependent(extended);
  return extended;
}

bool WatermarkWaits::has_overdue_wait() const {
  return !waits_.empty() &&
         term_.runtime.get_time() - waits_.front().start_time >= kMaxServerWait;
}

// A restore waits for one membership lease after it has reserved its epoch.
TimePoint WatermarkWaits::get_epoch_expiry() const {
  return store_.get_epoch_confirmation_time() + term_.timers.membership_lease;
}

bool WatermarkWaits::is_inherited_command_visible(
    raft::LogPosition position) const {
  const raft::LogPosition durable = store_.get_observations().durable.position;
  return (durable.term >= position.term && durable.index >= position.index) ||
         store_.get_write_failure_time() > inheritance_time_;
}

void WatermarkWaits::inherit_commands(const RecentChanges& recent_changes) {
  last_inherited_position_ = recent_changes.last_position;
  unlisted_position_ = recent_changes.unlisted_position;
  inheritance_time_ = term_.runtime.get_time();
  for (const auto& [position, key] : recent_changes.changes) {
    if (!is_inherited_command_visible(position)) {
      inherited_positions_[key] = position;
    }
  }
}

bool WatermarkWaits::are_inherited_keys_visible(
    std::span<const KeyDigest> read_keys) const {
  if (is_inherited_command_visible(last_inherited_position_)) return true;
  return is_inherited_command_visible(unlisted_position_) &&
         std::ranges::all_of(read_keys, [this](const KeyDigest& key) {
           const auto entry = inherited_positions_.find(key);
           return entry == inherited_positions_.end() ||
                  is_inherited_command_visible(entry->second);
         });
}

Task<Result<void>> WatermarkWaits::wait_for_inherited_keys(
    KeyDigestList read_keys, bool reads_locks) {
  const TimePoint start_time = term_.runtime.get_time();
  while (reads_locks ? !is_inherited_command_visible(last_inherited_position_)
                     : !are_inherited_keys_visible(read_keys)) {
    CO_RETURN_IF_ERROR(
        co_await sleep_before_poll(start_time,
                                   "no block server has stored the watermark "
                                   "of an entry on which the query depends"));
  }
  co_return {};
}

Task<Result<void>> WatermarkWaits::wait_for_epoch_confirmation() {
  if (!term_.is_active()) co_return make_not_leader_error();
  const TimePoint start_time = term_.runtime.get_time();
  while (term_.runtime.get_time() >= get_epoch_expiry()) {
    const Result<void> result = co_await sleep_before_poll(
        start_time, "no block server confirms the store epoch to the leader");
    if (result.has_error(ErrorCode::kSuspended)) {
      COUNT_EVENT("metadata_server.epoch_unconfirmed");
    }
    if (result.has_error()) co_return result;
  }
  co_return {};
}

Task<Result<void>> WatermarkWaits::sleep_before_poll(
    TimePoint start_time, const char* timeout_message) {
  if (term_.runtime.get_time() - start_time >= kMaxServerWait) {
    co_return Error{ErrorCode::kSuspended, timeout_message};
  }
  co_await term_.runtime.sleep_for(kEpochPollInterval);
  if (!term_.is_active()) co_return make_not_leader_error();
  co_return {};
}

Task<void> WatermarkWaits::run_waits(std::shared_ptr<LeaderTerm> term) {
  while (term->is_active() && !waits_.empty()) {
    const uint64_t watermark_index = term->replica.get_watermark_index();
    if (watermark_index >= waits_.front().log_index) {
      // Any later election then reads the watermark after this raise.
      const Result<void> confirmation = co_await term->confirm_leadership();
      if (!confirmation.has_error()) {
        settle_waits(watermark_index);
        continue;
      }
    }
    reveal_unwritable_commands();
    co_await term->runtime.sleep_for(kPollInterval);
  }
  // The waiters of an abandoned term fail with kNotLeader.
  settle_waits(UINT64_MAX);
}

void WatermarkWaits::settle_waits(uint64_t last_index) {
  for (; !waits_.empty() && waits_.front().log_index <= last_index;
       waits_.pop_front()) {
    waits_.front().settle_visibility();
    waits_.front().acknowledgement_barrier->decrement_count();
  }
}

void WatermarkWaits::reveal_unwritable_commands() {
  auto wait = std::ranges::partition_point(
      waits_, [](const Wait& entry) { return !entry.visibility_barrier; });
  for (; wait != waits_.end() &&
         wait->start_time < store_.get_write_failure_time();
       ++wait) {
    COUNT_EVENT("metadata_server.revealed_without_watermark");
    wait->settle_visibility();
  }
}

}  // namespace arenafs::metadata_server
