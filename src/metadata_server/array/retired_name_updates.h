#pragma once

#include <memory>

#include "metadata_server/leader_term.h"

namespace arenafs::metadata_server {

// Stores the retired names on every block server, so that a restore from an
// earlier backup keeps them retired. Runs until the term ends.
Task<void> run_retired_name_updates(std::shared_ptr<LeaderTerm> term,
                                    Credentials credentials);

}  // namespace arenafs::metadata_server
