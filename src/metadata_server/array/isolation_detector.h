// Ends the term of a leader that reaches its followers but not the mounts or
// the block servers, which Raft alone would keep for ever.
#pragma once

#include <map>
#include <memory>
#include <string>

#include "config/address_overrides.h"
#include "metadata_server/leader_term.h"

namespace arenafs::metadata_server {

// Counts the processes that keep probing this replica. They do so only while
// the leader does not answer them at once.
class SearchTracker {
 public:
  void record_probe(const std::string& name, TimePoint now,
                    bool is_leader_silent = false);
  size_t count_searches(TimePoint now) const;
  // Counts only the searches whose last probe had `is_leader_silent`.
  size_t count_unanswered_searches(TimePoint now) const;

 private:
  struct Search {
    bool is_active(TimePoint now) const;

    TimePoint start_time = TimePoint::min();
    TimePoint last_probe_time = TimePoint::min();
    bool is_leader_silent = false;
  };

  std::map<std::string, Search> searches_;
};

// What a replica knows, in every term, about the processes that reach it.
struct Reachability {
  // Sets the counts of searches.
  void describe_searches(TimePoint now, proto::ReplicaStatus& status) const;

  SearchTracker mount_searches;
  SearchTracker block_server_searches;
  // When a mount last sent a join, or was a member under this leader.
  TimePoint last_mount_time = TimePoint::min();
  // When it last handed over because the mounts did not reach it.
  TimePoint mount_handover_time = TimePoint::min();
};

// Runs until `term` ends. While most mounts or any block server is silent, or
// no mount is a member, it hands over to a follower that more of them reach
// than this leader. While any mount is silent, it also hands over to one to
// which most mounts report that this leader does not answer them.
Task<void> run_isolation_detector(std::shared_ptr<LeaderTerm> term,
                                  Credentials credentials,
                                  AddressOverrides addresses,
                                  Reachability& reachability);

}  // namespace arenafs::metadata_server
