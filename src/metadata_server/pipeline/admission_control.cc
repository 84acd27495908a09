#include "metadata_server/pipeline/admission_control.h"

#include "base/counter.h"

namespace arenafs::metadata_server {

Result<AdmissionControl::Ticket> AdmissionControl::admit_request(
    Generation generation) {
  Ticket& member = members_[generation];
  if (member == nullptr) {
    member = std::make_shared<Member>(scheduler_, limits_.max_member_proposals);
  }
  // `members_` holds one reference, and each request another.
  if (static_cast<uint64_t>(member.use_count()) > limits_.max_member_requests) {
    COUNT_EVENT("metadata_server.request_refused");
    return make_error(ErrorCode::kUnavailable,
                      "generation={} already has {} requests in progress",
                      generation, limits_.max_member_requests);
  }
  return member;
}

Task<AdmissionControl::ProposalPermit> AdmissionControl::acquire_permit(
    const Ticket& ticket) {
  Semaphore::Permit member_permit = co_await ticket->proposals.acquire();
  Semaphore::Permit total_permit = co_await total_proposals_.acquire();
  co_return ProposalPermit{std::move(member_permit), std::move(total_permit)};
}

std::optional<AdmissionControl::ProposalPermit>
AdmissionControl::try_acquire_permit(const Ticket& ticket) {
  std::optional<Semaphore::Permit> member_permit =
      ticket->proposals.try_acquire();
  if (!member_permit) return std::nullopt;
  std::optional<Semaphore::Permit> total_permit =
      total_proposals_.try_acquire();
  if (!total_permit) return std::nullopt;
  return ProposalPermit{std::move(*member_permit), std::move(*total_permit)};
}

}  // namespace arenafs::metadata_server
