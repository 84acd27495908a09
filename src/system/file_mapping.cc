#include "system/file_mapping.h"

#include <linux/magic.h>
#include <sys/mman.h>
#include <sys/stat.h>
#include <sys/uio.h>
#include <sys/vfs.h>

#include <algorithm>

namespace arenafs {

std::unique_ptr<FileMapping> FileMapping::map_if_in_memory(
    const Descriptor& file) {
  struct statfs file_system {};
  struct stat status {};
  // A device node is on devtmpfs, which has the same type.
  if (fstatfs(file.get(), &file_system) != 0 ||
      file_system.f_type != TMPFS_MAGIC || fstat(file.get(), &status) != 0 ||
      !S_ISREG(status.st_mode)) {
    return nullptr;
  }
  const auto size = static_cast<size_t>(status.st_size);
  void* data =
      mmap(nullptr, size, PROT_READ | PROT_WRITE, MAP_SHARED, file.get(), 0);
  if (data == MAP_FAILED) return nullptr;
  madvise(data, size, MADV_DONTDUMP);
  return std::make_unique<FileMapping>(
      MutableByteSpan(static_cast<std::byte*>(data), size));
}

FileMapping::~FileMapping() { munmap(bytes_.data(), bytes_.size()); }

size_t FileMapping::write(uint64_t offset, ByteSpan source) const {
  if (offset > bytes_.size() || source.size() > bytes_.size() - offset)
    return 0;
  const iovec local{const_cast<std::byte*>(source.data()), source.size()};
  const iovec remote{bytes_.data() + offset, source.size()};
  return std::max<ssize_t>(
      process_vm_writev(getpid(), &local, 1, &remote, 1, 0), 0);
}

}  // namespace arenafs
