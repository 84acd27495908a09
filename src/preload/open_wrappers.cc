// The open family and fopen, and the isatty that follows each open of Python.
#include <fcntl.h>

#include <cerrno>
#include <cstdarg>
#include <cstdio>
#include <string_view>

#include "preload/descriptor_check.h"
#include "preload/interposition.h"
#include "preload/path_opener.h"
#include "preload/system_calls.h"

namespace arenafs::preload {
namespace {

bool needs_mode(int flags) {
  return (flags & O_CREAT) != 0 || (flags & O_TMPFILE) == O_TMPFILE;
}

// Returns nothing for a mode of fopen(3) in which fdopen(3) behaves otherwise.
std::optional<int> convert_stream_mode(std::string_view mode) {
  if (!mode.starts_with('r') && !mode.starts_with('w')) return std::nullopt;
  int flags = mode[0] == 'r' ? O_RDONLY : O_WRONLY | O_CREAT | O_TRUNC;
  mode.remove_prefix(1);
  if (mode.size() > 3) return std::nullopt;
  for (const char character : mode) {
    if (character == '+') {
      flags = (flags & ~O_ACCMODE) | O_RDWR;
    } else if (character == 'e') {
      flags |= O_CLOEXEC;
    } else if (character != 'b') {
      return std::nullopt;
    }
  }
  return flags;
}

}  // namespace

extern "C" {

int wrap_open(const char* path, int flags, ...) {
  va_list arguments;
  va_start(arguments, flags);
  const mode_t mode = needs_mode(flags) ? va_arg(arguments, mode_t) : 0;
  va_end(arguments);
  const std::optional<int> result = open_path(AT_FDCWD, path, flags, mode);
  return result ? *result
                : GET_NEXT_FUNCTION(wrap_open, open)(path, flags, mode);
}

int wrap_openat(int directory, const char* path, int flags, ...) {
  va_list arguments;
  va_start(arguments, flags);
  const mode_t mode = needs_mode(flags) ? va_arg(arguments, mode_t) : 0;
  va_end(arguments);
  const std::optional<int> result = open_path(directory, path, flags, mode);
  return result ? *result
                : GET_NEXT_FUNCTION(wrap_openat, openat)(directory, path, flags,
                                                         mode);
}

// libc aborts if the flags need a mode.
int wrap_open_2(const char* path, int flags) {
  if (!needs_mode(flags)) return wrap_open(path, flags);
  return GET_NEXT_FUNCTION(wrap_open_2, __open_2)(path, flags);
}

int wrap_openat_2(int directory, const char* path, int flags) {
  if (!needs_mode(flags)) return wrap_openat(directory, path, flags);
  return GET_NEXT_FUNCTION(wrap_openat_2, __openat_2)(directory, path, flags);
}

int wrap_creat(const char* path, mode_t mode) {
  return wrap_open(path, O_WRONLY | O_CREAT | O_TRUNC, mode);
}

FILE* wrap_fopen(const char* path, const char* mode) {
  const std::optional<int> flags = convert_stream_mode(mode);
  const std::optional<int> descriptor =
      flags ? open_path(AT_FDCWD, path, *flags, DEFFILEMODE) : std::nullopt;
  if (!descriptor) return GET_NEXT_FUNCTION(wrap_fopen, fopen)(path, mode);
  if (*descriptor < 0) return nullptr;
  FILE* const stream = fdopen(*descriptor, mode);
  if (stream == nullptr) {
    close_descriptor(*descriptor);
    errno = ENOMEM;
  }
  return stream;
}

int wrap_isatty(int descriptor) {
  const int saved_errno = errno;
  const bool is_mount_file = check_descriptor(descriptor).has_value();
  errno = is_mount_file ? ENOTTY : saved_errno;
  return is_mount_file ? 0 : GET_NEXT_FUNCTION(wrap_isatty, isatty)(descriptor);
}

}  // extern "C"

EXPORT_FUNCTION(wrap_isatty, isatty);
EXPORT_FUNCTION(wrap_open, open);
EXPORT_FUNCTION(wrap_open, open64);
EXPORT_FUNCTION(wrap_openat, openat);
EXPORT_FUNCTION(wrap_openat, openat64);
EXPORT_FUNCTION(wrap_open_2, __open_2);
EXPORT_FUNCTION(wrap_open_2, __open64_2);
EXPORT_FUNCTION(wrap_openat_2, __openat_2);
EXPORT_FUNCTION(wrap_openat_2, __openat64_2);
EXPORT_FUNCTION(wrap_creat, creat);
EXPORT_FUNCTION(wrap_creat, creat64);
EXPORT_FUNCTION(wrap_fopen, fopen);
EXPORT_FUNCTION(wrap_fopen, fopen64);

}  // namespace arenafs::preload
