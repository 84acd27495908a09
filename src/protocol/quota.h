#pragma once

#include <algorithm>
#include <cstdint>

#include "protocol/quota.pb.h"

namespace arenafs {

inline constexpr uint64_t kNoQuotaLimit = UINT64_MAX;

// Reading this extended attribute through a mount gives a serialized
// proto::DirectoryUsage. It is neither stored nor listed.
inline constexpr const char* kUsageAttributeName = "arenafs.usage";

inline uint64_t get_remaining(const proto::QuotaLimit& quota) {
  return quota.limit() - std::min(quota.limit(), quota.used());
}

}  // namespace arenafs
