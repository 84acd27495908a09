// The requests that wait for a file's write lease or page lease.
#pragma once

#include "metadata_server/requests/requests.h"

namespace arenafs::metadata_server {

// Proposes `request`. If it needs a lease, it first waits for the other holders
// until `deadline`.
Task<Result<AppliedCommand>> execute_mutation(
    LeaderTerm& term, const AdmissionControl::Ticket& ticket,
    proto::Mutation& request, TimePoint deadline);
Task<Response> serve_page_leases(LeaderTerm& term,
                                 const proto::UpdatePageLeases& request);

}  // namespace arenafs::metadata_server
