#include "raft/replica.h"

#include <spdlog/spdlog.h>

#include <algorithm>

#include "base/counter.h"
#include "base/metrics.h"
#include "raft/applier.h"
#include "raft/storage/file_verifier.h"
#include "raft/storage/snapshot_manager.h"
#include "raft/transport.h"

namespace arenafs::raft {
namespace {

constexpr Duration kPollInterval = 10ms;
// For one record, and errors other than a lack of space.
constexpr int kMaxWriteErrorCount = 10;

Result<void> check_options(const ReplicaOptions& options) {
  const Configuration configuration =
      make_founding_configuration(options.members, options.witnesses);
  if (!is_well_formed(configuration) ||
      !find_member(configuration, options.name)) {
    return make_error(ErrorCode::kInvalidArgument,
                      "the {} members must be at most {} distinct names that "
                      "include name={}",
                      options.members.size(), kMaxMemberCount, options.name);
  }
  return {};
}

}  // namespace

Task<Result<void>> format_replica(Runtime& runtime, ReplicaOptions options,
                                  bool force) {
  CO_RETURN_IF_ERROR(check_options(options));
  Directory directory(runtime.get_storage(), options);
  CO_RETURN_IF_ERROR(co_await directory.lock_directory());
  if (!force) CO_RETURN_IF_ERROR(co_await directory.check_empty());
  CO_RETURN_IF_ERROR(co_await directory.remove_all_files());
  CO_RETURN_IF_ERROR(co_await directory.verify_identity());
  LogStore log_store(directory, options.segment_size);
  const wire::LogRecord record;
  CO_RETURN_IF_ERROR(co_await log_store.append_record(record));
  co_return co_await directory.mark_complete();
}

Task<Result<void>> check_replica_formattable(Runtime& runtime,
                                             ReplicaOptions options,
                                             bool force) {
  CO_RETURN_IF_ERROR(check_options(options));
  Directory directory(runtime.get_storage(), options);
  CO_RETURN_IF_ERROR(co_await directory.check_unlocked());
  if (force) co_return {};
  co_return co_await directory.check_empty();
}

class Replica::Implementation {
 public:
  Implementation(Runtime& runtime, ReplicaOptions options,
                 const Key& cluster_key, Server& server,
                 WatermarkStore& watermark_store, Application& application)
      : context(runtime, std::move(options), application),
        watermark_store(watermark_store),
        applier(context),
        snapshot_manager(context, applier),
        transport(context, cluster_key, watermark_store),
        write_needed_(runtime),
        write_completed_(runtime) {
    server.add_service<wire::Request, wire::Response>(
        ServiceId::kRaft,
        std::bind_front(&Implementation::handle_request, this));
  }

  Task<Result<void>> start() {
    const ReplicaOptions& options = context.options;
    CO_RETURN_IF_ERROR(check_options(options));
    CO_ASSIGN_OR_RETURN(StoredState stored_state, co_await load_directory());
    const CoreOptions core_options{
        .timing = options.timing,
        .name = options.name,
        .members = options.members,
        .witnesses = options.witnesses,
        .incarnation = context.runtime.get_random() | 1,
        .log_cache_size = options.log_cache_size,
        .max_backlog_size = options.max_backlog_size};
    context.core.emplace(core_options, std::move(stored_state),
                         context.runtime.get_time());
    CO_RETURN_IF_ERROR(co_await context.format.load_from_log(
        context.log_store, context.core->get_state()));
    context.directory.enable_retries(context.runtime,
                                     options.timing.stall_timeout);
    context.runtime.spawn(run_core_loop());
    context.runtime.spawn(run_write_loop());
    context.runtime.spawn(run_spare_segment_loop());
    context.runtime.spawn(applier.run_apply_loop());
    context.runtime.spawn(snapshot_manager.run_snapshot_loop());
    context.runtime.spawn(verifier.run_verification_loop());
    co_return {};
  }

  Task<void> probe_disk() {
    if (!context.core || context.storage_error) co_return;
    const CoreState& state = context.core->get_state();
    if (state.self.is_recovering) co_return;
    if (!state.write_start_time && !context.core->needs_write()) {
      is_probe_requested_ = true;
      context.update_core().request_write();
    }
    co_await write_completed_.wait(context.runtime.get_time() +
                                   2 * state.timing.stall_timeout);
  }

