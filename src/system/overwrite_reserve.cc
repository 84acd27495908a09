#include "system/overwrite_reserve.h"

#include <fcntl.h>
#include <linux/fs.h>
#include <linux/magic.h>
#include <sys/ioctl.h>
#include <sys/stat.h>
#include <sys/vfs.h>

#include <filesystem>

#include "base/counter.h"
#include "base/units.h"

namespace arenafs {
namespace {

constexpr uint64_t kMaxBlockCount = 1024;

// The gaps make each block an extent. Btrfs writes no part of an extent in
// place once another part is shared.
off_t get_block_offset(uint64_t index) {
  return static_cast<off_t>(2 * index * kBlockSize);
}

}  // namespace

std::unique_ptr<OverwriteReserve> OverwriteReserve::try_create(
    const Descriptor& file, const std::string& path) {
  struct statfs file_system {};
  if (fstatfs(file.get(), &file_system) != 0 ||
      file_system.f_type != BTRFS_SUPER_MAGIC) {
    return nullptr;
  }
  std::error_code ignored;
  const auto directory =
      std::filesystem::canonical(path, ignored).parent_path();
  Descriptor descriptor(open(directory.c_str(), O_TMPFILE | O_RDWR | O_CLOEXEC,
                             S_IRUSR | S_IWUSR));
  if (descriptor.get() < 0) return nullptr;
  auto reserve = std::make_unique<OverwriteReserve>(std::move(descriptor));
  reserve->refill_blocks();
  return reserve;
}

void OverwriteReserve::refill_blocks() {
  const std::lock_guard lock(mutex_);
  while (block_count_ < kMaxBlockCount &&
         fallocate(reserve_.get(), /*mode=*/0, get_block_offset(block_count_),
                   kBlockSize) == 0) {
    ++block_count_;
  }
}

bool OverwriteReserve::write_block(const Descriptor& file, uint64_t offset,
                                   ByteSpan source) {
  const std::lock_guard lock(mutex_);
  if (block_count_ == 0 || source.size() < kBlockSize) return false;
  COUNT_EVENT("system.reserved_block_written");
  const off_t block_offset = get_block_offset(--block_count_);
  const file_clone_range range{
      .src_fd = reserve_.get(),
      .src_offset = static_cast<uint64_t>(block_offset),
      .src_length = kBlockSize,
      .dest_offset = offset};
  const bool is_written =
      pwrite(reserve_.get(), source.data(), kBlockSize, block_offset) ==
          static_cast<ssize_t>(kBlockSize) &&
      fdatasync(reserve_.get()) == 0 &&
      ioctl(file.get(), FICLONERANGE, &range) == 0 && fsync(file.get()) == 0;
  // The next overwrite of `offset` then frees the block.
  std::ignore = ftruncate(reserve_.get(), block_offset);
  return is_written;
}

}  // namespace arenafs
