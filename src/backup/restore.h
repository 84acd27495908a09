// Starts a new store epoch from a backup. See docs/backup.md.
#pragma once

#include <string>
#include <vector>

#include "backup/backup.pb.h"
#include "config/config.h"
#include "net/credentials.h"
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
};

struct RestoreReport {
  proto::BackupHeader header;
  uint64_t store_epoch = 0;
  // In the backup and on no block server.
  std::vector<LunId> missing_lun_ids;
  // On a block server and not in the backup.
  std::vector<LunId> added_lun_ids;
};

// Requires that every block server answers and no metadata server does. Checks
// that, the file and the directory before it changes anything. Then reserves a
// store epoch on the block servers, which ends the previous one, and creates
// the replica.
Task<Result<RestoreReport>> restore_backup(AdminContext context,
                                           RestoreOptions options);

// Lets the LUN open under the store epoch that its block server has reserved,
// and returns that epoch. Idempotent.
Task<Result<uint64_t>> adopt_lun(AdminContext context,
                                 const BlockServerConfig& server, LunId lun_id);

}  // namespace arenafs::backup
