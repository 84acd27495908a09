// The changes of one directory. The kernel makes them from its descriptor.
#include <fcntl.h>
#include <unistd.h>

#include <cstdio>

#include "preload/interposition.h"
#include "preload/parent_directory.h"

namespace arenafs::preload {
namespace {

// Returns nothing if the caller must make the call.
template <typename Function>
std::optional<int> run_in_parent(const char* path, Function function) {
  ParentDirectory parent;
  return parent.run_call(AT_FDCWD, path, shared_cache::WalkGoal::kParent,
                         function);
}

std::optional<int> remove_entry(const char* path, int flags) {
  return run_in_parent(path, [&](int descriptor, const char* name) {
    return GET_NEXT_FUNCTION(unlinkat, unlinkat)(descriptor, name, flags);
  });
}

// Returns the last component of `target` if its other ones are those of
// `source`.
const char* find_sibling_name(const char* source, const char* target) {
  const int saved_errno = errno;
  const bool are_readable =
      measure_string(source, shared_cache::kMaxPathLength) != SIZE_MAX &&
      measure_string(target, shared_cache::kMaxPathLength) != SIZE_MAX;
  errno = saved_errno;
  if (!are_readable) return nullptr;
  const size_t length = std::string_view(source).rfind('/') + 1;
  return std::string_view(target).rfind('/') + 1 == length &&
                 std::memcmp(source, target, length) == 0 &&
                 target[length] != '\0'
             ? target + length
             : nullptr;
}

}  // namespace

extern "C" {

int wrap_unlink(const char* path) {
  const std::optional<int> result = remove_entry(path, 0);
  return result ? *result : GET_NEXT_FUNCTION(wrap_unlink, unlink)(path);
}

int wrap_rmdir(const char* path) {
  const std::optional<int> result = remove_entry(path, AT_REMOVEDIR);
  return result ? *result : GET_NEXT_FUNCTION(wrap_rmdir, rmdir)(path);
}

int wrap_mkdir(const char* path, mode_t mode) {
  const std::optional<int> result =
      run_in_parent(path, [&](int descriptor, const char* name) {
        return GET_NEXT_FUNCTION(mkdirat, mkdirat)(descriptor, name, mode);
      });
  return result ? *result : GET_NEXT_FUNCTION(wrap_mkdir, mkdir)(path, mode);
}

int wrap_rename(const char* source, const char* target) {
  const char* const target_name = find_sibling_name(source, target);
  const auto rename_entry = [&](int descriptor, const char* name) {
    return GET_NEXT_FUNCTION(renameat, renameat)(descriptor, name, descriptor,
                                                 target_name);
  };
  const std::optional<int> result = target_name != nullptr
                                        ? run_in_parent(source, rename_entry)
                                        : std::nullopt;
  return result ? *result
                : GET_NEXT_FUNCTION(wrap_rename, rename)(source, target);
}

}  // extern "C"

EXPORT_FUNCTION(wrap_unlink, unlink);
EXPORT_FUNCTION(wrap_rmdir, rmdir);
EXPORT_FUNCTION(wrap_mkdir, mkdir);
EXPORT_FUNCTION(wrap_rename, rename);

}  // namespace arenafs::preload
