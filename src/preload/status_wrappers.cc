// The stat, access and readlink families, which need no system call on a hit.
#include <fcntl.h>
#include <sys/sysmacros.h>

#include <algorithm>
#include <cerrno>

#include "preload/interposition.h"
#include "preload/path_resolver.h"

namespace arenafs::preload {
namespace {

using shared_cache::WalkGoal;

static_assert(sizeof(struct stat) == sizeof(struct stat64));

// The result of a call, or nothing if the kernel must make it.
using CallOutcome = std::optional<int>;

constexpr int kStatusFlags =
    AT_SYMLINK_NOFOLLOW | AT_NO_AUTOMOUNT | AT_EMPTY_PATH;

CallOutcome fail_call(int error_number) {
  errno = error_number;
  return -1;
}

// For a resolution other than kFound.
CallOutcome convert_failure(Resolution resolution) {
  return resolution == Resolution::kAbsent ? fail_call(ENOENT) : std::nullopt;
}

// Also fails with kUnknown if the kernel would give EFAULT.
Resolution resolve_with_output(PathResolver& resolver, const PathCall& call,
                               void* output, size_t output_size) {
  const Resolution resolution = resolver.resolve_call(call);
  if (resolution != Resolution::kFound) return resolution;
  const int saved_errno = errno;
  const bool is_writable = is_writable_memory(output, output_size);
  errno = saved_errno;
  return is_writable ? resolution : Resolution::kUnknown;
}

// A descriptor's status goes to the kernel, which can have a fenced handle.
PathCall make_status_call(int directory, const char* path, int flags) {
  return {
      directory, path, {WalkGoal::kStatus, (flags & AT_SYMLINK_NOFOLLOW) == 0}};
}

CallOutcome serve_status(int directory, const char* path, struct stat* status,
                         int flags) {
  if ((flags & ~kStatusFlags) != 0) return std::nullopt;
  PathResolver resolver;
  const Resolution resolution =
      resolve_with_output(resolver, make_status_call(directory, path, flags),
                          status, sizeof(*status));
  if (resolution != Resolution::kFound) return convert_failure(resolution);
  *status = resolver.walk.inode.status;
  status->st_dev = makedev(resolver.start_status.stx_dev_major,
                           resolver.start_status.stx_dev_minor);
  return 0;
}

statx_timestamp convert_time(const timespec& time) {
  return {time.tv_sec, static_cast<uint32_t>(time.tv_nsec)};
}

CallOutcome serve_extended_status(int directory, const char* path, int flags,
                                  unsigned mask, struct statx* output) {
  if ((flags & ~kStatusFlags) != 0 ||
      (mask & ~(STATX_BASIC_STATS | STATX_BTIME | STATX_MNT_ID)) != 0) {
    return std::nullopt;
  }
  PathResolver resolver;
  const Resolution resolution =
      resolve_with_output(resolver, make_status_call(directory, path, flags),
                          output, sizeof(*output));
  if (resolution != Resolution::kFound) return convert_failure(resolution);
  const struct stat& status = resolver.walk.inode.status;
  *output = resolver.start_status;
  if (resolver.walk.get_depth() > 0) {
    output->stx_attributes &= ~uint64_t{STATX_ATTR_MOUNT_ROOT};
  }
  output->stx_blksize = status.st_blksize;
  output->stx_nlink = status.st_nlink;
  output->stx_uid = status.st_uid;
  output->stx_gid = status.st_gid;
  output->stx_mode = status.st_mode;
  output->stx_ino = status.st_ino;
  output->stx_size = status.st_size;
  output->stx_blocks = status.st_blocks;
  output->stx_atime = convert_time(status.st_atim);
  output->stx_ctime = convert_time(status.st_ctim);
  output->stx_mtime = convert_time(status.st_mtim);
  output->stx_rdev_major = major(status.st_rdev);
  output->stx_rdev_minor = minor(status.st_rdev);
  return 0;
}

// W_OK also depends on the mount's flags, and on snapshots. One entry of an ACL
// must grant all bits of `mode`, and a table has them separately.
CallOutcome serve_access(int directory, const char* path, int mode, int flags) {
  if ((mode != F_OK && mode != R_OK && mode != X_OK) ||
      (flags & ~(AT_EACCESS | AT_SYMLINK_NOFOLLOW)) != 0) {
    return std::nullopt;
  }
  PathResolver resolver;
  const Resolution resolution = resolver.resolve_call(
      {.directory = directory,
       .path = path,
       .options = {mode == F_OK ? WalkGoal::kEntry : WalkGoal::kAccess,
                   (flags & AT_SYMLINK_NOFOLLOW) == 0},
       .uses_real_ids = (flags & AT_EACCESS) == 0,
       .required_access = static_cast<uint32_t>(mode)});
  return resolution == Resolution::kFound ? 0 : convert_failure(resolution);
}

CallOutcome serve_link_target(int directory, const char* path, char* buffer,
                              size_t capacity) {
  if (capacity == 0 || capacity > INT32_MAX) return std::nullopt;
  std::array<char, shared_cache::kMaxPathLength> target;
  PathResolver resolver;
  const Resolution resolution =
      resolve_with_output(resolver,
                          {.directory = directory,
                           .path = path,
                           .options = {WalkGoal::kLinkTarget},
                           .content_buffer = target},
                          buffer, std::min(capacity, target.size()));
  if (resolution != Resolution::kFound) return convert_failure(resolution);
  if (resolver.content_size == 0) return fail_call(EINVAL);
  const size_t size = std::min(capacity, resolver.content_size);
  std::copy_n(target.data(), size, buffer);
  return size;
}

}  // namespace

extern "C" {

int wrap_stat(const char* path, struct stat* status) {
  const CallOutcome outcome = serve_status(AT_FDCWD, path, status, 0);
  return outcome ? *outcome : GET_NEXT_FUNCTION(wrap_stat, stat)(path, status);
}

int wrap_lstat(const char* path, struct stat* status) {
  const CallOutcome outcome =
      serve_status(AT_FDCWD, path, status, AT_SYMLINK_NOFOLLOW);
  return outcome ? *outcome
                 : GET_NEXT_FUNCTION(wrap_lstat, lstat)(path, status);
}

int wrap_fstatat(int directory, const char* path, struct stat* status,
                 int flags) {
  const CallOutcome outcome = serve_status(directory, path, status, flags);
  return outcome ? *outcome
                 : GET_NEXT_FUNCTION(wrap_fstatat, fstatat)(directory, path,
                                                            status, flags);
}

// Programs that were built before glibc 2.33 call these three. A 64-bit ABI has
// only one layout, whose `version` is 0 or 1.
int wrap_fxstatat(int version, int directory, const char* path,
                  struct stat* status, int flags) {
  if (version != 0 && version != 1) return *fail_call(EINVAL);
  return wrap_fstatat(directory, path, status, flags);
}

int wrap_xstat(int version, const char* path, struct stat* status) {
  return wrap_fxstatat(version, AT_FDCWD, path, status, 0);
}

int wrap_lxstat(int version, const char* path, struct stat* status) {
  return wrap_fxstatat(version, AT_FDCWD, path, status, AT_SYMLINK_NOFOLLOW);
}

int wrap_statx(int directory, const char* path, int flags, unsigned mask,
               struct statx* status) {
  const CallOutcome outcome =
      serve_extended_status(directory, path, flags, mask, status);
  return outcome ? *outcome
                 : GET_NEXT_FUNCTION(wrap_statx, statx)(directory, path, flags,
                                                        mask, status);
}

int wrap_access(const char* path, int mode) {
  const CallOutcome outcome = serve_access(AT_FDCWD, path, mode, 0);
  return outcome ? *outcome
                 : GET_NEXT_FUNCTION(wrap_access, access)(path, mode);
}

int wrap_euidaccess(const char* path, int mode) {
  const CallOutcome outcome = serve_access(AT_FDCWD, path, mode, 0);
  return outcome ? *outcome
                 : GET_NEXT_FUNCTION(wrap_euidaccess, euidaccess)(path, mode);
}

int wrap_faccessat(int directory, const char* path, int mode, int flags) {
  const CallOutcome outcome = serve_access(directory, path, mode, flags);
  return outcome ? *outcome
                 : GET_NEXT_FUNCTION(wrap_faccessat, faccessat)(directory, path,
                                                                mode, flags);
}

ssize_t wrap_readlink(const char* path, char* buffer, size_t capacity) {
  const CallOutcome outcome =
      serve_link_target(AT_FDCWD, path, buffer, capacity);
  return outcome ? *outcome
                 : GET_NEXT_FUNCTION(wrap_readlink, readlink)(path, buffer,
                                                              capacity);
}

ssize_t wrap_readlinkat(int directory, const char* path, char* buffer,
                        size_t capacity) {
  const CallOutcome outcome =
      serve_link_target(directory, path, buffer, capacity);
  return outcome ? *outcome
                 : GET_NEXT_FUNCTION(wrap_readlinkat, readlinkat)(
                       directory, path, buffer, capacity);
}

// libc aborts if `capacity` exceeds `buffer_size`.
ssize_t wrap_readlink_chk(const char* path, char* buffer, size_t capacity,
                          size_t buffer_size) {
  if (capacity <= buffer_size) return wrap_readlink(path, buffer, capacity);
  return GET_NEXT_FUNCTION(wrap_readlink_chk, __readlink_chk)(
      path, buffer, capacity, buffer_size);
}

ssize_t wrap_readlinkat_chk(int directory, const char* path, char* buffer,
                            size_t capacity, size_t buffer_size) {
  if (capacity <= buffer_size) {
    return wrap_readlinkat(directory, path, buffer, capacity);
  }
  return GET_NEXT_FUNCTION(wrap_readlinkat_chk, __readlinkat_chk)(
      directory, path, buffer, capacity, buffer_size);
}

}  // extern "C"

EXPORT_FUNCTION(wrap_stat, stat);
EXPORT_FUNCTION(wrap_stat, stat64);
EXPORT_FUNCTION(wrap_lstat, lstat);
EXPORT_FUNCTION(wrap_lstat, lstat64);
EXPORT_FUNCTION(wrap_fstatat, fstatat);
EXPORT_FUNCTION(wrap_fstatat, fstatat64);
EXPORT_FUNCTION(wrap_xstat, __xstat);
EXPORT_FUNCTION(wrap_xstat, __xstat64);
EXPORT_FUNCTION(wrap_lxstat, __lxstat);
EXPORT_FUNCTION(wrap_lxstat, __lxstat64);
EXPORT_FUNCTION(wrap_fxstatat, __fxstatat);
EXPORT_FUNCTION(wrap_fxstatat, __fxstatat64);
EXPORT_FUNCTION(wrap_statx, statx);
EXPORT_FUNCTION(wrap_access, access);
EXPORT_FUNCTION(wrap_euidaccess, euidaccess);
EXPORT_FUNCTION(wrap_euidaccess, eaccess);
EXPORT_FUNCTION(wrap_faccessat, faccessat);
EXPORT_FUNCTION(wrap_readlink, readlink);
EXPORT_FUNCTION(wrap_readlinkat, readlinkat);
EXPORT_FUNCTION(wrap_readlink_chk, __readlink_chk);
EXPORT_FUNCTION(wrap_readlinkat_chk, __readlinkat_chk);

}  // namespace arenafs::preload
