// The JSON forms that `status`, `top`, `events` and the status page share. See
// docs/commands.md for the fields.
#pragma once

#include "cli/admin_client.h"

namespace arenafs {

Result<proto::ClusterStatus> fetch_cluster_status(AdminClient& client);

// Returns the leader's part of `status --json`.
Json describe_store(const proto::ClusterStatus& status);
// Probes the servers, and returns their part of `status --json`.
Json describe_servers(AdminClient& client);

// Returns {"totals", "members"}. Each member has the fields of describe_store()
// and its rates.
Json describe_activity(const proto::ClusterStatus& status);
// Returns the rates of the busiest users of all mounts, or of their processes.
Json describe_callers(const proto::ClusterStatus& status, bool is_by_process);

struct EventReport {
  // Oldest first.
  Json events = Json::array();
  uint64_t discarded_count = 0;
};

// See proto::ListEvents.
Result<EventReport> fetch_events(AdminClient& client,
                                 uint32_t max_count_per_class = 0);

}  // namespace arenafs