  ReplicaContext context;
  WatermarkStore& watermark_store;
  Applier applier;
  SnapshotManager snapshot_manager;
  Transport transport;
  FileVerifier verifier{context};

 private:
  Task<Result<void>> open_log(StoredState& state) {
    const TimePoint start_time = context.runtime.get_time();
    CO_ASSIGN_OR_RETURN(state,
                        co_await context.log_store.open_log(context.runtime));
    spdlog::info("read the log up to index={} in {} ms",
                 state.terms.get_last().index,
                 (context.runtime.get_time() - start_time) / 1ms);
    co_return {};
  }

  Task<Result<StoredState>> load_directory() {
    Directory& directory = context.directory;
    CO_RETURN_IF_ERROR(co_await directory.lock_directory());
    CO_RETURN_IF_ERROR(co_await directory.verify_identity());
    // The log can be larger than the snapshot, and mostly waits for the disk.
    StoredState state;
    std::vector<Task<Result<void>>> tasks;
    tasks.push_back(snapshot_manager.load_snapshot());
    tasks.push_back(open_log(state));
    const std::vector<Result<void>> results =
        co_await collect_all(context.runtime, std::move(tasks));
    for (const Result<void>& result : results) {
      if (result.has_error()) co_return result.get_error();
    }
    context.log_store.continue_snapshot(snapshot_manager.get_position(), state);
    state.snapshot_configuration = snapshot_manager.get_loaded_configuration();
    CO_ASSIGN_OR_RETURN(context.is_marked_complete,
                        co_await directory.is_marked_complete());
    state.is_incomplete |= !context.is_marked_complete;
    if (state.is_incomplete) {
      COUNT_EVENT("raft.started_incomplete");
      spdlog::warn("directory {} is empty or damaged and will be refilled",
                   context.options.directory);
    }
    co_return std::move(state);
  }

  // Inputs only notify this task, so those of one scheduler pass share a batch.
  Task<void> run_core_loop() {
    Core& core = *context.core;
    while (true) {
      core.set_time(context.runtime.get_time());
      core.update_apply_lag(context.is_restoring);
      core.advance_state();
      transport.send_requests(core.take_outbox());
      if (core.needs_write() || needs_marker()) write_needed_.notify_one();
      applier.wake_waiters();
      co_await context.core_updated.wait(context.runtime.get_time() +
                                         core.get_next_timeout());
    }
  }

  bool needs_marker() const {
    return !context.is_marked_complete &&
           !context.core->get_state().self.is_incomplete;
  }

  Task<void> run_write_loop() {
    while (!context.storage_error) {
      Result<void> result;
      if (needs_marker()) {
        result = co_await write_marker();
      } else if (context.core->needs_write()) {
        result = co_await write_record();
      } else {
        co_await write_needed_.wait();
        // The followers' writes end last, so their appends are sent first.
        if (context.core->get_leadership()) co_await context.runtime.yield();
      }
      if (result.has_error()) context.fail_storage(result.get_error());
    }
  }

  Task<void> run_spare_segment_loop() {
    while (!context.storage_error) {
      const bool was_due = co_await context.log_store.extend_spare_segment();
      if (!was_due) co_await write_completed_.wait();
    }
  }

  Task<Result<void>> write_marker() {
    const Result<void> result = co_await context.directory.mark_complete();
    context.is_marked_complete = !result.has_error();
    if (!result.has_error(ErrorCode::kNoSpace)) co_return result;
    co_await context.runtime.sleep_for(context.options.timing.stall_timeout);
    co_return {};
  }

