// Frees the space that a truncation or a hole has hidden, if its sender has
// given up before the last step. See metadata/truncation.h and
// metadata/pending_holes.h.
#pragma once

#include <memory>

#include "metadata_server/leader_term.h"

namespace arenafs::metadata_server {

// Runs until `term` ends, and scans all inodes in passes.
Task<void> run_hidden_slice_scan(std::shared_ptr<LeaderTerm> term);

}  // namespace arenafs::metadata_server
