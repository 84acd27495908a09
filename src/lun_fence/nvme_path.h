#pragma once

#include "lun_fence/reservation_path.h"

namespace arenafs::fence {

// As open_reservation_paths(), for an NVMe namespace. Commands need
// CAP_SYS_ADMIN.
Result<ReservationPaths> open_nvme_paths(const std::string& device_path);

}  // namespace arenafs::fence
