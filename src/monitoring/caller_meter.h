// Attributes the calls on a mount to users and processes, for `top --by`.
#pragma once

#include <absl/container/flat_hash_map.h>
#include <sys/types.h>

#include <string>

#include "protocol/monitoring.pb.h"

namespace arenafs {

// Call it only under the runtime's lock.
class CallerMeter {
 public:
  struct Counts {
    uint64_t operation_count = 0;
    uint64_t read_bytes = 0;
    uint64_t written_bytes = 0;

    void operator+=(const Counts& other);
    // Ranks callers. An operation costs about as much as 32 KiB.
    uint64_t get_cost() const;
  };

  // The kernel's own requests have a `thread_id` of zero, and are ignored.
  void add_counts(pid_t thread_id, uid_t uid, const Counts& counts);
  // Stores the busiest callers since the previous call.
  void take_report(proto::MemberActivity& activity);

 private:
  using Caller = std::pair<pid_t, uid_t>;

  absl::flat_hash_map<Caller, Counts> thread_counts_;
};

inline CallerMeter caller_meter;

}  // namespace arenafs
