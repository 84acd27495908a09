#pragma once

#include <string>

namespace arenafs {

// Returns the release of this program, such as "0.6.0".
std::string get_program_version();

}  // namespace arenafs
