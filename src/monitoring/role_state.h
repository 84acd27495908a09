// The health and the gauges of each role. The functions read the role's state,
// so only tasks may call them.
#pragma once

#include <string>

#include "block_server/block_server.h"
#include "client/session/membership.h"
#include "metadata_server/metadata_server.h"
#include "monitoring/metric_set.h"

namespace arenafs {

struct RoleState {
  // Why the role is unhealthy, or empty.
  std::string problem;
  MetricSet metrics;
};

RoleState describe_role(const MetadataServer& server);
RoleState describe_role(const BlockServer& server);
RoleState describe_role(const Membership& membership, TimePoint now);

// Returns the problems of all LUNs, or an empty string.
std::string describe_lun_problems(const proto::BlockServerStatus& status);

// Returns the subcommand that runs `role`, such as "block-server".
std::string get_role_name(Role role);

// Returns the state as `status` prints it, such as "live".
std::string get_member_state_name(proto::MemberStatus::State state);

}  // namespace arenafs
