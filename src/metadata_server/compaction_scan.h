// Finds the mostly unused extents that no mount is about to rewrite: their
// writer has exited, space was short, or a deletion has ended their sharing.
#pragma once

#include <memory>

#include "metadata_server/leader_term.h"

namespace arenafs::metadata_server {

// Runs until `term` ends. Scans all extents in passes, and asks a mount
// to compact the files that have not changed since the previous pass.
// Also starts the scan for the other kind of unused space, hidden slices.
Task<void> run_compaction_scan(std::shared_ptr<LeaderTerm> term);

}  // namespace arenafs::metadata_server
