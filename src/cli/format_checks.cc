#include "cli/format_checks.h"

#include <fcntl.h>
#include <linux/fs.h>
#include <sys/ioctl.h>

#include <cstdlib>

#include "base/units.h"
#include "system/descriptor.h"

namespace arenafs {
namespace {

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
  std::error_code error;
  std::filesystem::path ancestor = std::filesystem::absolute(directory, error);
  while (ancestor.has_relative_path() &&
         !exists(std::filesystem::symlink_status(ancestor, error))) {
    ancestor = ancestor.parent_path();
  }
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
  return check_directory_writable(path.parent_path(), lun.size);
}

}  // namespace arenafs
