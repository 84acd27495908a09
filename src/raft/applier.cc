#include "raft/applier.h"

#include <spdlog/spdlog.h>

#include "base/prefetch.h"

namespace arenafs::raft {
namespace {

// Other tasks run after this many entries. It must exceed the proposals of one
// pass through the ready queue, or the backlog grows to its limit.
constexpr uint64_t kApplyBatchCount = 1024;
// One entry can take milliseconds, and heartbeats and renewals wait for a
// batch. The rest of a batch from the disk has to be read again, so that one is
// longer.
constexpr Duration kMaxBatchDuration = 10ms;
constexpr Duration kMaxStoredBatchDuration = 40ms;
// The runtime polls the network only after many tasks, or when none is ready.
// After a longer batch, the applier waits for a timer, which needs that poll.
constexpr Duration kMaxUnpolledDuration = 1ms;
constexpr uint64_t kPrefetchDistance = 2;

}  // namespace

Applier::Applier(ReplicaContext& context)
    : context_(context),
      work_available_(context.runtime),
      applied_(context.runtime),
      round_confirmed_(context.runtime) {}

bool Applier::is_leader() const {
  return reported_term_ != 0 && context_.core->get_leadership() != nullptr &&
         context_.core->get_state().term == reported_term_;
}

Error Applier::make_not_leader_error() const {
  return make_error(ErrorCode::kNotLeader, "replica {} is not the leader",
                    context_.options.name);
}

void Applier::report_lost_leadership() {
  if (reported_term_ == 0 || is_leader()) return;
  spdlog::info("lost the leadership of term={}", reported_term_);
  reported_term_ = 0;
  awaited_rounds_.clear();
  round_confirmed_.notify_all();
  applied_.notify_all();
  context_.application.on_leadership_lost();
}

bool Applier::has_work() const {
  return !context_.storage_error && !context_.is_restoring &&
         context_.core->get_applied_index() <
             context_.core->get_state().commit_index;
}

void Applier::wake_waiters() {
  report_lost_leadership();
  if (has_work()) work_available_.notify_one();
  if (!is_leader()) return;
  const uint64_t confirmed_round =
      context_.core->get_leadership()->get_followers().get_confirmed_round();
  while (!awaited_rounds_.empty() &&
         awaited_rounds_.front() <= confirmed_round) {
    awaited_rounds_.pop_front();
    round_confirmed_.notify_one();
  }
}

Task<void> Applier::run_apply_loop() {
  const Core& core = *context_.core;
  while (true) {
    if (!has_work()) {
      co_await work_available_.wait();
      continue;
    }
    co_await context_.application.prepare_to_apply();
    if (!has_work()) continue;
    const TimePoint start_time = context_.runtime.get_time();
    Result<void> result;
    if (core.get_applied_index() >= core.get_state().log.get_uncached_index()) {
      result = apply_cached_entries();
    } else {
      result = co_await apply_stored_entries();
    }
    if (result.has_error()) context_.fail_storage(result.get_error());
    applied_.notify_all();
    if (context_.core->is_apply_lagging()) context_.core_updated.notify_one();
    if (!has_work()) continue;
    if (context_.runtime.get_time() - start_time > kMaxUnpolledDuration) {
      co_await context_.runtime.sleep_for(1us);
    } else {
      co_await context_.runtime.yield();
    }
  }
}

Result<void> Applier::apply_entry(LogPosition position,
                                  std::string_view command) {
  RETURN_IF_ERROR(context_.application.check_command(command));
  report_lost_leadership();
  context_.core->record_applied_index(position.index);
  if (!command.empty()) {
    context_.application.apply_command(position, command);
    return {};
  }
  const Leadership* leadership = context_.core->get_leadership();
  if (leadership != nullptr &&
      position.index == leadership->get_first_index()) {
    reported_term_ = position.term;
    spdlog::info("leading term={} from index={}", position.term,
                 position.index);
    context_.application.on_leadership_gained(position.term);
  }
  return {};
}

Result<void> Applier::apply_cached_entries() {
  const CoreState& state = context_.core->get_state();
  const uint64_t applied_index = context_.core->get_applied_index();
  const uint64_t last_index =
      std::min(state.commit_index, applied_index + kApplyBatchCount);
  const TimePoint deadline = context_.runtime.get_time() + kMaxBatchDuration;
  for (uint64_t index = applied_index + 1; index <= last_index; ++index) {
    if (index + kPrefetchDistance <= last_index) {
      prefetch_bytes(state.log.get_command(index + kPrefetchDistance).data(),
                     3 * kCacheLineSize);
    }
    RETURN_IF_ERROR(apply_entry(state.log.get_terms().get_position(index),
                                state.log.get_command(index)));
    if (context_.runtime.get_time() >= deadline) break;
  }
  return {};
}

Task<Result<void>> Applier::apply_stored_entries() {
  const Core& core = *context_.core;
  uint64_t index = core.get_applied_index();
  wire::EntryBatch batch;
  batch.mutable_previous()->set_index(index);
  const Result<void> result = co_await context_.log_store.read_entries(
      std::min(core.get_state().commit_index,
               core.get_state().log.get_uncached_index()),
      batch);
  co_await context_.application.prepare_to_apply();
  // A snapshot can have replaced the state meanwhile.
  if (index != core.get_applied_index()) co_return {};
  const TimePoint deadline =
      context_.runtime.get_time() + kMaxStoredBatchDuration;
  for (const wire::Entry& entry : batch.entries()) {
    CO_RETURN_IF_ERROR(apply_entry({entry.term(), ++index}, entry.command()));
    if (context_.runtime.get_time() >= deadline) break;
  }
  co_return result;
}

Task<Result<void>> Applier::confirm_leadership(bool waits_for_apply) {
  if (!is_leader()) co_return make_not_leader_error();
  Core& core = *context_.core;
  const uint64_t term = reported_term_;
  const uint64_t read_index =
      waits_for_apply ? core.get_state().commit_index : 0;
  const uint64_t round = core.get_leadership()->get_followers().request_round();
  awaited_rounds_.push_back(round);
  context_.core_updated.notify_one();
  co_await round_confirmed_.wait();
  while (reported_term_ == term && core.get_applied_index() < read_index) {
    co_await applied_.wait();
  }
  if (reported_term_ != term || !is_leader()) co_return make_not_leader_error();
  co_return {};
}

}  // namespace arenafs::raft