  Task<Result<void>> write_record() {
    wire::LogRecord record = context.core->begin_write();
    const bool is_probe =
        std::exchange(is_probe_requested_, false) &&
        record.batch().entries().empty() &&
        record.term() == context.core->get_state().durable_term;
    const auto write_log = [&] {
      return is_probe ? context.log_store.probe_tail()
                      : context.log_store.append_record(record);
    };
    CO_RETURN_IF_ERROR(co_await context.record_damage());
    const TimePoint start_time = context.runtime.get_time();
    Result<void> result = co_await write_log();
    // To the core, a full disk is a stalled one.
    int error_count = 0;
    while (result.has_error() && context.log_store.can_retry_append() &&
           (result.has_error(ErrorCode::kNoSpace) ||
            ++error_count < kMaxWriteErrorCount)) {
      COUNT_EVENT("raft.log_write_retried");
      spdlog::warn("retrying a log write: {}", result.get_error().message);
      co_await context.runtime.sleep_for(context.options.timing.stall_timeout);
      result = co_await write_log();
    }
    if (result.has_error()) co_return result.get_error();
    process_metrics.log_syncs.record_duration(context.runtime.get_time() -
                                              start_time);
    context.core->get_state().log.recycle_entries(*record.mutable_batch());
    context.update_core().complete_write();
    write_completed_.notify_all();
    co_return {};
  }

  Result<void> authorize_request(const Principal& principal,
                                 const wire::Request& request) {
    const std::string& name = context.options.name;
    if (principal.role != Role::kMetadataServer || principal.name == name) {
      return make_error(ErrorCode::kNotPermitted,
                        "name={} is not another replica of this group",
                        principal.name);
    }
    if (!is_well_formed(request)) {
      return Error{ErrorCode::kInvalidArgument, "malformed Raft request"};
    }
    if (context.storage_error) return *context.storage_error;
    if (!context.core) {
      return Error{ErrorCode::kUnavailable, "the replica is starting"};
    }
    RETURN_IF_ERROR(context.format.check_request(context.core->get_state(),
                                                 principal.name, request));
    if (!context.core->accepts_sender(principal.name, request)) {
      COUNT_EVENT("raft.non_member_refused");
      return make_error(ErrorCode::kNotPermitted,
                        "{} is not a member of the group: it was removed, or "
                        "awaits `arenafs replica add`",
                        principal.name);
    }
    if (!request.receiver_name().empty() && request.receiver_name() != name) {
      return make_error(ErrorCode::kUnavailable, "this is replica {}, not {}",
                        name, request.receiver_name());
    }
    return {};
  }

  Task<Result<Reply<wire::Response>>> handle_request(const Principal& principal,
                                                     wire::Request request,
                                                     Buffer /*payload*/) {
    CO_RETURN_IF_ERROR(authorize_request(principal, request));
    if (request.has_heartbeat()) transport.clear_exclusion();
    Core& core = context.update_core();
    Reply<wire::Response> reply;
    wire::Response& response = reply.message;
    response = core.handle_request(principal.name, request);
    const wire::EpochLease& lease = request.heartbeat().epoch_lease();
    if (response.outcome() == wire::Response::ACCEPTED &&
        lease.follower_incarnation() == response.incarnation()) {
      watermark_store.inherit_epoch_expiry(
          TimePoint(Duration(lease.expiry_ns())));
    }
    if (request.has_snapshot() &&
        response.outcome() == wire::Response::ACCEPTED) {
      CO_RETURN_IF_ERROR(
          co_await snapshot_manager.receive_chunk(request.snapshot()));
      response.set_accepted_index(request.snapshot().position().index());
      core.refresh_response(request, response);
    }
    const Timing& timing = context.options.timing;
    const TimePoint deadline =
        context.runtime.get_time() +
        (request.has_vote() ? timing.heartbeat_interval : timing.stall_timeout);
    while (response.outcome() == wire::Response::PENDING &&
           context.runtime.get_time() < deadline) {
      co_await write_completed_.wait(deadline);
      core.refresh_response(request, response);
    }
    response.set_format_id(context.format.get_id());
    response.set_state_size_limit(context.options.state_size_limit);
    response.set_time_ns(context.runtime.get_time().time_since_epoch().count());
    co_return std::move(reply);
  }

