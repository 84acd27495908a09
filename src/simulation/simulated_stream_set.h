#pragma once

#include "runtime/stream_set.h"

namespace arenafs {

// Returns a set whose tasks move the bytes of each stream through small
// buffers.
std::unique_ptr<StreamSet> make_simulated_stream_set(Scheduler& scheduler);

}  // namespace arenafs
