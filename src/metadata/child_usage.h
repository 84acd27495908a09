// What `du --depth` and `du --by user` read from one directory.
#pragma once

#include "base/result.h"
#include "metadata/state.h"
#include "protocol/quota.pb.h"

namespace arenafs::metadata {

// Examines a bounded number of entries.
Result<proto::ChildUsage> list_child_usage(
    const State& state, const proto::QuotaRequest::ListChildren& request);

}  // namespace arenafs::metadata
