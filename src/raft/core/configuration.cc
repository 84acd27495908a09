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
    std::vector<GroupMember> members, const std::vector<WitnessId>& witnesses) {
  Configuration configuration;
  std::ranges::sort(members, {}, &GroupMember::name);
  for (const GroupMember& member : members) {
    Configuration::Replica& replica = *configuration.add_replicas();
    replica.set_name(member.name);
    replica.set_address(member.address);
  }
  *configuration.mutable_witnesses() = encode_witnesses(witnesses);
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
  if (configuration.ends_lag()) configuration.clear_may_lag();
  configuration.clear_ends_lag();
  configuration.clear_keeps_voters();
  configuration.clear_previous_witnesses();
  return configuration;
}

bool can_omit_raise(const Configuration& configuration) {
  return configuration.witnesses().empty() ||
         (configuration.may_lag() && !configuration.is_transitional());
}

bool can_commit_without_raise(const Configuration& configuration) {
  return can_omit_raise(configuration) ||
         (configuration.may_lag() && configuration.keeps_voters() &&
          !configuration.previous_witnesses().empty());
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

std::vector<WitnessId> decode_witnesses(const WitnessList& witnesses) {
  std::vector<WitnessId> ids;
  for (const Configuration::Witness& witness : witnesses) {
    ids.push_back({witness.lun_id(), witness.uuid(), witness.storage_id()});
  }
  return ids;
}

WitnessList encode_witnesses(const std::vector<WitnessId>& witnesses) {
  WitnessList list;
  for (const WitnessId& id : witnesses) {
    Configuration::Witness& witness = *list.Add();
    witness.set_lun_id(id.lun_id);
    witness.set_uuid(id.uuid);
    witness.set_storage_id(id.storage_id);
  }
  return list;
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

void ConfigurationHistory::erase_through(uint64_t index) {
  configurations_.erase(configurations_.begin(),
                        configurations_.upper_bound(index));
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
