#pragma once

#include <functional>
#include <map>

#include "net/rpc.h"
#include "protocol/block.pb.h"
#include "runtime/synchronization.h"

namespace arenafs {

// Sends each read through the paths of its LUN until one answers. See
// journal/read-paths.md.
class PathSelector {
 public:
  using Response = Result<Reply<proto::BlockResponse>>;
  using Sender = std::function<Task<Response>(const proto::LunPath&)>;

  // `reload_routes` starts an update of the arguments of send_read().
  PathSelector(Scheduler& scheduler, std::function<void()> reload_routes)
      : scheduler_(scheduler), reload_routes_(std::move(reload_routes)) {}

  // Starts with the owner of `lun`, unless it is busy or has recently lost to
  // another path. Adds the next path after a failure, or after 150 ms if that
  // cannot multiply an overload. Returns the first success, or the owner's
  // error. It also uses the paths that `lun` gains meanwhile. Tasks of `send`
  // can outlive the call.
  Task<Response> send_read(const proto::Lun& lun, Sender send);

 private:
  struct Read;
  struct Server {
    // Returns the cost of a read, in which a busy owner and a standby compare.
    Duration estimate_cost(bool is_owner, TimePoint now) const;

    // Until when its paths are tried last.
    TimePoint avoidance_expiry = TimePoint::min();
    // Until when all of its old reads also go through the next path.
    TimePoint evacuation_expiry = TimePoint::min();
    // When one of its old reads may next race with another path.
    TimePoint next_race_time = TimePoint::min();
    TimePoint reply_time = TimePoint::min();
    // The moving average at `reply_time`.
    Duration latency{};
    int pending_count = 0;
  };

  // Returns the best path of `lun` that `read` has not tried.
  std::optional<proto::LunPath> select_path(const proto::Lun& lun,
                                            const Read& read);
  // Waits until `read` has a response, or needs another path than `name`, whose
  // attempt began at `start_time`.
  // Returns whether that is a race, which run_race() must run.
  Task<bool> wait_for_attempt(Read& read, std::string name,
                              TimePoint start_time);
  Task<void> run_attempt(std::shared_ptr<Read> read, proto::LunPath path);
  // Also judges the server `name`, whose attempt has taken `age` so far.
  Task<void> run_race(std::shared_ptr<Read> read, proto::LunPath path,
                      std::string name, Duration age);

  Scheduler& scheduler_;
  const std::function<void()> reload_routes_;
  // By name.
  std::map<std::string, Server> servers_;
};

}  // namespace arenafs
