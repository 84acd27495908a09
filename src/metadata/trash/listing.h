#pragma once

#include "metadata/state.h"
#include "protocol/trash.pb.h"

namespace arenafs::metadata {

// Examines a bounded number of entries.
proto::TrashResponse list_trash(const State& state,
                                const proto::TrashRequest::List& request);

}  // namespace arenafs::metadata
