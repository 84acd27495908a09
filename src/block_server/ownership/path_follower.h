#pragma once

#include <functional>
#include <map>

#include "block_server/data/admission_table.h"
#include "block_server/ownership/lun_path.h"

namespace arenafs::block {

// Sends the heartbeat of a server's paths to the leader. The replies carry the
// routes, and the live generations by which a standby admits reads.
class PathFollower {
 public:
  PathFollower(Runtime& runtime, LeaderChannel& leader)
      : runtime_(runtime), leader_(leader), changed_(runtime) {}

  // `path` must outlive the tasks of the runtime.
  void add_path(LunId lun_id, LunPath& path, std::function<bool()> is_usable);

  // As AdmissionTable::admit_request(). kUnavailable before `min_log_index`,
  // and once no leader has answered for 15 s.
  Result<AdmissionTable::Admission> admit_read(const Claim& claim,
                                               uint64_t min_log_index);

 private:
  struct Entry {
    LunPath* path;
    std::function<bool()> is_usable;
  };

  Task<void> run_heartbeats();
  Task<Result<void>> watch_paths();

  Runtime& runtime_;
  LeaderChannel& leader_;
  std::map<LunId, Entry> entries_;
  Condition changed_;
  AdmissionTable members_{changed_};
  TimePoint expiry_time_{};
};

}  // namespace arenafs::block
