#pragma once

#include <string_view>

#include "base/units.h"
#include "protocol/types.pb.h"

namespace arenafs {

// A mount reports a block server that has not answered it for this long.
inline constexpr Duration kUnreachableTimeout = 1s;

inline const proto::LunPath* find_lun_path(const proto::Lun& lun,
                                           std::string_view server_name) {
  for (const proto::LunPath& path : lun.paths()) {
    if (path.server_name() == server_name) return &path;
  }
  return nullptr;
}

}  // namespace arenafs
