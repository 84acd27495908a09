// The flags of a regular file. It has no device number, so that field holds
// them, and above them its Attributes.write_version.
#pragma once

#include <sys/stat.h>

#include "metadata/rows.h"

namespace arenafs::metadata {

enum class FileFlag : uint64_t {
  // See truncation.h.
  kTruncatedSlices = 1,
  // See data_loss.h.
  kDataLoss = 2,
  kWriterNotified = 4,
  kLackedSpace = 8,
};

inline constexpr int kFileFlagCount = 4;

inline uint64_t get_write_version(const InodeRow& inode) {
  return inode.device_number >> kFileFlagCount;
}

inline bool has_file_flag(const InodeRow& inode, FileFlag flag) {
  return S_ISREG(inode.mode) && (inode.device_number & to_integer(flag)) != 0;
}

// Requires a regular file.
inline void set_file_flag(InodeRow& inode, FileFlag flag, bool value) {
  inode.device_number &= ~to_integer(flag);
  if (value) inode.device_number |= to_integer(flag);
}

}  // namespace arenafs::metadata
