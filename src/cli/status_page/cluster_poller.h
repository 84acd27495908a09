#pragma once

#include <atomic>
#include <deque>
#include <map>
#include <mutex>
#include <optional>
#include <string>

#include "cli/cluster_report.h"

namespace arenafs {

// Keeps the JSON documents of the status page. Browsers read only these, so
// their number does not affect the cluster.
class ClusterPoller {
 public:
  static constexpr Duration kPollInterval = 2s;

  explicit ClusterPoller(AdminClient& client);

  // Updates the documents. Without a leader, they keep the last known state,
  // and the status names the problem.
  void poll_cluster();

  // Returns the document at the URL `path`, if there is one. Thread-safe.
  std::optional<std::string> find_document(const std::string& path);

 private:
  using Clock = std::chrono::steady_clock;

  Result<void> poll_leader();
  Result<void> poll_events(const proto::ClusterStatus& status);
  Result<void> poll_scrubbing();
  Result<void> poll_arenas(const proto::ClusterStatus& status);
  void publish_targets();
  void publish_document(const std::string& path, const Json& document);

  AdminClient& client_;
  Json status_;
  // One row of totals per poll, oldest first.
  std::deque<Json> history_;
  // The counts of events and of confirmed fences at the last listing.
  std::optional<std::pair<uint64_t, uint64_t>> event_counts_;
  Clock::time_point next_findings_time_;
  Clock::time_point next_arenas_time_;
  // The last metrics address of each process, which outlasts the process.
  std::map<std::string, std::string> metrics_addresses_;
  std::atomic<bool> is_arena_map_requested_ = true;

  std::mutex mutex_;
  // Guarded by `mutex_`.
  std::map<std::string, std::string> documents_;
};

}  // namespace arenafs
