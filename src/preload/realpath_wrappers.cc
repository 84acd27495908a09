// libc's realpath(3) makes the kernel walk each prefix of the path.
#include <fcntl.h>

#include <cerrno>
#include <climits>
#include <cstdlib>

#include "preload/interposition.h"
#include "preload/path_resolver.h"

namespace arenafs::preload {

// After a failure, libc's leaves a prefix in `output`, so it gets those calls.
extern "C" char* wrap_realpath(const char* path, char* output) {
  PathResolver resolver;
  if (path == nullptr || path[0] != '/' ||
      resolver.resolve_call(
          {AT_FDCWD, path, {shared_cache::WalkGoal::kEntry, true}}) !=
          Resolution::kFound) {
    // Before glibc 2.36, dlsym(3) finds a realpath that needs `output`.
    return output == nullptr
               ? GET_NEXT_FUNCTION(canonicalize_file_name,
                                   canonicalize_file_name)(path)
               : GET_NEXT_FUNCTION(wrap_realpath, realpath)(path, output);
  }
  std::array<char, sizeof(MountPoint) + shared_cache::kMaxPathLength + 1>
      result;
  char* end = stpcpy(result.data(), resolver.mount_point.data());
  for (size_t index = 1; index <= resolver.walk.get_depth(); ++index) {
    *end++ = '/';
    end = stpcpy(end, resolver.walk.get_name(index));
  }
  if (output == nullptr) return strdup(result.data());
  std::memcpy(output, result.data(), end + 1 - result.data());
  return output;
}
EXPORT_FUNCTION(wrap_realpath, realpath);

// libc aborts if `output_size` is too small.
extern "C" char* wrap_realpath_chk(const char* path, char* output,
                                   size_t output_size) {
  if (output_size >= PATH_MAX) return wrap_realpath(path, output);
  return GET_NEXT_FUNCTION(wrap_realpath_chk, __realpath_chk)(path, output,
                                                              output_size);
}
EXPORT_FUNCTION(wrap_realpath_chk, __realpath_chk);

extern "C" char* wrap_canonicalize_file_name(const char* path) {
  return wrap_realpath(path, nullptr);
}
EXPORT_FUNCTION(wrap_canonicalize_file_name, canonicalize_file_name);

}  // namespace arenafs::preload
