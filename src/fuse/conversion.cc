#include "fuse/conversion.h"

#include <cerrno>

#include "base/units.h"
#include "system/host_identity.h"

namespace arenafs::fuse {
namespace {

// Programs size their buffers by st_blksize. Larger calls amortize the FUSE
// round trip, but amplify small random reads.
constexpr uint64_t kPreferredIoSize = 256 * kKiB;
constexpr uint64_t kStatBlockSize = 512;
constexpr uint64_t kLastLockOffset = INT64_MAX;

timespec convert_to_timespec(const proto::Timestamp& timestamp) {
  return {timestamp.seconds(), timestamp.nanoseconds()};
}

uint64_t get_pid_namespace_id() {
  static const uint64_t namespace_id = read_pid_namespace_id();
  return namespace_id;
}

}  // namespace

int convert_to_errno(ErrorCode code) {
  switch (code) {
    case ErrorCode::kNotFound:
      return ENOENT;
    case ErrorCode::kAlreadyExists:
      return EEXIST;
    case ErrorCode::kNotDirectory:
      return ENOTDIR;
    case ErrorCode::kIsDirectory:
      return EISDIR;
    case ErrorCode::kNotEmpty:
      return ENOTEMPTY;
    case ErrorCode::kInvalidArgument:
      return EINVAL;
    case ErrorCode::kNameTooLong:
      return ENAMETOOLONG;
    case ErrorCode::kNoSpace:
      return ENOSPC;
    case ErrorCode::kStaleInode:
      return ESTALE;
    case ErrorCode::kNotPermitted:
      return EPERM;
    case ErrorCode::kAccessDenied:
      return EACCES;
    case ErrorCode::kTooManyLinks:
      return EMLINK;
    case ErrorCode::kFileTooLarge:
      return EFBIG;
    case ErrorCode::kNoAttribute:
      return ENODATA;
    case ErrorCode::kValueTooLarge:
      return E2BIG;
    case ErrorCode::kNotSupported:
      return EOPNOTSUPP;
    case ErrorCode::kWouldBlock:
      return EAGAIN;
    case ErrorCode::kTooManyLocks:
      return ENOLCK;
    case ErrorCode::kInterrupted:
      return EINTR;
    case ErrorCode::kPastEndOfFile:
      return ENXIO;
    case ErrorCode::kBusy:
      return EBUSY;
    case ErrorCode::kDeadlock:
      return EDEADLK;
    case ErrorCode::kTooManyOpenFiles:
      return ENFILE;
    case ErrorCode::kQuotaExceeded:
      return EDQUOT;
    case ErrorCode::kReadOnly:
      return EROFS;
    case ErrorCode::kCrossDevice:
      return EXDEV;
    default:
      return EIO;
  }
}

struct stat convert_to_stat(const proto::Attributes& attributes) {
  struct stat status {};
  status.st_ino = attributes.inode_id();
  status.st_mode = attributes.mode();
  status.st_nlink = attributes.link_count();
  status.st_uid = attributes.uid();
  status.st_gid = attributes.gid();
  status.st_rdev = attributes.device_number();
  status.st_size = attributes.size();
  status.st_blksize = kPreferredIoSize;
  status.st_blocks =
      round_up(attributes.mapped_bytes(), kBlockSize) / kStatBlockSize;
  status.st_atim = convert_to_timespec(attributes.access_time());
  status.st_mtim = convert_to_timespec(attributes.modification_time());
  status.st_ctim = convert_to_timespec(attributes.change_time());
  return status;
}

proto::Timestamp convert_to_timestamp(const timespec& time) {
  proto::Timestamp timestamp;
  timestamp.set_seconds(time.tv_sec);
  timestamp.set_nanoseconds(time.tv_nsec);
  return timestamp;
}

proto::FileLock convert_to_file_lock(const struct flock& lock, uint64_t owner) {
  proto::FileLock converted;
  converted.set_owner(owner);
  if (lock.l_type == F_RDLCK) converted.set_type(proto::FileLock::SHARED);
  if (lock.l_type == F_WRLCK) converted.set_type(proto::FileLock::EXCLUSIVE);
  converted.set_first_offset(lock.l_start);
  converted.set_last_offset(lock.l_len == 0 ? kLastLockOffset
                                            : lock.l_start + (lock.l_len - 1));
  converted.set_pid(lock.l_pid);
  converted.set_pid_namespace_id(get_pid_namespace_id());
  return converted;
}

struct flock convert_to_flock(const proto::FileLock& lock) {
  struct flock converted {};
  converted.l_type = F_UNLCK;
  if (lock.type() == proto::FileLock::SHARED) converted.l_type = F_RDLCK;
  if (lock.type() == proto::FileLock::EXCLUSIVE) converted.l_type = F_WRLCK;
  converted.l_start = lock.first_offset();
  if (lock.last_offset() < kLastLockOffset) {
    converted.l_len = lock.last_offset() - lock.first_offset() + 1;
  }
  // The kernel would report whichever local process has the holder's ID.
  if (lock.pid_namespace_id() != 0 &&
      lock.pid_namespace_id() == get_pid_namespace_id()) {
    converted.l_pid = lock.pid();
  }
  return converted;
}

}  // namespace arenafs::fuse
