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

  explicit PathSelector(Scheduler& scheduler) : scheduler_(scheduler) {}

  // Starts with the owner of `lun`, unless it has recently lost to another
  // path. Adds the next path after a failure or 500 ms. Returns the first
  // success, or the owner's error. Tasks of `send` can outlive the call.
  Task<Response> send_read(const proto::Lun& lun, Sender send);

 private:
  struct Read;

  Task<void> run_attempt(std::shared_ptr<Read> read, proto::LunPath path);

  Scheduler& scheduler_;
  // By server name: until when its paths are tried last.
  std::map<std::string, TimePoint> avoidance_expiries_;
};

}  // namespace arenafs
