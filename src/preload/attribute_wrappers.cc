// The getxattr and listxattr families, for files without extended attributes.
// ls -l makes two such calls per file.
#include <fcntl.h>

#include <cerrno>

#include "preload/interposition.h"
#include "preload/path_resolver.h"

namespace arenafs::preload {
namespace {

using shared_cache::AbsentAttributes;

AbsentAttributes find_absent_attributes(const char* path, bool follows_link) {
  PathResolver resolver;
  return resolver.resolve_call({AT_FDCWD,
                                path,
                                {shared_cache::WalkGoal::kStatus,
                                 follows_link}}) == Resolution::kFound
             ? resolver.walk.inode.absent_attributes
             : AbsentAttributes::kNone;
}

// Other names need permissions that these do not.
bool lacks_attribute(const char* path, bool follows_link, const char* name) {
  const AbsentAttributes absent = find_absent_attributes(path, follows_link);
  if (absent == AbsentAttributes::kNone) return false;
  const int saved_errno = errno;
  const size_t length = measure_string(name, 32);
  const std::string_view text(name, length == SIZE_MAX ? 0 : length);
  const bool is_absent =
      text == "system.posix_acl_access" || text == "system.posix_acl_default" ||
      (text == "security.selinux" && absent == AbsentAttributes::kAll);
  errno = is_absent ? ENODATA : saved_errno;
  return is_absent;
}

}  // namespace

extern "C" {

ssize_t wrap_getxattr(const char* path, const char* name, void* value,
                      size_t capacity) {
  if (lacks_attribute(path, /*follows_link=*/true, name)) return -1;
  return GET_NEXT_FUNCTION(wrap_getxattr, getxattr)(path, name, value,
                                                    capacity);
}

ssize_t wrap_lgetxattr(const char* path, const char* name, void* value,
                       size_t capacity) {
  if (lacks_attribute(path, /*follows_link=*/false, name)) return -1;
  return GET_NEXT_FUNCTION(wrap_lgetxattr, lgetxattr)(path, name, value,
                                                      capacity);
}

ssize_t wrap_listxattr(const char* path, char* names, size_t capacity) {
  if (find_absent_attributes(path, /*follows_link=*/true) ==
      AbsentAttributes::kAll)
    return 0;
  return GET_NEXT_FUNCTION(wrap_listxattr, listxattr)(path, names, capacity);
}

ssize_t wrap_llistxattr(const char* path, char* names, size_t capacity) {
  if (find_absent_attributes(path, /*follows_link=*/false) ==
      AbsentAttributes::kAll)
    return 0;
  return GET_NEXT_FUNCTION(wrap_llistxattr, llistxattr)(path, names, capacity);
}

}  // extern "C"

EXPORT_FUNCTION(wrap_getxattr, getxattr);
EXPORT_FUNCTION(wrap_lgetxattr, lgetxattr);
EXPORT_FUNCTION(wrap_listxattr, listxattr);
EXPORT_FUNCTION(wrap_llistxattr, llistxattr);

}  // namespace arenafs::preload
