#pragma once

#include "base/units.h"

namespace arenafs {

// A mount with priority reads one block of each LUN this often, so that the
// queue of the device is already short when a playback starts.
inline constexpr Duration kPriorityAnnouncementInterval = 3s;

}  // namespace arenafs
