#pragma once

#include "base/result.h"
#include "protocol/lun_removal.pb.h"
#include "runtime/task.h"

namespace arenafs::metadata_server {

struct LeaderTerm;

// Also asks the holders of grants on those LUNs to release them.
Task<Result<void>> remove_luns(LeaderTerm& term,
                               const proto::RemoveLuns& request);

}  // namespace arenafs::metadata_server
