#pragma once

#include <cstdint>

namespace arenafs::metadata {

// The searches and iterator steps of this thread in all tables. It changes with
// the implementation, so the effect of a command must never depend on it.
inline thread_local uint64_t visited_row_count = 0;

}  // namespace arenafs::metadata
