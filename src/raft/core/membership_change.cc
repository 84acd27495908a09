#include "raft/core/membership_change.h"

#include <algorithm>

#include "protocol/limits.h"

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
template <typename Server>
void add_former_addresses(const Configuration& configuration, Server& server) {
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
                               const std::vector<GroupMember>& servers,
                               bool removes_others) {
  auto& witnesses = *configuration.mutable_witnesses();
  const auto is_obsolete = [&](const Configuration::Witness& witness) {
    return removes_others && !servers.empty() &&
           std::ranges::count(servers, witness.name(), &GroupMember::name) == 0;
  };
  // Without one, the LUNs that hold the watermark have all moved to `servers`.
  const bool keeps_active_witness =
      std::ranges::any_of(witnesses, [&](const auto& witness) {
        return witness.state() == Configuration::Witness::ACTIVE &&
               !is_obsolete(witness);
      });
  const auto initial_state = keeps_active_witness
                                 ? Configuration::Witness::JOINING
                                 : Configuration::Witness::ACTIVE;
  bool has_changed = false;
  for (const GroupMember& server : servers) {
    const auto known = std::find_if(
        witnesses.begin(), witnesses.end(),
        [&](const auto& witness) { return witness.name() == server.name; });
    const bool is_new = known == witnesses.end();
    Configuration::Witness& witness = is_new ? *witnesses.Add() : *known;
    if (is_new || witness.state() != Configuration::Witness::ACTIVE) {
      has_changed |= witness.state() != initial_state;
      witness.set_state(initial_state);
    }
    if (!is_new && witness.address() == server.address) continue;
    if (!is_new) witness.add_former_addresses(witness.address());
    if (witness.former_addresses_size() > kMaxFormerAddressCount) {
      witness.mutable_former_addresses()->DeleteSubrange(0, 1);
    }
    witness.set_name(server.name);
    witness.set_address(server.address);
    if (is_new) add_former_addresses(configuration, witness);
    has_changed = true;
  }
  for (Configuration::Witness& witness : witnesses) {
    if (is_obsolete(witness) &&
        witness.state() != Configuration::Witness::LEAVING) {
      witness.set_state(Configuration::Witness::LEAVING);
      has_changed = true;
    }
  }
  return has_changed ? make_step(std::move(configuration)) : make_no_step();
}

}  // namespace arenafs::raft
