// The state that the parts of the core share, and the requests that they emit.
#pragma once

#include <cstdint>
#include <optional>
#include <set>
#include <vector>

#include "raft/core/log.h"
#include "raft/options.h"
#include "raft/witness/witness_quorum.h"

namespace arenafs::raft {

// The driver sends each request and reports its response or failure once.
//
// For a snapshot request it streams its newest snapshot, and reports the last
// response. If `load_limit` is not zero, it first adds entries from the disk,
// up to that index, to the append request.
struct PeerRequest {
  const Configuration::Replica& get_member() const {
    return configuration->replicas(member_index);
  }

  ConfigurationPointer configuration;
  size_t member_index = 0;
  // Identifies the election or the leadership that sent the request.
  uint64_t activity_id = 0;
  // A heartbeat's round, or a counter that makes older responses obsolete.
  uint64_t sequence = 0;
  uint64_t load_limit = 0;
  wire::Request message;
};

struct WatermarkRequest {
  ConfigurationPointer configuration;
  uint64_t activity_id = 0;
  // Empty for a read.
  std::optional<Watermark> raised_value;
  // See WatermarkStore::call_witnesses().
  bool must_reload = false;
  TimePoint start_time{};
};

struct Outbox {
  std::vector<PeerRequest> peer_requests;
  std::vector<WatermarkRequest> watermark_requests;
};

// What one start of a replica reports about itself.
struct Voter {
  uint64_t incarnation = 0;
  bool is_recovering = true;
  bool is_incomplete = false;
};

struct CoreState {
  size_t get_majority() const { return voter_count / 2 + 1; }
  const Configuration& get_configuration() const {
    return *configurations.get_latest();
  }
  bool is_disk_stalled() const {
    return write_start_time && now - *write_start_time >= timing.stall_timeout;
  }
  bool is_behind_watermark() const {
    return log.get_last() < watermark.position;
  }
  bool is_voter(size_t member_index) const {
    return raft::is_voter(get_configuration(), member_index);
  }
  // Call after each change of `configurations`.
  void update_membership() {
    voter_count = count_voters(get_configuration());
    self_index =
        find_member(get_configuration(), name).value_or(kMaxMemberCount);
    if (!get_configuration().is_transitional()) forget_removed_members();
  }
  // A settled configuration that a recovered replica appends is no rollback.
  void forget_removed_members() {
    std::erase_if(listed_members, [&](const GroupMember& member) {
      if (find_member(get_configuration(), member.name)) {
        seen_member_names.insert(member.name);
        return false;
      }
      return !self.is_recovering && seen_member_names.contains(member.name);
    });
  }
  // Appends a leader's entry, which takes effect at once.
  void append_configuration(const Configuration& configuration) {
    log.append_entry(term, "");
    configurations.add_configuration(log.get_last().index, configuration);
    update_membership();
  }

  void add_watermark_request(std::optional<Watermark> raised_value,
                             bool must_reload) {
    outbox.watermark_requests.push_back({configurations.get_latest(),
                                         activity_id, raised_value, must_reload,
                                         now});
  }

  // Returns the request, which is valid until the next call.
  PeerRequest& add_request(size_t member_index, uint64_t sequence) {
    PeerRequest& request = outbox.peer_requests.emplace_back(PeerRequest{
        configurations.get_latest(), member_index, activity_id, sequence});
    request.message.set_term(term);
    request.message.set_commit_index(commit_index);
    request.message.set_configuration_version(get_configuration().version());
    request.message.set_receiver_name(request.get_member().name());
    return request;
  }

  Timing timing;
  std::string name;
  // The replicas that the configuration file lists, except those that this
  // process has seen leave the group.
  std::vector<GroupMember> listed_members;
  // Those of them that a settled configuration has contained.
  std::set<std::string> seen_member_names;
  Voter self;
  Log log;
  ConfigurationHistory configurations;
  uint64_t term;
  uint64_t durable_term;
  uint64_t commit_index;

  // From the latest configuration. A non-member has the index kMaxMemberCount.
  size_t voter_count = 0;
  size_t self_index = 0;

  // Stands still while this process is paused.
  TimePoint now{};
  // The start of the log write in progress.
  std::optional<TimePoint> write_start_time;
  // The candidate that has this replica's vote in `term`, or zero.
  uint64_t voted_incarnation = 0;
  // The term of the last vote, which counts once that term is durable.
  uint64_t voted_term = 0;
  // A lower bound of the stored watermark.
  Watermark watermark;
  uint64_t activity_id = 0;
  Outbox outbox;
};

}  // namespace arenafs::raft
