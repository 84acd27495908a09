#include "metadata_server/pipeline/direct_mutations.h"

#include "base/metrics.h"
#include "metadata_server/coherence/early_recall.h"
#include "metadata_server/pipeline/request_arena.h"
#include "metadata_server/quota_moves.h"
#include "metadata_server/rename_writers.h"
#include "metadata_server/requests/requests.h"
#include "metadata_server/time_updates.h"

namespace arenafs::metadata_server {
namespace {

// The others can wait for a write lease or for space, or need a role.
bool is_plain(const proto::Mutation& mutation) {
  return mutation.has_create() || mutation.has_commit() ||
         mutation.has_remove() || mutation.has_rename() ||
         mutation.has_link() || mutation.has_copy_range() ||
         (mutation.has_set_attributes() &&
          !mutation.set_attributes().has_size());
}

void send_response(LeaderTerm& term, ServerCall&& call, PendingUpdate&& update,
                   const Response& response) {
  if (response.has_error()) {
    EncodedFrame reply =
        encode_error_frame(call.get_request_id(), response.get_error());
    std::move(call).send_reply(std::move(reply));
  } else {
    term.requests.add_reply(std::move(call), std::move(update),
                            response.get_value());
  }
}

void record_total_duration(LeaderTerm& term, TimePoint arrival_time) {
  process_metrics.mutation_stages.total.record_duration(
      term.runtime.get_time() - arrival_time);
}

Task<void> reply_after_barrier(std::shared_ptr<LeaderTerm> term,
                               ServerCall call,
                               [[maybe_unused]] AdmissionControl::Ticket ticket,
                               PendingUpdate update, AppliedCommand applied,
                               TimePoint arrival_time) {
  const Result<void> settled = co_await term->wait_for_barrier(applied.barrier);
  if (settled.has_error()) applied.result = settled.get_error();
  record_total_duration(*term, arrival_time);
  send_response(*term, std::move(call), std::move(update), applied.result);
}

}  // namespace

std::optional<PreparedMutation> prepare_mutation(LeaderTerm& term,
                                                 const ServerCall& call,
                                                 bool should_recall_early) {
  RequestArena arena;
  proto::MetadataRequest* request = arena.parse_request(call);
  if (request == nullptr || !is_plain(request->mutation())) return std::nullopt;
  proto::Mutation& mutation = *request->mutable_mutation();
  PreparedMutation prepared{Generation{mutation.generation()}};
  if (!is_admissible(term, call.get_principal(), prepared.generation) ||
      updates_time_of_leased_file(term, mutation) ||
      !list_leased_replacements(term, mutation).empty() ||
      !list_entering_inodes(term, mutation).empty()) {
    return std::nullopt;
  }
  prepared.update = begin_cache_update(term, mutation);
  if (should_recall_early)
    prepared.early_keys = predict_recalls(term, mutation);
  auto& command = arena.create_message<proto::Command>();
  command.unsafe_arena_set_allocated_mutation(
      request->unsafe_arena_release_mutation());
  prepared.command = prepare_command(command);
  return prepared;
}

void DirectMutations::complete_call(AppliedCommand applied) {
  PendingCall& pending = calls_.front();
  if (is_settled(applied.barrier)) {
    record_total_duration(term_, pending.arrival_time);
    send_response(term_, std::move(pending.call), std::move(pending.update),
                  applied.result);
  } else {
    term_.runtime.spawn(reply_after_barrier(
        term_.shared_from_this(), std::move(pending.call), pending.ticket,
        std::move(pending.update), std::move(applied), pending.arrival_time));
  }
  calls_.pop_front();
}

void DirectMutations::abandon_calls() {
  for (; !calls_.empty(); calls_.pop_front()) {
    send_response(term_, std::move(calls_.front().call), {},
                  make_not_leader_error());
  }
}

bool DirectMutations::try_propose(ServerCall& call, PreparedMutation& mutation,
                                  TimePoint arrival_time) {
  if (!has_epoch_lease(term_) || !term_.is_active()) return false;
  Result<AdmissionControl::Ticket> ticket =
      term_.admission.admit_request(mutation.generation);
  if (ticket.has_error()) return false;
  std::optional<AdmissionControl::ProposalPermit> permit =
      term_.admission.try_acquire_permit(ticket.get_value());
  if (!permit) return false;

  send_early_recalls(term_, std::move(mutation.early_keys));
  const Result<uint64_t> log_index =
      term_.proposer.propose_command(std::move(mutation.command));
  if (log_index.has_error()) return false;
  calls_.push_back({log_index.get_value(), arrival_time, std::move(call),
                    std::move(ticket.get_value()), std::move(*permit),
                    std::move(mutation.update)});
  return true;
}

}  // namespace arenafs::metadata_server
