#include "block_server/ownership/store_follower.h"

#include <spdlog/spdlog.h>

#include "base/counter.h"
#include "base/store_epoch.h"
#include "protocol/limits.h"

namespace arenafs::block {
namespace {

constexpr Duration kCallTimeout = 2 * kMaxServerWait;
constexpr Duration kRetryInterval = 200ms;
// Several elections fit in it.
constexpr Duration kIsolationThreshold = 15s;

}  // namespace

StoreFollower::StoreFollower(Runtime& runtime, LeaderChannel& leader,
                             const BlockServerConfig& server,
                             ReservedArea& reserved_area, Disk& disk)
    : runtime_(runtime),
      leader_(leader),
      server_(server),
      reserved_area_(reserved_area),
      disk_(disk),
      copy_verifier_(runtime, leader, reserved_area, disk),
      table_changed_(runtime),
      confirmation_possible_(runtime),
      table_(confirmation_possible_) {}

void StoreFollower::set_path(std::unique_ptr<LunPath> path,
                             PathFollower& paths) {
  path_ = std::move(path);
  paths_ = &paths;
  reserved_area_.get_ownership().use_fence(is_preferred_path());
}

bool StoreFollower::has_usable_path() const {
  return path_ && path_->is_committed() && !is_refused_ &&
         reserved_area_.get_ownership().get_abandonment_reason().empty();
}

std::string_view StoreFollower::find_storage_problem() const {
  // A sync on a busy disk can take seconds without a sign of progress. A lost
  // path stalls the probe too, which the leader notices sooner.
  constexpr Duration kMaxCallIdleDuration = 10s;
  if (!reserved_area_.get_ownership().is_storage_readable())
    return "cannot read the storage";
  if (disk_.has_write_error()) return "cannot write the storage";
  if (std::max(disk_.get_write_idle_duration(),
               disk_.get_probe_idle_duration()) >= kMaxCallIdleDuration)
    return "has a stalled disk call";
  return "";
}

proto::WatchPaths::Path StoreFollower::describe_path_health() const {
  proto::WatchPaths::Path health;
  health.set_is_usable(!is_refused_ && !path_->is_registration_lost() &&
                       find_storage_problem().empty());
  health.set_has_slow_storage(has_slow_storage());
  health.set_has_undrained_request(!is_open_ && table_.get_drained_index() <
                                                    table_.get_log_index());
  health.set_storage_idle_ms(static_cast<uint32_t>(
      std::min<int64_t>(disk_.get_probe_idle_duration() / 1ms, UINT32_MAX)));
  return health;
}

void StoreFollower::spawn_tasks() {
  if (path_) {
    paths_->add_path(LunId{reserved_area_.get_label().lun_id()}, *path_,
                     [this] { return describe_path_health(); });
    runtime_.spawn(run_sync_recovery());
    runtime_.spawn(storage_monitor_.run_checks());
  }
  runtime_.spawn(run_watcher());
  runtime_.spawn(run_confirmer());
  runtime_.spawn(run_space_checker());
  runtime_.spawn(run_owner_checker());
}

uint64_t StoreFollower::get_base_index() const {
  return get_epoch_base(reserved_area_.get_reserved_epoch());
}

bool StoreFollower::is_open() const {
  return is_open_ && table_.get_log_index() >= get_base_index();
}

std::string StoreFollower::describe_closure() const {
  if (reserved_area_.get_highest_seen_index() < get_base_index()) {
    return "closed: the store was restored, see `arenafs backup adopt`";
  }
  if (has_usable_path() && path_->is_standby()) {
    if (paths_->get_route_age() >= kIsolationThreshold)
      return "the standby cannot follow the metadata store";
    const std::string_view problem = find_storage_problem();
    return problem.empty() ? "" : fmt::format("the standby {}", problem);
  }
  return "closed: " + (last_error_message_.empty()
                           ? "waiting for the metadata store"
                           : last_error_message_);
}

// The restored store does not know the grants of the lost log entries, so no
// confirmation orders their writes before those of its own grants.
Task<Result<void>> StoreFollower::adopt_reserved_epoch() {
  const TimePoint deadline = runtime_.get_time() + kMaxServerWait;
  const uint64_t base_index = get_base_index();
  if (table_.get_log_index() < base_index) {
    proto::LunChanges changes;
    changes.set_log_index(base_index);
    changes.set_is_complete(true);
    table_.apply_changes(changes);
    close_lun();
  }
  while (table_.get_drained_index() < base_index) {
    const bool is_notified = co_await confirmation_possible_.wait(deadline);
    if (!is_notified) {
      co_return make_error(ErrorCode::kUnavailable,
                           "LUN {} still has requests of an earlier store "
                           "epoch on its disk: repeat the adoption",
                           reserved_area_.get_label().lun_id());
    }
  }
  if (!is_preferred_path()) co_return {};
  co_return co_await reserved_area_.store_seen_index(base_index, deadline);
}

bool StoreFollower::serves_as_standby(const Claim& claim) const {
  return !claim.write && !is_open() && has_usable_path();
}

Result<AdmissionTable::Admission> StoreFollower::admit_request(
    const Claim& claim) {
  if (serves_as_standby(claim)) {
    return paths_->get_standby_admission().admit_read(claim, get_base_index());
  }
  RETURN_IF_ERROR(reserved_area_.get_ownership().check_confirmed());
  if (is_open()) return table_.admit_request(claim);
  return make_error(ErrorCode::kUnavailable, "LUN {} is closed",
                    reserved_area_.get_label().lun_id());
}

Task<Result<void>> StoreFollower::check_claim(const Claim& claim) {
  Ownership& ownership = reserved_area_.get_ownership();
  if (!serves_as_standby(claim) && ownership.check_confirmed().has_error()) {
    CO_RETURN_IF_ERROR(co_await ownership.wait_until_confirmed());
  }
  const TimePoint deadline = runtime_.get_time() + kMaxServerWait;
  while (is_open() && admit_request(claim).has_error(ErrorCode::kUnavailable)) {
    COUNT_EVENT("block.catch_up_waited");
    const bool is_notified = co_await table_changed_.wait(deadline);
    if (is_notified) continue;
    is_lagging_ = true;
    break;
  }
  if (serves_as_standby(claim)) {
    CO_RETURN_IF_ERROR(
        co_await paths_->get_standby_admission().refresh_members());
  }
  CO_RETURN_IF_ERROR(admit_request(claim));
  co_return {};
}

Task<Result<proto::MetadataResponse>> StoreFollower::call_store(
    const proto::MetadataRequest& request) {
  return leader_.call(request, runtime_.get_time() + kCallTimeout);
}

Task<void> StoreFollower::back_off(Error error) {
  // The channel paces its own search for a leader.
  const bool needs_delay = !is_transport_error(error);
  if (error.message != last_error_message_) {
    spdlog::log(needs_delay ? spdlog::level::err : spdlog::level::warn,
                "LUN {} ({}) cannot follow the metadata store: {}",
                reserved_area_.get_label().lun_id(),
                is_open_ ? "open" : "closed", error.message);
    last_error_message_ = std::move(error.message);
  }
  if (needs_delay) co_await runtime_.sleep_for(kRetryInterval);
}

proto::LunAttachment StoreFollower::describe_attachment() const {
  proto::LunAttachment attachment;
  attachment.set_is_attached(true);
  attachment.set_uuid(reserved_area_.get_label().uuid());
  attachment.set_is_open(is_open());
  if (!is_open()) attachment.set_problem(describe_closure());
  attachment.set_is_refused(is_refused_);
  attachment.set_server_name(server_.name);
  attachment.set_server_address(server_.address);
  *attachment.mutable_host() = reserved_area_.get_ownership().get_host();
  return attachment;
}

Task<Result<proto::LunAttachment>> StoreFollower::inspect_lun(
    proto::InspectLun request) {
  is_move_target_ |= request.verifies_recent_extents();
  if (request.accepts_missing_extents()) {
    copy_verifier_.accept_missing_extents();
    is_refused_ = false;
  } else if (request.verifies_recent_extents() && !is_open()) {
    CO_RETURN_IF_ERROR(co_await copy_verifier_.verify_extents());
  }
  co_return describe_attachment();
}

Duration StoreFollower::get_lag() const {
  return is_lagging_ ? runtime_.get_time() - last_change_time_ : Duration();
}

std::string StoreFollower::get_health_error() const {
  if (last_error_message_.empty() ||
      runtime_.get_time() - last_change_time_ < kIsolationThreshold)
    return "";
  return "cannot follow the metadata store: " + last_error_message_;
}

Task<Result<void>> StoreFollower::release_lun(TimePoint deadline) {
  const bool was_open = is_open();
  is_stopping_ = true;
  reserved_area_.get_ownership().abandon("the block server is stopping");
  close_lun();
  if (!was_open) co_return {};
  CO_RETURN_IF_ERROR(co_await drain_lun(deadline));
  // Without the record, a successor only waits for its registration.
  const std::string identity = path_ ? path_->get_description().identity() : "";
  std::ignore =
      co_await reserved_area_.get_ownership().record_release(identity);
  co_return co_await send_release(incarnation_, deadline);
}

Task<Result<void>> StoreFollower::send_release(uint64_t incarnation,
                                               TimePoint deadline) {
  return send_lun_release(leader_, LunId{reserved_area_.get_label().lun_id()},
                          incarnation, deadline);
}

Task<Result<void>> StoreFollower::drain_lun(TimePoint deadline) {
  // An empty state removes every generation, which starts to drain them.
  proto::LunChanges empty_state;
  empty_state.set_log_index(table_.get_log_index() + 1);
  empty_state.set_is_complete(true);
  table_.apply_changes(empty_state);
  while (table_.get_drained_index() < empty_state.log_index()) {
    const bool is_notified = co_await confirmation_possible_.wait(deadline);
    if (!is_notified) {
      co_return Error{ErrorCode::kTimeout, "requests are still on the disk"};
    }
  }
  co_return co_await disk_.settle_writes(deadline);
}

Task<void> StoreFollower::repeat_drain(uint64_t incarnation) {
  while (!is_stopping_) {
    co_await runtime_.sleep_for(kRetryInterval);
    COUNT_EVENT("block.drain_repeated");
    const Result<void> settled = co_await disk_.settle_writes(kNoDeadline);
    if (!settled.has_error()) co_return co_await report_drain(incarnation);
  }
}

// The store withholds the space that this server could still write.
Task<void> StoreFollower::report_drain(uint64_t incarnation) {
  if (path_) path_->end_incarnation(incarnation);
  while (true) {
    const Result<void> result =
        co_await send_release(incarnation, runtime_.get_time() + kCallTimeout);
    if (!result.has_error() || !is_transport_error(result.get_error()))
      co_return;
    co_await runtime_.sleep_for(kRetryInterval);
  }
}

// Dirty pages must not reach the medium after a successor has opened the LUN.
Task<void> StoreFollower::close_lun_for_owner() {
  const bool was_open = is_open_;
  if (path_ && is_registered_ && !was_open)
    path_->end_incarnation(incarnation_);
  close_lun();
  if (!was_open) co_return;
  const uint64_t incarnation = incarnation_;
  const Result<void> drained = co_await drain_lun(kNoDeadline);
  runtime_.spawn(drained.has_error() ? repeat_drain(incarnation)
                                     : report_drain(incarnation));
}

// Without its incarnation, no member can flush the writes that were lost.
Task<void> StoreFollower::clear_write_errors() {
  incarnation_ = 0;
  co_await disk_.clear_write_errors();
}

Task<void> StoreFollower::run_sync_recovery() {
  // Leaves the leader time for a move. A sync without dirty pages can succeed
  // on a path that fails every write.
  constexpr Duration kRecoveryDelay = 4s;
  constexpr Duration kCheckInterval = 500ms;
  const auto needs_recovery = [this] {
    return is_open_ && disk_.has_sync_error();
  };
  while (!is_stopping_) {
    co_await runtime_.sleep_for(kCheckInterval);
    if (!needs_recovery()) continue;
    co_await runtime_.sleep_for(kRecoveryDelay);
    if (!needs_recovery()) continue;
    const Result<void> settled = co_await disk_.settle_writes(kNoDeadline);
    if (settled.has_error() || !needs_recovery()) continue;
    COUNT_EVENT("block.reopened_after_sync_error");
    co_await close_lun_for_owner();
  }
}

void StoreFollower::close_lun() {
  is_open_ = false;
  is_registered_ = false;
  reserved_area_.set_serving(false);
  table_changed_.notify_all();
}

Task<void> StoreFollower::run_watcher() {
  while (!is_stopping_) {
    if (reserved_area_.get_ownership().is_owned_elsewhere() ||
        (path_ && path_->is_registration_lost())) {
      co_await close_lun_for_owner();
    }
    Task<Result<void>> step = is_registered_ ? watch_changes() : follow_route();
    const Result<void> result = co_await step;
    if (result.has_error()) co_await back_off(result.get_error());
  }
}

Task<Result<void>> StoreFollower::follow_route() {
  if (!path_) co_return co_await register_lun();
  if (path_->is_registration_lost()) {
    // The flush fails without a registration, and the next incarnation makes
    // the members send those writes again.
    if (incarnation_ != 0) std::ignore = co_await drain_lun(kNoDeadline);
    incarnation_ = 0;
    co_await reserved_area_.wait_for_writes();
    CO_RETURN_IF_ERROR(co_await path_->register_writer());
    co_await clear_write_errors();
  } else if (disk_.has_write_error()) {
    // Another task can have closed the LUN.
    while (table_.get_drained_index() < table_.get_log_index())
      co_await confirmation_possible_.wait();
    const Result<void> settled = co_await disk_.settle_writes(kNoDeadline);
    if (!settled.has_error()) co_await clear_write_errors();
  }
  if (is_refused_) {
    // The owner can have reused an extent's space during its verification.
    co_await runtime_.sleep_for(kCallTimeout);
    copy_verifier_.forget_finding();
  } else if (!path_->needs_registration()) {
    co_await path_->wait_for_route();
    co_return {};
  }
  if (!path_->needs_registration() && !path_->is_committed()) co_return {};
  co_return co_await register_lun();
}

proto::RegisterLun StoreFollower::make_registration() const {
  const proto::LunLabel& label = reserved_area_.get_label();
  proto::RegisterLun registration;
  registration.set_highest_seen_index(reserved_area_.get_highest_seen_index());
  // A delayed registration from this address can supersede the incarnation, and
  // must not close the LUN for good. Another server's registration must.
  registration.set_require_same_address(path_ ? path_->was_committed()
                                              : incarnation_ != 0);
  proto::Lun& lun = *registration.mutable_lun();
  lun.set_lun_id(label.lun_id());
  lun.set_uuid(label.uuid());
  lun.set_first_arena_offset(label.first_arena_offset());
  lun.set_arena_size(label.arena_size());
  lun.set_arena_count(label.arena_count());
  lun.set_server_name(server_.name);
  lun.set_server_address(server_.address);
  *lun.mutable_host() = reserved_area_.get_ownership().get_host();
  lun.set_is_released(reserved_area_.get_ownership().is_earlier_boot_drained());
  if (path_) *lun.add_paths() = path_->get_description();
  return registration;
}

Task<Result<void>> StoreFollower::check_same_store(TimePoint deadline) {
  if (reserved_area_.get_highest_seen_index() == 0 ||
      runtime_.get_time() >= deadline)
    co_return {};
  // The listing is empty, and only tries the registration.
  proto::MetadataRequest request;
  request.mutable_list_recent_extents()->set_start_offset(UINT64_MAX);
  *request.mutable_list_recent_extents()->mutable_registration() =
      make_registration();
  const auto response = co_await leader_.call(request, deadline);
  if (response.has_error(ErrorCode::kAlreadyExists))
    co_return response.get_error();
  co_return {};
}

Task<Result<void>> StoreFollower::register_lun() {
  // A restored store accepts the first server that registers an adopted LUN.
  if (!path_ && reserved_area_.get_ownership().is_owned_elsewhere() &&
      !is_move_target_ && get_base_index() > 0 &&
      reserved_area_.get_highest_seen_index() == get_base_index()) {
    co_return Error{ErrorCode::kFailedPrecondition,
                    "another block server has adopted it"};
  }
  proto::MetadataRequest request;
  *request.mutable_register_lun() = make_registration();
  const Result<void> verified =
      co_await copy_verifier_.verify_before(request.register_lun());
  Result<proto::MetadataResponse> response = proto::MetadataResponse();
  if (verified.has_error()) {
    response = verified.get_error();
  } else {
    response = co_await call_store(request);
  }
  is_refused_ =
      response.has_error() && !is_transport_error(response.get_error());
  if (response.has_error()) co_return response.get_error();
  last_error_message_.clear();
  if (path_) {
    proto::LunRoute route;
    *route.mutable_lun() = response.get_value().lun();
    path_->apply_route(route);
    if (path_->is_standby()) co_return {};
    reserved_area_.get_ownership().skip_takeover_delay();
  }
  incarnation_ = response.get_value().lun().incarnation();
  const Result<void> acquired = co_await reserved_area_.acquire_ownership();
  // Another path may be able to write.
  is_refused_ = path_ && acquired.has_error();
  if (acquired.has_error()) co_return acquired;
  if (copy_verifier_.accepts_missing_extents()) {
    // The next start then verifies no earlier extent. After an error the LUN is
    // still readable, and that start only needs another acceptance.
    std::ignore = co_await reserved_area_.store_seen_index(
        incarnation_, runtime_.get_time() + kCallTimeout);
  }
  if (path_) path_->begin_incarnation(incarnation_);
  is_registered_ = true;
  is_move_target_ = false;
  co_return {};
}

Task<void> StoreFollower::run_space_checker() {
  constexpr Duration kSpaceCheckInterval = 1s;
  while (!is_stopping_) {
    if (is_open()) host_available_bytes_ = co_await disk_.find_space_shortage();
    co_await runtime_.sleep_for(kSpaceCheckInterval);
  }
}

Task<Result<void>> StoreFollower::watch_changes() {
  const uint32_t lun_id = reserved_area_.get_label().lun_id();
  proto::MetadataRequest request;
  proto::WatchLun& watch = *request.mutable_watch_lun();
  watch.set_lun_id(lun_id);
  watch.set_incarnation(incarnation_);
  watch.set_after_index(is_open_ ? table_.get_log_index() : 0);
  if (host_available_bytes_)
    watch.set_host_available_bytes(*host_available_bytes_);
  const auto response = co_await call_store(request);
  if (response.has_error(ErrorCode::kFailedPrecondition)) {
    COUNT_EVENT("block.incarnation_superseded");
    co_await close_lun_for_owner();
  }
  if (response.has_error()) co_return response.get_error();
  if (is_stopping_ || !is_registered_) co_return {};

  const proto::LunChanges& changes = response.get_value().lun_changes();
  const uint64_t minimum_index =
      std::max({reserved_area_.get_highest_seen_index(), incarnation_,
                get_base_index(), table_.get_log_index()});
  if (changes.log_index() < minimum_index ||
      !(is_open_ || changes.is_complete())) {
    COUNT_EVENT("block.stale_changes_ignored");
    co_return make_error(
        ErrorCode::kFailedPrecondition,
        "ignoring changes with log_index={} is_complete={} after log_index={}",
        changes.log_index(), changes.is_complete(), minimum_index);
  }
  table_.apply_changes(changes);
  reserved_area_.raise_seen_index(changes.log_index());
  reserved_area_.set_serving(true);
  if (changes.needs_confirmation()) unconfirmed_index_ = changes.log_index();
  if (!std::exchange(is_open_, true)) {
    spdlog::info("LUN {} is open: incarnation={} log_index={}", lun_id,
                 incarnation_, changes.log_index());
  }
  last_error_message_.clear();
  last_change_time_ = runtime_.get_time();
  is_lagging_ = false;
  table_changed_.notify_all();
  confirmation_possible_.notify_all();
  co_return {};
}

Task<void> StoreFollower::run_owner_checker() {
  Ownership& ownership = reserved_area_.get_ownership();
  while (true) {
    if (path_) path_->set_released_identity(ownership.get_released_identity());
    co_await ownership.wait_for_read();
    if (is_open_ && ownership.is_owned_elsewhere())
      co_await close_lun_for_owner();
    if (!is_registered_ || !ownership.is_record_invalid()) continue;
    // Without `after_index`, the incarnation is checked by a linearizable read.
    proto::MetadataRequest request;
    request.mutable_watch_lun()->set_lun_id(
        reserved_area_.get_label().lun_id());
    request.mutable_watch_lun()->set_incarnation(incarnation_);
    const TimePoint start_time = runtime_.get_time();
    const auto response = co_await call_store(request);
    if (!response.has_error()) co_await ownership.confirm(start_time);
  }
}

// One confirmation covers every change that has drained by its start.
Task<void> StoreFollower::run_confirmer() {
  uint64_t confirmed_index = 0;
  while (true) {
    const uint64_t drained_index = table_.get_drained_index();
    if (!is_open_ ||
        std::min(drained_index, unconfirmed_index_) <= confirmed_index) {
      co_await confirmation_possible_.wait();
      continue;
    }
    const Result<void> result = co_await confirm_index(drained_index);
    if (result.has_error()) {
      COUNT_EVENT("block.confirmation_failed");
      co_await back_off(result.get_error());
    } else {
      COUNT_EVENT("block.confirmation");
      confirmed_index = drained_index;
    }
  }
}

Task<Result<void>> StoreFollower::confirm_index(uint64_t log_index) {
  proto::MetadataRequest request;
  proto::ConfirmLun& confirmation = *request.mutable_confirm_lun();
  confirmation.set_lun_id(reserved_area_.get_label().lun_id());
  confirmation.set_incarnation(incarnation_);
  confirmation.set_log_index(log_index);
  CO_RETURN_IF_ERROR(co_await disk_.settle_writes(kNoDeadline));
  CO_RETURN_IF_ERROR(co_await call_store(request));
  co_return {};
}

}  // namespace arenafs::block
