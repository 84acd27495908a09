#pragma once

#include <functional>
#include <memory>
#include <string>

#include "config/config.h"
#include "lun_fence/lun_fence.h"
#include "net/credentials.h"
#include "protocol/block.pb.h"
#include "protocol/limits.h"
#include "runtime/runtime.h"

namespace arenafs {

// Returns the error for which format_lun() would refuse `lun`, and changes
// nothing. The references must outlive the task.
//
// Errors:
//   kAlreadyExists:   the LUN holds a label or other data, and `force` is
//   false. kBusy:            another process has locked it. `force` has no
//   effect. kNotFound:        it does not exist and `lun.size` is zero.
//   kInvalidArgument: its size does not suit `config.arena_size`.
Task<Result<void>> check_lun_formattable(Runtime& runtime, const Config& config,
                                         const LunConfig& lun, bool force);

using ScanObserver = std::function<void(uint64_t offset, uint64_t size)>;

// That check samples the LUN. This one reads all of it except the holes of a
// file, and returns kAlreadyExists for any byte that is not zero.
Task<Result<void>> check_lun_zeroed(Runtime& runtime, const LunConfig& lun,
                                    ScanObserver observer);

// Repeats the sampling check, creates a sparse file if `lun.path` does not
// exist, and durably writes a new label. The time does not depend on the LUN's
// size.
Task<Result<void>> format_lun(Runtime& runtime, const Config& config,
                              const LunConfig& lun, bool force);

// Rewrites the label from the store's `registration`, and the log progress, if
// they are lost. kFailedPrecondition if the records are those of another LUN,
// or if none is left and `force` is false. kBusy if the LUN is locked.
Task<Result<void>> repair_lun_records(Runtime& runtime, const Config& config,
                                      const LunConfig& lun,
                                      const proto::Lun& registration,
                                      bool force);

// Returns the entry `name` of `config.block_servers`. kInvalidArgument if it is
// missing or has no LUN.
Result<BlockServerConfig> find_block_server_config(const Config& config,
                                                   const std::string& name);

// Serves the LUNs of one entry of `config.block_servers` as
// protocol/block.proto describes. Must outlive the tasks of `runtime`.
class BlockServer {
 public:
  // A LUN with a fence method requires `make_fence`.
  BlockServer(Runtime& runtime, const Config& config, std::string name,
              const Key& cluster_key, LunFenceFactory make_fence = nullptr);
  ~BlockServer();

  // Locks each LUN, checks its label and listens. Does not need the
  // metadata store: each LUN opens when it has obtained the current grants.
  // Call it once.
  Task<Result<void>> start();
  // Drains, flushes and releases each LUN, for at most `timeout`. Call it after
  // start(). The object cannot serve again.
  Task<void> stop(Duration timeout = kMaxServerWait);

  proto::BlockServerStatus get_status() const;

 private:
  class Implementation;

  std::unique_ptr<Implementation> implementation_;
};

}  // namespace arenafs
