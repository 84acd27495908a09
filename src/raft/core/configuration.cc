#include "raft/core/configuration.h"

#include <algorithm>

#include "base/check.h"
#include "raft/core/messages.h"

namespace arenafs::raft {
namespace {

// Leaves room for a command of kMaxRecordSize in the same record.
constexpr uint64_t kMaxConfigurationSize = 256 * kKiB;

}  // namespace

Configuration make_founding_configuration(
    std::vector<GroupMember> members,
    const std::vector<GroupMember>& witnesses) {
  Configuration configuration;
  std::ranges::sort(members, {}, &GroupMember::name);
  for (const GroupMember& member : members) {
    Configuration::Replica& replica = *configuration.add_replicas();
    replica.set_name(member.name);
    replica.set_address(member.address);
  }
  for (const GroupMember& server : witnesses) {
    Configuration::Witness& witness = *configuration.add_witnesses();
    witness.set_name(server.name);
    witness.set_address(server.address);
  }
  return configuration;
}

void record_removed_server(Configuration& configuration,
                           const std::string& name,
                           const std::string& address) {
  constexpr int kMaxRemovedServerCount = 32;
  Configuration::RemovedServer& server = *configuration.add_removed_servers();
  server.set_name(name);
  server.set_address(address);
  if (configuration.removed_servers_size() > kMaxRemovedServerCount) {
    configuration.mutable_removed_servers()->DeleteSubrange(0, 1);
  }
}

Configuration complete_transition(Configuration configuration) {
  configuration.set_version(configuration.version() + 1);
  configuration.set_is_transitional(false);
  google::protobuf::RepeatedPtrField<Configuration::Witness> witnesses;
  witnesses.Swap(configuration.mutable_witnesses());
  for (Configuration::Witness& witness : witnesses) {
    if (witness.state() == Configuration::Witness::LEAVING) {
      for (const std::string& address : witness.former_addresses()) {
        record_removed_server(configuration, witness.name(), address);
      }
      record_removed_server(configuration, witness.name(), witness.address());
      continue;
    }
    witness.set_state(Configuration::Witness::ACTIVE);
    *configuration.add_witnesses() = std::move(witness);
  }
  return configuration;
}

bool is_witness_transition(const Configuration& configuration) {
  return configuration.is_transitional() &&
         std::ranges::any_of(
             configuration.witnesses(), [](const auto& witness) {
               return witness.state() != Configuration::Witness::ACTIVE;
             });
}

bool allows_unanimous_quorum(const Configuration& configuration) {
  return !configuration.is_transitional() ||
         is_witness_transition(configuration);
}

bool is_well_formed(const Configuration& configuration) {
  const size_t index_count = configuration.replicas_size();
  if (index_count > kMaxMemberCount ||
      configuration.ByteSizeLong() > kMaxConfigurationSize) {
    return false;
  }
  for (size_t index = 0; index < index_count; ++index) {
    const std::string& name = configuration.replicas(index).name();
    if (!name.empty() && find_member(configuration, name) != index) {
      return false;
    }
  }
  return count_voters(configuration) > 0;
}

bool is_member(const Configuration& configuration, size_t member_index) {
  return member_index < static_cast<size_t>(configuration.replicas_size()) &&
         !configuration.replicas(member_index).name().empty();
}

bool is_voter(const Configuration& configuration, size_t member_index) {
  return is_member(configuration, member_index) &&
         !configuration.replicas(member_index).is_learner();
}

size_t count_voters(const Configuration& configuration) {
  size_t voter_count = 0;
  for (size_t index = 0; index < kMaxMemberCount; ++index) {
    if (is_voter(configuration, index)) ++voter_count;
  }
  return voter_count;
}

std::optional<size_t> find_member(const Configuration& configuration,
                                  std::string_view name) {
  for (size_t index = 0; index < kMaxMemberCount; ++index) {
    if (is_member(configuration, index) &&
        configuration.replicas(index).name() == name) {
      return index;
    }
  }
  return std::nullopt;
}

std::vector<GroupMember> list_witnesses(const Configuration& configuration,
                                        bool is_raise) {
  std::vector<GroupMember> witnesses;
  for (const Configuration::Witness& witness : configuration.witnesses()) {
    if (!is_raise || witness.state() == Configuration::Witness::ACTIVE) {
      const auto& former_addresses = witness.former_addresses();
      witnesses.push_back({witness.name(),
                           witness.address(),
                           {former_addresses.begin(), former_addresses.end()},
                           witness.state() == Configuration::Witness::LEAVING});
    }
  }
  return witnesses;
}

void ConfigurationHistory::add_configuration(
    uint64_t index, const Configuration& configuration) {
  truncate_after(index);
  configurations_[index] = std::make_shared<Configuration>(configuration);
}

void ConfigurationHistory::add_base(uint64_t index,
                                    const Configuration& configuration) {
  if (configurations_.empty() || configurations_.begin()->first > index) {
    configurations_[index] = std::make_shared<Configuration>(configuration);
  }
}

void ConfigurationHistory::truncate_after(uint64_t index) {
  configurations_.erase(configurations_.upper_bound(index),
                        configurations_.end());
}

void ConfigurationHistory::compact_through(uint64_t index) {
  const auto next = configurations_.upper_bound(index);
  if (next == configurations_.begin()) return;
  configurations_.erase(configurations_.begin(), std::prev(next));
}

const ConfigurationPointer& ConfigurationHistory::get_configuration(
    uint64_t index) const {
  const auto next = configurations_.upper_bound(index);
  CHECK(next != configurations_.begin(), "index={} is compacted", index);
  return std::prev(next)->second;
}

void ConfigurationHistory::annotate_entries(wire::EntryBatch& batch) const {
  const uint64_t previous_index = batch.previous().index();
  for (auto entry = configurations_.upper_bound(previous_index);
       entry != configurations_.end() && entry->first <= get_last_index(batch);
       ++entry) {
    *batch.mutable_entries(entry->first - previous_index - 1)
         ->mutable_configuration() = *entry->second;
  }
}

}  // namespace arenafs::raft
