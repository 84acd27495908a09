#pragma once

#include <fcntl.h>
#include <sys/stat.h>

#include "base/result.h"
#include "protocol/types.pb.h"

// Conversions between the client's types and the kernel's.
namespace arenafs::fuse {

// Every code that is not a file system result is EIO.
int convert_to_errno(ErrorCode code);

struct stat convert_to_stat(const proto::Attributes& attributes);
proto::Timestamp convert_to_timestamp(const timespec& time);

// `lock.l_whence` must be SEEK_SET, and `lock.l_len` must not be negative.
proto::FileLock convert_to_file_lock(const struct flock& lock, uint64_t owner);
struct flock convert_to_flock(const proto::FileLock& lock);

// Whether `inode` marks a deleted name in an overlay.
inline bool is_whiteout(const proto::Attributes& inode) {
  return S_ISCHR(inode.mode()) && inode.device_number() == 0;
}

}  // namespace arenafs::fuse
