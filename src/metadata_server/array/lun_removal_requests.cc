#include "metadata_server/array/lun_removal_requests.h"

#include "metadata/lun_removal.h"
#include "metadata_server/array/array_watermark_store.h"
#include "metadata_server/leader_term.h"

namespace arenafs::metadata_server {
namespace {

// No leader adds a draining LUN to the witnesses, so the result stays true.
Result<void> check_no_witness(const LeaderTerm& term,
                              const proto::RemoveLuns& request) {
  if (!term.replica.is_configuration_stable()) {
    return make_error(ErrorCode::kBusy, "the witnesses are changing");
  }
  for (const raft::WitnessId& id :
       raft::decode_witnesses(term.replica.get_configuration().witnesses())) {
    if (std::ranges::count(request.lun_ids(), id.lun_id) > 0)
      return make_error(ErrorCode::kBusy, "LUN {} is a witness", id.lun_id);
  }
  return {};
}

void recall_draining_grants(LeaderTerm& term) {
  const std::shared_ptr<const metadata::State> state = term.state.get_state();
  for (const auto& [generation, address] : state->indexes.open_grants) {
    if (metadata::is_draining(*state, address))
      term.space.recall_member_grants(generation);
  }
}

}  // namespace

Task<Result<void>> remove_luns(LeaderTerm& term,
                               const proto::RemoveLuns& request) {
  recall_draining_grants(term);
  if (request.step() == proto::RemoveLuns::FINISH)
    CO_RETURN_IF_ERROR(check_no_witness(term, request));
  proto::Command command;
  *command.mutable_remove_luns() = request;
  CO_ASSIGN_OR_RETURN(
      const AppliedCommand applied,
      co_await term.proposer.execute_command(std::move(command)));
  CO_RETURN_IF_ERROR(applied.result);
  recall_draining_grants(term);
  for (const uint32_t lun_id : request.lun_ids())
    term.lun_feed.wake_watchers(LunId{lun_id});
  co_return {};
}

}  // namespace arenafs::metadata_server
