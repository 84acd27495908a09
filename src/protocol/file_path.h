#pragma once

#include <string_view>
#include <vector>

namespace arenafs {

// Whether `path` is `directory` or lies below it. Both must be normalized and
// absolute.
inline bool is_path_within(std::string_view path, std::string_view directory) {
  return path.starts_with(directory) &&
         (path.size() == directory.size() || directory == "/" ||
          path[directory.size()] == '/');
}

// Returns the names from which a program can have derived `name` by a suffix:
// "a" and "a.db" for "a.db-journal".
inline std::vector<std::string_view> list_base_names(std::string_view name) {
  std::vector<std::string_view> names;
  for (size_t end = name.find_first_of("-.", 1); end != std::string_view::npos;
       end = name.find_first_of("-.", end + 1)) {
    names.push_back(name.substr(0, end));
  }
  return names;
}

}  // namespace arenafs
