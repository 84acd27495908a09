#pragma once

#include "client/array/array_client.h"
#include "client/session/session.h"
#include "scrubber/cluster_access.h"
#include "scrubber/lun_monitor.h"

namespace arenafs::scrubber {

// The membership of a scrubber. It joins at construction, and rejoins after a
// fence. Calls wait out a suspension, and fail with kFenced after a fence.
class Member final : public ClusterAccess, private Session::Delegate {
 public:
  Member(Runtime& process_runtime, const Config& cluster_config,
         const Credentials& own_credentials);

  Task<Result<proto::ScrubResponse>> call_leader(
      proto::ScrubRequest request) override;
  std::vector<MetadataServerConfig> list_replicas() const override {
    return leader_.list_replicas();
  }
  // Uses the current generation unless `request` has one.
  Task<Result<proto::LunScrubResponse>> call_lun(
      proto::LunScrubRequest request) override;

  Task<Result<proto::MutationResult>> run_mutation(
      proto::ScrubMutation mutation);
  Task<Result<void>> release_grant(const proto::Grant& grant);
  // Ends the membership.
  Task<Result<void>> leave(TimePoint deadline);

  Membership& get_membership() { return membership_; }
  const LunMonitor& get_luns() const { return luns_; }
  // Whether a LUN has recently reported that mounts keep it busy.
  bool is_array_busy() const { return runtime.get_time() < busy_end_time_; }

 private:
  // The leader reclaims no inode while a member has no session.
  std::vector<uint64_t> list_open_inodes() override { return {}; }
  void handle_notice(const proto::Notice& notice) override;

  LeaderChannel leader_;
  Membership membership_;
  MetadataClient metadata_;
  Session session_;
  ArrayClient array_;
  LunMonitor luns_{runtime, membership_, array_};
  TimePoint busy_end_time_;
};

}  // namespace arenafs::scrubber
