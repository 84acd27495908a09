#include "metadata_server/pipeline/direct_mutations.h"

#include <google/protobuf/arena.h>

#include <array>

#include "metadata_server/coherence/early_recall.h"
#include "metadata_server/quota_moves.h"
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

void send_response(const LeaderTerm& term, ServerCall call, Response response) {
  if (!response.has_error()) {
    response.get_value().set_group_version(
        term.replica.get_configuration().version());
  }
  EncodedFrame reply = encode_result(call.get_request_id(), response);
  std::move(call).send_reply(std::move(reply));
}

Task<void> reply_after_barrier(std::shared_ptr<LeaderTerm> term,
                               ServerCall call,
                               [[maybe_unused]] AdmissionControl::Ticket ticket,
                               PendingUpdate update, AppliedCommand applied) {
  const Result<void> settled = co_await term->wait_for_barrier(applied.barrier);
  if (settled.has_error()) applied.result = settled.get_error();
  complete_cache_update(*term, update, applied.result);
  send_response(*term, std::move(call), std::move(applied.result));
}

}  // namespace

void DirectMutations::add_call(ServerCall call) {
  if (!try_propose(call)) std::move(call).run_handler();
}

void DirectMutations::complete_call(AppliedCommand applied) {
  PendingCall& pending = calls_.front();
  if (is_settled(applied.barrier)) {
    complete_cache_update(term_, pending.update, applied.result);
    send_response(term_, std::move(pending.call), std::move(applied.result));
  } else {
    term_.runtime.spawn(reply_after_barrier(
        term_.shared_from_this(), std::move(pending.call), pending.ticket,
        std::move(pending.update), std::move(applied)));
  }
  calls_.pop_front();
}

void DirectMutations::abandon_calls() {
  for (; !calls_.empty(); calls_.pop_front()) {
    send_response(term_, std::move(calls_.front().call),
                  make_not_leader_error());
  }
}

bool DirectMutations::try_propose(ServerCall& call) {
  using google::protobuf::Arena;
  // Holds a typical request, so that parsing allocates nothing.
  alignas(std::max_align_t) std::array<char, 2 * kKiB> block;
  Arena arena(block.data(), block.size());
  auto& request = *Arena::CreateMessage<proto::MetadataRequest>(&arena);
  if (parse_message(call.get_message(), request).has_error()) return false;
  const Generation generation{request.mutation().generation()};
  if (!is_plain(request.mutation()) || !has_epoch_lease(term_) ||
      updates_time_of_leased_file(term_, request.mutation()) ||
      !list_entering_inodes(term_, request.mutation()).empty() ||
      !is_admissible(term_, call.get_principal(), generation)) {
    return false;
  }
  Result<AdmissionControl::Ticket> ticket =
      term_.admission.admit_request(generation);
  if (ticket.has_error()) return false;
  std::optional<AdmissionControl::ProposalPermit> permit =
      term_.admission.try_acquire_permit(ticket.get_value());
  if (!permit) return false;

  PendingUpdate update = begin_cache_update(term_, *request.mutable_mutation());
  send_early_recalls(term_, request.mutation());
  auto& command = *Arena::CreateMessage<proto::Command>(&arena);
  command.unsafe_arena_set_allocated_mutation(
      request.unsafe_arena_release_mutation());
  const Result<uint64_t> log_index = term_.proposer.propose_command(command);
  if (log_index.has_error()) return false;
  calls_.push_back({log_index.get_value(), std::move(call),
                    std::move(ticket.get_value()), std::move(*permit),
                    std::move(update)});
  return true;
}

}  // namespace arenafs::metadata_server