  bool is_probe_requested_ = false;
  Condition write_needed_;
  Condition write_completed_;
};

Replica::Replica(Runtime& runtime, ReplicaOptions options,
                 const Key& cluster_key, Server& server,
                 WatermarkStore& watermark_store, Application& application)
    : implementation_(std::make_unique<Implementation>(
          runtime, std::move(options), cluster_key, server, watermark_store,
          application)) {}

Replica::~Replica() = default;

Task<Result<void>> Replica::start() { return implementation_->start(); }

Task<void> Replica::probe_disk() { return implementation_->probe_disk(); }

bool Replica::is_leader() const { return implementation_->applier.is_leader(); }

Result<LogPosition> Replica::propose(std::string command) {
  ReplicaContext& context = implementation_->context;
  if (!is_leader()) return implementation_->applier.make_not_leader_error();
  if (command.empty() || command.size() > kMaxRecordSize) {
    return make_error(ErrorCode::kInvalidArgument,
                      "command size={} is not between 1 and {}", command.size(),
                      kMaxRecordSize);
  }
  if (get_backlog_size() > context.options.max_backlog_size) {
    COUNT_EVENT("raft.backlog_full");
    return make_error(ErrorCode::kBusy, "the log backlog exceeds {} bytes",
                      context.options.max_backlog_size);
  }
  context.core_updated.notify_one();
  return context.core->get_leadership()->append_command(std::move(command));
}

Task<Result<void>> Replica::confirm_leadership() {
  return implementation_->applier.confirm_leadership(/*waits_for_apply=*/false);
}

Task<Result<void>> Replica::wait_for_read_index() {
  return implementation_->applier.confirm_leadership(/*waits_for_apply=*/true);
}

bool Replica::is_leader_healthy() const {
  if (!is_leader()) return false;
  ReplicaContext& context = implementation_->context;
  context.core->set_time(context.runtime.get_time());
  return context.core->get_leadership()->is_healthy();
}

bool Replica::has_entry(LogPosition position) const {
  return implementation_->context.core->get_state().log.matches(position);
}

uint64_t Replica::compute_state_size_limit() const {
  const ReplicaContext& context = implementation_->context;
  const uint64_t own_limit = context.options.state_size_limit;
  const CoreState& state = context.core->get_state();
  const Configuration& group = state.get_configuration();
  std::vector<uint64_t> limits{own_limit};
  for (int index = 0; index < group.replicas_size(); ++index) {
    const uint64_t limit = implementation_->transport.get_state_size_limit(
        group.replicas(index).name());
    if (state.is_voter(index) && limit != 0) {
      limits.push_back(std::min(limit, own_limit));
    }
  }
  std::ranges::sort(limits, std::greater());
  return limits[std::min<size_t>(state.get_majority(), limits.size()) - 1];
}

uint64_t Replica::get_backlog_size() const {
  const std::optional<Core>& core = implementation_->context.core;
  return core ? core->get_backlog_size() : 0;
}

uint64_t Replica::get_applied_index() const {
  const std::optional<Core>& core = implementation_->context.core;
  return core ? core->get_applied_index() : 0;
}

uint64_t Replica::get_last_index() const {
  return implementation_->context.core->get_state().log.get_last().index;
}

bool Replica::has_long_round_trip() const {
  return is_leader() && implementation_->context.core->get_leadership()
                            ->get_followers()
                            .has_long_round_trip();
}

Result<void> Replica::transfer_leadership(const std::string& target_name) {
  if (!is_leader()) return implementation_->applier.make_not_leader_error();
  const std::optional<size_t> target_index =
      find_member(get_configuration(), target_name);
  if (!target_name.empty() && !target_index) {
    return make_error(ErrorCode::kUnavailable, "name={} is not a replica",
                      target_name);
  }
  Core& core = implementation_->context.update_core();
  return core.get_leadership()->begin_transfer(target_index);
}

Task<void> Replica::resign(TimePoint deadline) {
  ReplicaContext& context = implementation_->context;
  Core& core = *context.core;
  core.stop_campaigning();
  if (core.get_leadership() == nullptr) co_return;
  // The successor's election can need this replica's vote until it has won.
  while (context.runtime.get_time() < deadline) {
    if (Leadership* leadership = context.update_core().get_leadership()) {
      if (leadership->begin_transfer(std::nullopt).has_error()) co_return;
    } else if (!core.get_leader_name().empty()) {
      COUNT_EVENT("raft.leader_resigned");
      spdlog::info("handed the leadership to {}", core.get_leader_name());
      co_return;
    }
    co_await context.runtime.sleep_for(kPollInterval);
  }
}

const Configuration& Replica::get_configuration() const {
  return implementation_->context.core->get_state().get_configuration();
}

bool Replica::is_configuration_stable() const {
  return implementation_->context.core->get_leadership()
      ->is_configuration_stable();
}

bool Replica::can_start_lag() const {
  return implementation_->context.core->get_leadership()->can_start_lag();
}

std::string Replica::get_member_problem(size_t member_index) const {
  return implementation_->context.core->get_leadership()->get_member_problem(
      member_index);
}

Task<Result<void>> Replica::change_configuration(Configuration successor) {
  ReplicaContext& context = implementation_->context;
  if (!is_leader()) co_return implementation_->applier.make_not_leader_error();
  // Every later entry commits only after the witnesses have stored the change.
  const Watermark claim{.claimed_term = context.core->get_state().term};
  const auto probed = std::make_shared<const Configuration>(successor);
  const WatermarkResponse probe =
      co_await implementation_->watermark_store.call_witnesses(
          probed, claim, /*must_reload=*/false,
          context.runtime.get_time() + context.options.timing.stall_timeout);
  if (!is_leader()) co_return implementation_->applier.make_not_leader_error();
  const std::optional<Watermark>& stored =
      successor.previous_witnesses().empty() ? probe.quorum_value
                                             : probe.fallback_value;
  if (!stored || !covers_watermark(*stored, claim)) {
    co_return make_error(
        ErrorCode::kWouldBlock,
        "the change needs a block server for at least half of the "
        "{} LUNs that store the watermark",
        successor.witnesses_size());
  }
  const Result<void> result =
      context.update_core().get_leadership()->change_configuration(successor);
  if (!get_configuration().ends_lag() ||
      get_configuration().version() != successor.version() + 1) {
    co_return result;
  }
  // The change follows the transition that clears `may_lag`.
  successor.set_version(successor.version() + 2);
  successor.clear_may_lag();
  const TimePoint deadline =
      context.runtime.get_time() + context.options.timing.stall_timeout;
  while (is_leader() && !is_configuration_stable() &&
         context.runtime.get_time() < deadline) {
    co_await context.runtime.sleep_for(kPollInterval);
  }
  if (!is_leader()) co_return implementation_->applier.make_not_leader_error();
  co_return context.update_core().get_leadership()->change_configuration(
      std::move(successor));
}

void Replica::request_file_verification(uint64_t log_index) {
  implementation_->verifier.request_verification(log_index);
}

ReplicaStatus Replica::get_status() const {
  const ReplicaContext& context = implementation_->context;
  if (!context.core) return {.recovery_reason = "reading the directory"};
  const Core& core = *context.core;
  const CoreState& state = core.get_state();
  ReplicaStatus status{
      .term = state.term,
      .last_index = state.log.get_last().index,
      .commit_index = state.commit_index,
      .applied_index = core.get_applied_index(),
      .snapshot_index = implementation_->snapshot_manager.get_position().index,
      .recovery_reason = context.storage_error ? context.storage_error->message
                                               : core.get_recovery_reason()};
  if (context.is_restoring && status.recovery_reason.empty()) {
    status.recovery_reason = "loading the leader's snapshot";
  }
  status.file_damage = implementation_->verifier.get_health_error();
  status.pending_verification_index =
      implementation_->verifier.get_pending_index();
  status.log_problem = status.file_damage;
  if (state.is_disk_stalled()) {
    status.log_problem =
        "a log write does not complete: the disk is full or stalled";
  } else if (is_leader() && state.get_configuration().witnesses().empty()) {
    status.log_problem =
        "serving no mounts until a block server stores the watermark on a LUN";
  } else if (is_leader() && implementation_->context.core->get_leadership()
                                ->lacks_witnesses()) {
    status.log_problem =
        "commits wait: fewer than half of the LUNs that store the watermark "
        "are writable, and a copy of one counts only while every replica runs";
  }
  status.leader_name = core.get_leader_name();
  const std::string& exclusion =
      implementation_->transport.get_exclusion_message();
  if (!exclusion.empty() && status.leader_name.empty())
    status.recovery_reason = exclusion;
  if (is_leader()) {
    status.role = ReplicaRole::kLeader;
    status.recovery_reason.clear();
  } else if (status.recovery_reason.empty()) {
    const bool is_candidate =
        core.is_candidate() || core.get_leader_name() == state.name;
    status.role =
        is_candidate ? ReplicaRole::kCandidate : ReplicaRole::kFollower;
  }
  return status;
}

}  // namespace arenafs::raft
