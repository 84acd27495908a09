#include "system/overwrite_reserve.h"

#include <fcntl.h>
#include <fmt/core.h>
#include <linux/fiemap.h>
#include <linux/fs.h>
#include <linux/magic.h>
#include <sys/file.h>
#include <sys/ioctl.h>
#include <sys/stat.h>
#include <sys/vfs.h>

#include <filesystem>

#include "base/counter.h"
#include "base/units.h"

namespace arenafs {
namespace {

// Btrfs takes a clone's metadata from a separate pool.
constexpr OverwriteReserve::Limits kBtrfsLimits{1024, 0};
// XFS needs a few free blocks to start a clone, and then overwrites in place.
constexpr OverwriteReserve::Limits kXfsLimits{256, 8};
// Each server with a path to the file needs several.
constexpr int kMaxFileCount = 32;

// The gaps make each block an extent. Btrfs writes no part of an extent in
// place once another part is shared.
off_t get_block_offset(uint64_t index) {
  return static_cast<off_t>(2 * index * kBlockSize);
}

// Opens the first reserve of `path` that is not in use. A server that starts on
// a full file system needs the one that its predecessor has left.
Descriptor open_reserve_file(const std::filesystem::path& path) {
  for (int index = 0; index < kMaxFileCount; ++index) {
    const std::filesystem::path reserve_path =
        path.parent_path() /
        fmt::format(".{}.reserve-{}", path.filename().string(), index);
    Descriptor descriptor(open(reserve_path.c_str(),
                               O_CREAT | O_RDWR | O_NOFOLLOW | O_CLOEXEC,
                               S_IRUSR | S_IWUSR));
    struct stat status {};
    if (fstat(descriptor.get(), &status) == 0 && S_ISREG(status.st_mode) &&
        status.st_uid == geteuid() && status.st_nlink == 1 &&
        flock(descriptor.get(), LOCK_EX | LOCK_NB) == 0) {
      return descriptor;
    }
  }
  return Descriptor(-1);
}

bool is_first_block_shared(const Descriptor& file) {
  alignas(fiemap) std::byte storage[sizeof(fiemap) + sizeof(fiemap_extent)]{};
  auto* const request = reinterpret_cast<fiemap*>(storage);
  request->fm_length = kBlockSize;
  request->fm_extent_count = 1;
  return ioctl(file.get(), FS_IOC_FIEMAP, request) == 0 &&
         (request->fm_extents[0].fe_flags & FIEMAP_EXTENT_SHARED) != 0;
}

// Btrfs clones only between files with equal FS_NOCOW_FL, which disables
// checksums, and changes that flag only on an empty file.
void copy_nocow_flag(const Descriptor& file, const Descriptor& reserve) {
  int file_flags = 0;
  int reserve_flags = 0;
  if (ioctl(file.get(), FS_IOC_GETFLAGS, &file_flags) != 0 ||
      ioctl(reserve.get(), FS_IOC_GETFLAGS, &reserve_flags) != 0 ||
      ((file_flags ^ reserve_flags) & FS_NOCOW_FL) == 0 ||
      ftruncate(reserve.get(), 0) != 0) {
    return;
  }
  // Compression excludes FS_NOCOW_FL.
  reserve_flags = (reserve_flags ^ FS_NOCOW_FL) & ~(FS_COMPR_FL | FS_NOCOMP_FL);
  ioctl(reserve.get(), FS_IOC_SETFLAGS, &reserve_flags);
}

}  // namespace

std::unique_ptr<OverwriteReserve> OverwriteReserve::try_create(
    const Descriptor& file, const std::string& path) {
  struct statfs file_system {};
  if (fstatfs(file.get(), &file_system) != 0) return nullptr;
  const bool is_btrfs = file_system.f_type == BTRFS_SUPER_MAGIC;
  if (!is_btrfs && file_system.f_type != XFS_SUPER_MAGIC) return nullptr;
  std::error_code error;
  const auto canonical_path = std::filesystem::canonical(path, error);
  if (error) return nullptr;
  Descriptor descriptor = open_reserve_file(canonical_path);
  if (descriptor.get() < 0) return nullptr;
  copy_nocow_flag(file, descriptor);
  auto reserve = std::make_unique<OverwriteReserve>(
      std::move(descriptor), is_btrfs ? kBtrfsLimits : kXfsLimits);
  reserve->refill_blocks();
  return reserve;
}

OverwriteReserve::OverwriteReserve(Descriptor reserve, Limits limits)
    : reserve_(std::move(reserve)), limits_(limits) {
  // Rounding down omits a last block that write_block() can have used.
  block_count_ = std::max<off_t>(lseek(reserve_.get(), 0, SEEK_END), 0) /
                 get_block_offset(1);
  std::ignore = ftruncate(reserve_.get(), get_block_offset(block_count_));
}

void OverwriteReserve::refill_blocks() {
  const std::lock_guard lock(mutex_);
  // A write to a block that a snapshot shares allocates like any other.
  if (is_first_block_shared(reserve_) && ftruncate(reserve_.get(), 0) == 0) {
    COUNT_EVENT("system.shared_reserve_replaced");
    block_count_ = 0;
  }
  while (block_count_ < limits_.max_block_count &&
         fallocate(reserve_.get(), /*mode=*/0, get_block_offset(block_count_),
                   kBlockSize) == 0) {
    ++block_count_;
  }
}

bool OverwriteReserve::write_block(const Descriptor& file, uint64_t offset,
                                   ByteSpan source) {
  const std::lock_guard lock(mutex_);
  if (block_count_ == 0 || source.size() < kBlockSize) return false;
  const uint64_t released_count = limits_.released_block_count;
  int error_number = clone_block(file, offset, source);
  // Another writer can take the released blocks first.
  while (is_space_error(error_number) && released_count > 0 &&
         block_count_ > released_count) {
    COUNT_EVENT("system.reserved_blocks_released");
    block_count_ -= released_count;
    std::ignore = ftruncate(reserve_.get(), get_block_offset(block_count_));
    error_number = clone_block(file, offset, source);
  }
  return error_number == 0;
}

int OverwriteReserve::clone_block(const Descriptor& file, uint64_t offset,
                                  ByteSpan source) {
  COUNT_EVENT("system.reserved_block_written");
  const off_t block_offset = get_block_offset(--block_count_);
  const file_clone_range range{
      .src_fd = reserve_.get(),
      .src_offset = static_cast<uint64_t>(block_offset),
      .src_length = kBlockSize,
      .dest_offset = offset};
  // A short write sets no errno.
  errno = EIO;
  const bool is_written =
      pwrite(reserve_.get(), source.data(), kBlockSize, block_offset) ==
          static_cast<ssize_t>(kBlockSize) &&
      fdatasync(reserve_.get()) == 0 &&
      ioctl(file.get(), FICLONERANGE, &range) == 0 && fsync(file.get()) == 0;
  const int error_number = is_written ? 0 : errno;
  // The next overwrite of `offset` then frees the block.
  std::ignore = ftruncate(reserve_.get(), block_offset);
  return error_number;
}

}  // namespace arenafs
