// The failures of mechanisms that depend on the running kernel. They make
// /health fail. All functions are thread-safe.
#pragma once

#include <string>

namespace arenafs {

// Logs `message`, unless `mechanism` has it already.
void set_mechanism_error(const std::string& mechanism,
                         const std::string& message);
void clear_mechanism_error(const std::string& mechanism);
// Returns an empty string if there is none.
std::string describe_mechanism_errors();

}  // namespace arenafs
