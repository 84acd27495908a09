#pragma once

#include <algorithm>
#include <array>
#include <vector>

#include "raft/core/election.h"

namespace arenafs::raft {

// A leader's view of its followers. It replicates the log to them, and runs the
// numbered heartbeat rounds that confirm the leadership.
//
// Only an admitted voter counts in a quorum. One that has restarted may have
// forgotten a later term, so it is admitted when it has voted for this leader,
// or when a majority without it has answered a round that began after it was
// first seen.
class Followers {
 public:
  struct Progress {
    // Reset when the incarnation changes.
    uint64_t incarnation = 0;
    bool is_recovering = true;
    bool is_admitted = false;
    uint64_t admission_round = 0;
    uint64_t recovery_index = 0;
    uint64_t match_index = 0;
    uint64_t answered_round = 0;
    // Only heartbeats count, since reads and commits wait for their rounds.
    TimePoint contact_time{};
    // Of a heartbeat that waits for nothing but the network.
    Duration round_trip{};
    bool is_reachable = true;
    bool is_disk_stalled = false;
    bool is_apply_lagging = false;
  };

  // The leader's first entry is the last of the log.
  Followers(CoreState& state, const Votes& quorum);

  // Includes the leader, as a follower that is always admitted and current.
  const Progress& get_progress(size_t member_index) const {
    return peers_[member_index].progress;
  }
  // Returns the greatest value that `get_value(progress)` reaches for
  // `voter_count` admitted voters, or zero.
  template <typename Function>
  auto get_quorum_value(size_t voter_count, Function get_value) const {
    std::array<std::decay_t<std::invoke_result_t<Function, Progress>>,
               kMaxMemberCount>
        values{};
    for (size_t index = 0; index < peers_.size(); ++index) {
      const Progress& progress = get_progress(index);
      if (progress.is_admitted && peers_[index].is_voter) {
        values[index] = std::invoke(get_value, progress);
      }
    }
    std::ranges::nth_element(values, values.end() - voter_count);
    return *(values.end() - voter_count);
  }

  // Returns the index after which a responsive follower needs the log.
  uint64_t get_min_sent_index() const;

  // Call after the leader has appended a configuration.
  void update_members();

  // Returns a round that begins after this call.
  uint64_t request_round();
  uint64_t get_confirmed_round() const { return confirmed_round_; }
  // Whether the network alone makes a round take Timing::long_round_trip.
  bool has_long_round_trip() const;
  // The next heartbeat to the member tells it to campaign.
  void request_campaign(size_t member_index);

  // Updates the leader's own progress, the confirmed round and the admissions.
  void update_progress();
  void send_requests();
  TimePoint get_next_deadline() const {
    return std::min(heartbeat_time_, paced_append_time_);
  }
  // `response` is null after a failure.
  void handle_response(const PeerRequest& request,
                       const wire::Response* response);

 private:
  struct Peer {
    bool is_voter = false;
    // Empty for a vacant index.
    std::optional<uint64_t> added_version;
    Progress progress;
    uint64_t sent_round = 0;
    bool is_heartbeat_in_flight = false;
    TimePoint heartbeat_send_time{};
    bool must_campaign = false;
    // The index that precedes the next append.
    uint64_t sent_index = 0;
    // While probing, appends have no entries and wait for each other.
    bool is_probing = true;
    uint64_t append_count = 0;
    TimePoint append_time{};
    // Changes when the appends in flight become obsolete.
    uint64_t append_epoch = 0;
    TimePoint retry_time{};
  };

  void admit_follower(Progress& progress);
  void record_contact(Peer& peer, const wire::Response& response);
  void restart_probing(Peer& peer, uint64_t sent_index);
  void handle_append_response(Peer& peer, const wire::Response* response);
  void send_heartbeat(size_t member_index);
  // Otherwise schedules it, unless it must wait for a response.
  bool admit_paced_append(const Peer& peer);
  bool send_append(size_t member_index);

  CoreState& state_;
  uint64_t first_index_;
  std::vector<Peer> peers_;
  uint64_t round_ = 0;
  bool is_round_requested_ = false;
  uint64_t confirmed_round_ = 0;
  TimePoint heartbeat_time_{};
  TimePoint paced_append_time_ = kNoDeadline;
  // The last round that the timer began. Unreachable members get only these.
  uint64_t timed_round_ = 0;
};

}  // namespace arenafs::raft
