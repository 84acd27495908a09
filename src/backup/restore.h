// Starts a new store epoch from a backup. See docs/backup.md.
#pragma once

#include <string>
#include <vector>

#include "backup/backup.pb.h"
#include "config/config.h"
#include "net/credentials.h"
#include "protocol/block.pb.h"
#include "runtime/runtime.h"

namespace arenafs::backup {

// The references must outlive the tasks that receive it.
struct AdminContext {
  Runtime& runtime;
  const Config& config;
  // An administrator's.
  const Credentials& credentials;
};

struct RestoreOptions {
  std::string backup_path;
  // The replica whose directory receives the state.
  std::string replica_name;
  // Erases a replica that the directory holds.
  bool force = false;
  // No replica of the old store runs, including the unreachable ones.
  bool attests_stopped = false;
};

struct RestoreReport {
  proto::BackupHeader header;
  uint64_t store_epoch = 0;
  // In the backup and on no block server.
  std::vector<LunId> missing_lun_ids;
  // On a block server and unknown to the backup.
  std::vector<LunId> added_lun_ids;
  // On a block server, and removed from the volume before the backup.
  std::vector<LunId> removed_lun_ids;
};

// Requires that every block server answers and no metadata server that the
// configuration or a block server knows. Checks that, the file and the
// directory before it changes anything. Then reserves a store epoch on the
// block servers, which ends the previous one, and creates the replica.
Task<Result<RestoreReport>> restore_backup(AdminContext context,
                                           RestoreOptions options);

uint64_t get_reserved_epoch(const proto::BlockServerStatus& status);

// Reserves `store_epoch` on a block server that missed the restore. Then lets
// the LUN open under the server's reserved epoch, and returns that. Idempotent.
Task<Result<uint64_t>> adopt_lun(AdminContext context,
                                 const BlockServerConfig& server, LunId lun_id,
                                 uint64_t store_epoch);

}  // namespace arenafs::backup
