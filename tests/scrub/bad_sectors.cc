// An LD_PRELOAD library that simulates an unreadable sector. While the file
// PATH.bad-sector holds a byte offset, every read of PATH that includes this
// offset fails with EIO.

#include <fcntl.h>
#include <sys/syscall.h>
#include <unistd.h>

#include <cerrno>
#include <filesystem>
#include <fstream>
#include <string>

namespace {

// Also sets errno if it returns true.
bool includes_bad_sector(int descriptor, off_t offset, size_t size) {
  std::error_code error;
  const std::string path = std::filesystem::read_symlink(
      "/proc/self/fd/" + std::to_string(descriptor), error);
  off_t bad_offset = -1;
  std::ifstream(path + ".bad-sector") >> bad_offset;
  if (bad_offset < offset || bad_offset >= offset + static_cast<off_t>(size)) {
    return false;
  }
  errno = EIO;
  return true;
}

}  // namespace

// The parameter names of the C library are reserved identifiers.
// NOLINTBEGIN(readability-inconsistent-declaration-parameter-name)
extern "C" ssize_t pread(int descriptor, void* data, size_t size,
                         off_t offset) {
  if (includes_bad_sector(descriptor, offset, size)) return -1;
  return syscall(SYS_pread64, descriptor, data, size, offset);
}

extern "C" ssize_t splice(int source, off_t* source_offset, int target,
                          off_t* target_offset, size_t size, unsigned flags) {
  if (source_offset != nullptr &&
      includes_bad_sector(source, *source_offset, size)) {
    return -1;
  }
  return syscall(SYS_splice, source, source_offset, target, target_offset, size,
                 flags);
}
// NOLINTEND(readability-inconsistent-declaration-parameter-name)
