#pragma once

#include "lun_fence/reservation_path.h"

namespace arenafs::fence {

// As open_reservation_paths(), for a SCSI disk. Commands need CAP_SYS_RAWIO
// and CAP_SYS_ADMIN.
Result<ReservationPaths> open_scsi_paths(const std::string& device_path);

}  // namespace arenafs::fence
