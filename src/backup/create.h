#pragma once

#include "backup/backup_file.h"
#include "scrubber/cluster_access.h"

namespace arenafs::backup {

struct CreatedBackup {
  proto::BackupHeader header;
  uint64_t file_size = 0;
};

// Streams a checkpoint of the running store to `writer`, which is open, one
// chunk at a time. It publishes the file only if a majority of the replicas
// holds that same state. Sets the volume, the time and the index in `header`.
Task<Result<CreatedBackup>> create_backup(scrubber::ClusterAccess& access,
                                          BackupFileWriter& writer,
                                          proto::BackupHeader header);

}  // namespace arenafs::backup
