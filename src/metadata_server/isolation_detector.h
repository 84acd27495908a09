// Ends the term of a leader that reaches its followers but not the mounts,
// which Raft alone would keep for ever.
#pragma once

#include <map>
#include <memory>
#include <string>

#include "metadata_server/leader_term.h"

namespace arenafs::metadata_server {

// Counts the mounts that keep probing this replica. They do so only while the
// leader does not answer them.
class SearchTracker {
 public:
  void record_probe(const std::string& mount_name, TimePoint now);
  size_t count_searching_mounts(TimePoint now) const;

 private:
  struct Search {
    TimePoint start_time = TimePoint::min();
    TimePoint last_probe_time = TimePoint::min();
  };

  std::map<std::string, Search> searches_;
};

// Runs until `term` ends. While most members are silent, it hands over to a
// follower that more mounts reach than this leader.
Task<void> run_isolation_detector(std::shared_ptr<LeaderTerm> term,
                                  Credentials credentials);

}  // namespace arenafs::metadata_server
