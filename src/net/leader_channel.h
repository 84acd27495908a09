#pragma once

#include <memory>
#include <vector>

#include "config/config.h"
#include "net/credentials.h"
#include "protocol/metadata.pb.h"
#include "runtime/runtime.h"

namespace arenafs {

// Calls whichever metadata server leads. While a call is unanswered for a
// fraction of a second, it probes all replicas, and moves to a leader with a
// higher term, so a paused or unreachable leader costs no timeout. `servers`
// are the first replicas that it knows: it learns of others from their replies.
// While it finds no leader, it calls through a follower that offers to relay.
class LeaderChannel {
 public:
  // Each lane has its own connection, so that renewals never queue behind
  // other requests.
  enum class Lane { kRequests, kLeases };

  LeaderChannel(Runtime& runtime, const Credentials& credentials,
                const std::vector<MetadataServerConfig>& servers);
  ~LeaderChannel();

  // Waits until a leader is known, then makes one attempt. kUnavailable,
  // kNotLeader and kTimeout mean that the outcome is unknown. The caller may
  // retry at once: the channel paces its search for the leader.
  //
  // On kLeases, a successful search postpones `deadline` by its duration. A
  // timeout closes the connection, so it must leave a slow link time to reply.
  Task<Result<proto::MetadataResponse>> call_once(
      const proto::MetadataRequest& request, TimePoint deadline,
      Lane lane = Lane::kRequests);

  // Repeats call_once() until the outcome is known or `deadline` passes. For
  // idempotent requests.
  Task<Result<proto::MetadataResponse>> call(
      const proto::MetadataRequest& request, TimePoint deadline);

  // Returns the voters and learners that the last leader has reported, without
  // directories. Before that, it returns `servers`.
  std::vector<MetadataServerConfig> list_replicas() const;

  // Also searches `servers`, whose addresses replace those of the constructor
  // as overrides.
  void add_replicas(const std::vector<MetadataServerConfig>& servers);
  // Also searches `server`, unless a current replica has its name.
  void learn_replica(const MetadataServerConfig& server);

  // Fails every attempt in progress on `lane` at once, with kUnavailable.
  void cancel_calls(Lane lane);

 private:
  class Implementation;

  std::shared_ptr<Implementation> implementation_;
};

// Returns whether `error` leaves the outcome of a request unknown.
inline bool is_transport_error(const Error& error) {
  return error.code == ErrorCode::kUnavailable ||
         error.code == ErrorCode::kTimeout ||
         error.code == ErrorCode::kNotLeader;
}

}  // namespace arenafs
