#pragma once

#include <cerrno>
#include <optional>

#include "preload/path_resolver.h"

namespace arenafs::preload {

// Splits a path into a descriptor and a name, so that the kernel walks only one
// component.
class ParentDirectory {
 public:
  // `goal` is kParent or kEntry. Keeps errno.
  Resolution resolve_path(int directory, const char* path,
                          shared_cache::WalkGoal goal);

  // The rest is valid after kFound.
  int get_descriptor() const { return descriptor_; }
  const char* get_name() const {
    return resolver_.walk.get_name(resolver_.walk.get_depth());
  }

  // Returns what `function` does for the descriptor and the name. Returns
  // nothing, and keeps errno, if the caller must use the whole path.
  template <typename Function>
  std::optional<int> run_call(int directory, const char* path,
                              shared_cache::WalkGoal goal, Function function) {
    const Resolution resolution = resolve_path(directory, path, goal);
    if (resolution == Resolution::kUnknown) return std::nullopt;
    if (resolution == Resolution::kAbsent) {
      errno = ENOENT;
      return -1;
    }
    const int saved_errno = errno;
    resolver_.end_changes();
    const int result = function(descriptor_, get_name());
    if (result >= 0 || !needs_retry(errno)) return result;
    errno = saved_errno;
    return std::nullopt;
  }
  // Keeps the program's new `descriptor` of the path for calls below it.
  void remember_directory(int descriptor);

 private:
  bool needs_retry(int error_number);

  PathResolver resolver_;
  int descriptor_ = -1;
};

}  // namespace arenafs::preload
