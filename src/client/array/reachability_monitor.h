#pragma once

#include <functional>
#include <set>
#include <vector>

#include "client/session/metadata_client.h"
#include "net/channel.h"

namespace arenafs {

// Tells the leader of the block servers that this member does not reach
// although it reaches their standbys, so that their LUNs can move.
class ReachabilityMonitor {
 public:
  struct Target {
    LunId lun_id;
    std::string address;
    // Those of the LUN's other paths.
    std::vector<std::string> other_addresses;
    // When any connection to `address` last received bytes.
    TimePoint receive_time;
  };
  // Returns nothing unless the server shares a LUN with another one.
  using TargetFinder =
      std::function<std::optional<Target>(const std::string& server_name)>;

  // The references must outlive the monitor.
  ReachabilityMonitor(Runtime& runtime, const Credentials& credentials,
                      Membership& membership, MetadataClient& metadata,
                      TargetFinder find_target)
      : runtime_(runtime),
        credentials_(credentials),
        membership_(membership),
        metadata_(metadata),
        find_target_(std::move(find_target)) {}

  // Probes the server until it answers, unless it has just sent something.
  void check_server(const std::string& server_name);

 private:
  Task<void> run_checks(std::string server_name);
  // Returns whether `address` has answered by `deadline`. It uses a new
  // connection, on which no other request precedes the probe.
  Task<bool> probe_address(std::string address, LunId lun_id,
                           TimePoint start_time, TimePoint deadline);
  Task<void> report_server(std::string server_name);

  Runtime& runtime_;
  const Credentials& credentials_;
  Membership& membership_;
  MetadataClient& metadata_;
  const TargetFinder find_target_;
  // The servers for which run_checks() runs.
  std::set<std::string> checked_names_;
};

}  // namespace arenafs
