#pragma once

#include <string>

#include "backup/backup.pb.h"
#include "scrubber/cluster_access.h"

namespace arenafs::backup {

struct CreatedBackup {
  proto::BackupHeader header;
  uint64_t file_size = 0;
};

// Streams a checkpoint of the running store to `path`, one chunk at a time. It
// succeeds only if a majority of the replicas holds that same state. After an
// error, `path` is unchanged.
Task<Result<CreatedBackup>> create_backup(scrubber::ClusterAccess& access,
                                          std::string path);

}  // namespace arenafs::backup
