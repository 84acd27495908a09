// The text and JSON forms of what `arenafs scrub` prints.
#pragma once

#include <string>

#include "cli/command.h"
#include "protocol/scrub.pb.h"

namespace arenafs {

Json describe_scrub_status(const proto::ScrubStatus& status);
// Returns several lines.
std::string format_scrub_status(const proto::ScrubStatus& status);
// Returns one line without its end: the bytes verified and the time left.
std::string format_scrub_progress(const proto::ScrubStatus& status);

// Returns the list of `scrub findings --json`, sorted by path and offset.
Json describe_findings(proto::FindingPage findings);

}  // namespace arenafs
