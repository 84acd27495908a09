#pragma once

#include "base/units.h"

namespace arenafs::metadata_server {

// Returns the time on the leader's clock after which a member has stopped using
// a lease of `duration`, provided that the two clock rates differ by under 3%.
constexpr Duration add_drift_margin(Duration duration) {
  return duration + duration / 32;
}

}  // namespace arenafs::metadata_server
