#include "raft/core/membership_change.h"

#include <algorithm>

namespace arenafs::raft {
namespace {

ChangeStep make_step(Configuration successor) {
  if (!is_well_formed(successor)) {
    return make_error(
        ErrorCode::kFailedPrecondition,
        "a group has at most {} replicas, at least one voter, and "
        "names and addresses of a bounded total size",
        kMaxMemberCount);
  }
  return std::optional(std::move(successor));
}

ChangeStep make_no_step() { return std::optional<Configuration>(); }

// A process can still have such an address in its configuration file.
void add_former_addresses(const Configuration& configuration,
                          Configuration::Replica& server) {
  for (const auto& removed : configuration.removed_servers()) {
    if (removed.name() == server.name()) {
      server.add_former_addresses(removed.address());
    }
  }
}

}  // namespace

ChangeStep plan_replica_addition(Configuration configuration,
                                 const GroupMember& member) {
  if (const auto index = find_member(configuration, member.name)) {
    Configuration::Replica& replica = *configuration.mutable_replicas(*index);
    if (replica.address() != member.address) {
      return make_error(ErrorCode::kFailedPrecondition,
                        "replica {} is a member with address={}, not {}",
                        member.name, replica.address(), member.address);
    }
    if (!replica.is_learner()) return make_no_step();
    replica.set_is_learner(false);
    return make_step(std::move(configuration));
  }
  for (const Configuration::Replica& replica : configuration.replicas()) {
    if (replica.address() == member.address) {
      return make_error(ErrorCode::kFailedPrecondition,
                        "address={} belongs to replica {}", member.address,
                        replica.name());
    }
  }
  int index = 0;
  while (is_member(configuration, index)) ++index;
  Configuration::Replica& replica = index < configuration.replicas_size()
                                        ? *configuration.mutable_replicas(index)
                                        : *configuration.add_replicas();
  replica.set_name(member.name);
  replica.set_address(member.address);
  add_former_addresses(configuration, replica);
  replica.set_is_learner(true);
  replica.set_added_version(configuration.version() + 1);
  return make_step(std::move(configuration));
}

ChangeStep plan_replica_removal(Configuration configuration,
                                const std::string& name) {
  const std::optional<size_t> index = find_member(configuration, name);
  if (!index) return make_no_step();
  record_removed_server(configuration, name,
                        configuration.replicas(*index).address());
  configuration.mutable_replicas(*index)->Clear();
  return make_step(std::move(configuration));
}

ChangeStep plan_witness_change(Configuration configuration,
                               std::vector<WitnessId> witnesses) {
  std::ranges::sort(witnesses);
  if (witnesses.empty() ||
      witnesses == decode_witnesses(configuration.witnesses())) {
    return make_no_step();
  }
  *configuration.mutable_previous_witnesses() = configuration.witnesses();
  *configuration.mutable_witnesses() = encode_witnesses(witnesses);
  return make_step(std::move(configuration));
}

}  // namespace arenafs::raft
