#include "cli/format_checks.h"

#include <fcntl.h>
#include <linux/fs.h>
#include <sys/ioctl.h>
#include <sys/stat.h>

#include <cstdlib>
#include <map>

#include "base/units.h"
#include "block_server/records/records.h"
#include "system/descriptor.h"

namespace arenafs {
namespace {

// An upper bound of what the format of a replica writes.
constexpr uint64_t kNewReplicaSize = 64 * kKiB;

std::filesystem::path find_existing_ancestor(
    const std::filesystem::path& path) {
  std::error_code error;
  std::filesystem::path ancestor = std::filesystem::absolute(path, error);
  while (ancestor.has_relative_path() &&
         !exists(std::filesystem::symlink_status(ancestor, error))) {
    ancestor = ancestor.parent_path();
  }
  return ancestor;
}

Result<void> check_device_writable(const LunConfig& lun) {
  const Descriptor device(open(lun.path.c_str(), O_RDONLY | O_CLOEXEC));
  int is_read_only = 0;
  uint64_t size = 0;
  if (device.get() < 0 || ioctl(device.get(), BLKROGET, &is_read_only) != 0 ||
      ioctl(device.get(), BLKGETSIZE64, &size) != 0) {
    return make_error(ErrorCode::kIoError, "cannot query {}: {}", lun.path,
                      describe_errno(errno));
  }
  if (is_read_only != 0) {
    return make_error(ErrorCode::kIoError, "{} is read-only", lun.path);
  }
  if (size < lun.size) {
    return make_error(ErrorCode::kInvalidArgument,
                      "{} has {} bytes, fewer than size={}", lun.path, size,
                      lun.size);
  }
  return {};
}

}  // namespace

Result<void> check_directory_writable(const std::filesystem::path& directory,
                                      uint64_t size) {
  const std::filesystem::path ancestor = find_existing_ancestor(directory);
  std::string path = ancestor / ".arenafs-probe-XXXXXX";
  const Descriptor file(mkostemp(path.data(), O_CLOEXEC));
  const std::string block(kBlockSize, '\0');
  if (file.get() < 0 || unlink(path.c_str()) != 0 ||
      ftruncate(file.get(), static_cast<off_t>(size)) != 0 ||
      write(file.get(), block.data(), block.size()) < 0 ||
      fdatasync(file.get()) != 0) {
    return make_error(ErrorCode::kIoError, "cannot write in {}: {}",
                      ancestor.string(), describe_errno(errno));
  }
  return {};
}

Result<void> check_lun_writable(const LunConfig& lun) {
  std::error_code error;
  const std::filesystem::path path = lun.path;
  if (is_block_file(path, error)) return check_device_writable(lun);
  // check_lun_formattable() opens an existing file for writing.
  if (exists(path, error)) return {};
  if (is_symlink(path, error)) {
    return make_error(ErrorCode::kNotFound,
                      "{} is a symbolic link to {}, which does not exist",
                      lun.path, read_symlink(path, error).string());
  }
  return check_directory_writable(path.parent_path(), lun.size);
}

Result<void> check_free_space(std::span<const LunConfig> luns,
                              std::span<const MetadataServerConfig> replicas) {
  std::map<dev_t, uint64_t> required_sizes;
  const auto add_path = [&](const std::string& path,
                            uint64_t size) -> Result<void> {
    const std::filesystem::path ancestor = find_existing_ancestor(path);
    std::error_code error;
    const std::filesystem::space_info space =
        std::filesystem::space(ancestor, error);
    struct stat status {};
    if (error || space.capacity == 0 || stat(ancestor.c_str(), &status) != 0 ||
        S_ISBLK(status.st_mode)) {
      return {};
    }
    const uint64_t allocated_size =
        S_ISREG(status.st_mode) ? status.st_blocks * S_BLKSIZE : 0;
    uint64_t& required_size = required_sizes[status.st_dev];
    required_size += size - std::min(size, allocated_size);
    if (required_size <= space.available) return {};
    return make_error(ErrorCode::kNoSpace,
                      "the file system of {} has {} free bytes, and the format "
                      "needs {}",
                      path, space.available, required_size);
  };
  for (const LunConfig& lun : luns) {
    RETURN_IF_ERROR(add_path(lun.path, block::kReservedAreaSize));
  }
  for (const MetadataServerConfig& replica : replicas) {
    RETURN_IF_ERROR(add_path(replica.directory, kNewReplicaSize));
  }
  return {};
}

}  // namespace arenafs
