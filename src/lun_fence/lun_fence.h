#pragma once

#include <functional>
#include <memory>
#include <set>
#include <string>

#include "base/result.h"
#include "config/config.h"
#include "runtime/task.h"

namespace arenafs {

// Stops the writes of other block servers to one LUN, at the storage. Each
// server with a path to the LUN has one, and keeps it while it has the LUN
// open. Calls may overlap, and the object must outlive them. A call can take as
// long as the storage does.
class LunFence {
 public:
  virtual ~LunFence() = default;

  // Lets this process write to the LUN, and returns the identity by which
  // others fence it: at most 256 opaque bytes. Call it before the first write,
  // and commit the identity before the first write of data. Before a second
  // call, every earlier write must have returned.
  virtual Task<Result<std::string>> register_writer() = 0;

  // Succeeds once no write that was issued under `identity` can land any more.
  // It can end that process or power off its host. Requires register_writer().
  // Idempotent, and succeeds without effect for an earlier identity of this
  // object. Retry after an error. kFenced is as for check_registration().
  // An empty `identity` stands for all servers that had no fence method.
  virtual Task<Result<void>> fence_writer(std::string identity) = 0;

  // Call it every few seconds and after a failed write. kFenced means that the
  // registration is gone or lacks a path: wait for all writes, and call
  // register_writer() again. Other errors mean that the storage did not answer.
  virtual Task<Result<void>> check_registration() = 0;

  // Only the server that has powered a host off has proof of it, so the servers
  // exchange opaque ids of the boots that they have ended. Neither call blocks.
  virtual std::set<uint64_t> list_ended_boots() const { return {}; }
  virtual void add_ended_boot(uint64_t /*boot*/) {}
};

// Returns the fence of one of the calling server's LUNs, or null for
// FenceMethod::kNone. It does no I/O.
using LunFenceFactory =
    std::function<std::unique_ptr<LunFence>(const LunConfig& lun)>;

}  // namespace arenafs
