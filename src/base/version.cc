#include "base/version.h"

namespace arenafs {

std::string get_program_version() { return ARENAFS_VERSION; }

}  // namespace arenafs
