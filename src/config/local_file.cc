#include "config/local_file.h"

#include <absl/cleanup/cleanup.h>
#include <fcntl.h>
#include <sys/stat.h>
#include <unistd.h>

#include <array>
#include <cerrno>
#include <cstring>

namespace arenafs {

Error make_errno_error(std::string_view action,
                       const std::filesystem::path& path) {
  const int error_number = errno;
  ErrorCode code = ErrorCode::kIoError;
  if (error_number == ENOENT) code = ErrorCode::kNotFound;
  if (error_number == EEXIST) code = ErrorCode::kAlreadyExists;
  return make_error(code, "cannot {} {}: {}", action, path.string(),
                    std::strerror(error_number));
}

Result<std::string> read_local_file(const std::filesystem::path& path,
                                    uint64_t max_size) {
  const int descriptor = open(path.c_str(), O_RDONLY | O_CLOEXEC);
  if (descriptor < 0) return make_errno_error("open", path);
  const absl::Cleanup close_descriptor = [&] { close(descriptor); };
  std::string contents;
  std::array<char, 16384> chunk{};
  while (contents.size() <= max_size) {
    const ssize_t length = read(descriptor, chunk.data(), chunk.size());
    if (length < 0) return make_errno_error("read", path);
    if (length == 0) return contents;
    contents.append(chunk.data(), length);
  }
  return make_error(ErrorCode::kInvalidArgument, "{} is larger than {} bytes",
                    path.string(), max_size);
}

Result<void> create_local_file(const std::filesystem::path& path,
                               std::string_view contents, mode_t mode) {
  std::string temporary_path = path.string() + ".XXXXXX";
  const int descriptor = mkostemp(temporary_path.data(), O_CLOEXEC);
  if (descriptor < 0) return make_errno_error("create", path);
  const absl::Cleanup remove_temporary_file = [&] {
    close(descriptor);
    unlink(temporary_path.c_str());
  };
  while (!contents.empty()) {
    const ssize_t length = write(descriptor, contents.data(), contents.size());
    if (length < 0) return make_errno_error("write", path);
    contents.remove_prefix(length);
  }
  if (fchmod(descriptor, mode) != 0 || fsync(descriptor) != 0 ||
      link(temporary_path.c_str(), path.c_str()) != 0) {
    return make_errno_error("create", path);
  }
  return sync_local_directory(path.parent_path());
}

Result<void> create_local_directory(const std::filesystem::path& path) {
  std::error_code error;
  std::filesystem::create_directories(path, error);
  if (!error) return {};
  errno = error.value();
  return make_errno_error("create the directory", path);
}

Result<void> sync_local_directory(const std::filesystem::path& path) {
  const int descriptor = open(path.c_str(), O_RDONLY | O_DIRECTORY | O_CLOEXEC);
  if (descriptor < 0) return make_errno_error("open", path);
  const absl::Cleanup close_descriptor = [&] { close(descriptor); };
  if (fsync(descriptor) != 0) return make_errno_error("sync", path);
  return {};
}

}  // namespace arenafs
