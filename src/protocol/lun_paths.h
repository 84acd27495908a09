#pragma once

#include <string_view>

#include "protocol/types.pb.h"

namespace arenafs {

inline const proto::LunPath* find_lun_path(const proto::Lun& lun,
                                           std::string_view server_name) {
  for (const proto::LunPath& path : lun.paths()) {
    if (path.server_name() == server_name) return &path;
  }
  return nullptr;
}

}  // namespace arenafs
