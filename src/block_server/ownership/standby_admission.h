#pragma once

#include "block_server/data/admission_table.h"
#include "net/leader_channel.h"

namespace arenafs::block {

// Admits the reads that a server receives for LUNs that it does not own.
//
// A standby confirms no fence. So each request waits for a linearizable read of
// the members that began after its arrival, and concurrent requests share one.
// A request that is sent after a fence is therefore refused, without any clock.
class StandbyAdmission {
 public:
  StandbyAdmission(Runtime& runtime, LeaderChannel& leader)
      : runtime_(runtime), leader_(leader) {}

  // Call it once for each request, before admit_read(). kUnavailable if no
  // leader answers within kMaxServerWait.
  Task<Result<void>> refresh_members();
  // As AdmissionTable::admit_request(), and kUnavailable before
  // `min_log_index`.
  Result<AdmissionTable::Admission> admit_read(const Claim& claim,
                                               uint64_t min_log_index);

 private:
  Task<void> read_members();

  Runtime& runtime_;
  LeaderChannel& leader_;
  Condition read_completed_{runtime_};
  Condition drained_{runtime_};
  AdmissionTable members_{drained_};
  bool is_reading_ = false;
  // The numbers of the last read that has started, and that has succeeded.
  uint64_t started_sequence_ = 0;
  uint64_t applied_sequence_ = 0;
};

}  // namespace arenafs::block
