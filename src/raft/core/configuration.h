// The replicas and witnesses of a group, and their history in the log.
#pragma once

#include <map>
#include <memory>
#include <optional>
#include <string_view>
#include <vector>

#include "raft/options.h"
#include "raft/raft.pb.h"

namespace arenafs::raft {

// Bounds the voters and learners together.
inline constexpr size_t kMaxMemberCount = 7;

using Configuration = proto::GroupConfiguration;
using WitnessList = google::protobuf::RepeatedPtrField<Configuration::Witness>;
using ConfigurationPointer = std::shared_ptr<const Configuration>;

// The members are indexed in the order of their names.
Configuration make_founding_configuration(
    std::vector<GroupMember> members, const std::vector<WitnessId>& witnesses);
// Returns the successor of a transitional configuration.
Configuration complete_transition(Configuration configuration);
// Whether all voters together settle an entry without a raise.
bool can_omit_raise(const Configuration& configuration);
// Whether all voters together commit an entry, or claim a term, without a
// raise. That also holds during a change of the witnesses, if the previous ones
// have `may_lag`.
bool can_commit_without_raise(const Configuration& configuration);

// Whether it has a voter, and a bounded number of members with distinct names.
bool is_well_formed(const Configuration& configuration);

// These two accept any index.
bool is_member(const Configuration& configuration, size_t member_index);
bool is_voter(const Configuration& configuration, size_t member_index);
size_t count_voters(const Configuration& configuration);
std::optional<size_t> find_member(const Configuration& configuration,
                                  std::string_view name);

// Appends to the bounded list `removed_servers`.
void record_removed_server(Configuration& configuration,
                           const std::string& name, const std::string& address);

std::vector<WitnessId> decode_witnesses(const WitnessList& witnesses);
WitnessList encode_witnesses(const std::vector<WitnessId>& witnesses);

// The configurations of a snapshot and of the log that continues it.
class ConfigurationHistory {
 public:
  // The configuration that applies while neither holds one has the index zero.
  // Replaces the configurations from `index` on.
  void add_configuration(uint64_t index, const Configuration& configuration);
  // Applies unless a configuration at or before `index` is known.
  void add_base(uint64_t index, const Configuration& configuration);
  void truncate_after(uint64_t index);
  void erase_through(uint64_t index);
  // Keeps what get_configuration() needs from `index` on.
  void compact_through(uint64_t index);

  // The following methods require a base.

  // Returns the configuration that applies at `index`.
  const ConfigurationPointer& get_configuration(uint64_t index) const;
  const ConfigurationPointer& get_latest() const {
    return configurations_.rbegin()->second;
  }
  uint64_t get_latest_index() const { return configurations_.rbegin()->first; }
  // Returns an index up to which the log is committed. A leader appends a
  // configuration only once the previous one is.
  uint64_t get_committed_index() const {
    return configurations_.size() < 2
               ? 0
               : std::next(configurations_.rbegin())->first;
  }
  // Sets the configuration of each entry of `batch` that has one.
  void annotate_entries(wire::EntryBatch& batch) const;

 private:
  std::map<uint64_t, ConfigurationPointer> configurations_;
};

}  // namespace arenafs::raft
