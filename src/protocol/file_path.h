#pragma once

#include <string_view>

namespace arenafs {

// Whether `path` is `directory` or lies below it. Both must be normalized and
// absolute.
inline bool is_path_within(std::string_view path, std::string_view directory) {
  return path.starts_with(directory) &&
         (path.size() == directory.size() || directory == "/" ||
          path[directory.size()] == '/');
}

}  // namespace arenafs
