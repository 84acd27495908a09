#pragma once

#include <memory>

#include "config/config.h"
#include "net/credentials.h"
#include "runtime/runtime.h"

namespace arenafs {

class Membership;

// The scrubber role: a member that verifies data, checks the metadata and
// reclaims orphans, as the leader's plan directs. It keeps no state of its own.
// See docs/scrubbing.md.
class Scrubber {
 public:
  // Starts to join the cluster as `credentials.principal`, and then to work.
  Scrubber(Runtime& runtime, const Config& config,
           const Credentials& credentials);
  ~Scrubber();

  // Waits until the scrubber holds a membership lease. On failure, returns the
  // last error of its attempts.
  Task<Result<void>> wait_until_live(TimePoint deadline);
  // Ends the membership. No call may follow.
  Task<Result<void>> leave(TimePoint deadline);
  // For monitoring.
  Membership& get_membership();

 private:
  class Implementation;

  std::unique_ptr<Implementation> implementation_;
};

}  // namespace arenafs
