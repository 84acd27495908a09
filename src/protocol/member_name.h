#pragma once

#include <string_view>

namespace arenafs {

// Whether a command has chosen `name` for one run, such as "sync-0123456789".
inline bool is_temporary_member_name(std::string_view name) {
  constexpr size_t kSuffixLength = 10;
  for (const std::string_view prefix : {"sync-", "mover-", "restore-"}) {
    if (name.size() == prefix.size() + kSuffixLength &&
        name.starts_with(prefix)) {
      return name.find_first_not_of("0123456789abcdef", prefix.size()) ==
             std::string_view::npos;
    }
  }
  return false;
}

}  // namespace arenafs
