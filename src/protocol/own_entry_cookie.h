#pragma once

#include <cstdint>

namespace arenafs {

// No entry follows this cookie. A ListDirectory query with it returns instead
// the directory's own entry in `parent_id`, or none if it has no link.
inline constexpr uint64_t kOwnEntryCookie = UINT64_MAX;

}  // namespace arenafs
