#pragma once

#include "metadata/state.h"
#include "protocol/trash.pb.h"

namespace arenafs::metadata {

// Visits a bounded number of rows, and only those of the named directories.
proto::TrashResponse list_trash(const State& state,
                                const proto::TrashRequest::List& request);

// Returns the policies that apply at `path` or below it.
proto::TrashResponse list_trash_policies(const State& state,
                                         std::string_view path);

}  // namespace arenafs::metadata
