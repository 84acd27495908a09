#include "fuse/owner_updater.h"

#include <sys/sysmacros.h>
#include <unistd.h>

#include "base/counter.h"

namespace arenafs::fuse {
namespace {

// The kernel discards a reply if another has changed the inode meanwhile.
constexpr int kMaxAttemptCount = 16;

timespec convert_to_timespec(const statx_timestamp& time) {
  return {time.tv_sec, time.tv_nsec};
}

}  // namespace

Task<void> OwnerUpdater::update_owner(InodeId inode_id, uint32_t uid,
                                      uint32_t gid) {
  const fuse_ino_t node = to_integer(inode_id);
  if (!inodes_.has_node(node)) co_return;
  const Semaphore::Permit permit = co_await permit_.acquire();
  if (is_stopped_ || barrier_.is_stopped() || !inodes_.has_node(node))
    co_return;
  COUNT_EVENT("fuse.owner_updated");
  node_ = node;
  uid_ = uid;
  gid_ = gid;
  const auto run_thread = [this] {
    run_on_isolated_thread([this] { request_attributes(); });
  };
  co_await runtime_.run_blocking(run_thread);
  node_ = 0;
}

Task<void> OwnerUpdater::stop() {
  is_stopped_ = true;
  const Semaphore::Permit permit = co_await permit_.acquire();
}

void OwnerUpdater::request_attributes() {
  descriptor_ = -1;
  thread_id_ = gettid();
  descriptor_ = open_directory(barrier_.get_mount(), node_);
  for (int count = 0; descriptor_ >= 0 && count < kMaxAttemptCount; ++count) {
    struct statx status = read_cached_status(descriptor_);
    if ((status.stx_uid == uid_ && status.stx_gid == gid_) ||
        statx(descriptor_, "", AT_EMPTY_PATH | AT_STATX_FORCE_SYNC, STATX_UID,
              &status) != 0) {
      break;
    }
  }
  // The kernel reuses the ID.
  thread_id_ = -1;
}

// Another size or time would drop pages. The kernel discards the reply if it
// has changed them since the request.
Task<Result<struct stat>> OwnerUpdater::make_reply(pid_t thread_id) {
  const std::string path =
      fmt::format("/proc/self/task/{}/fd/{}", thread_id, descriptor_.load());
  struct statx cached {};
  const auto read_status = [&] {
    cached = read_cached_status(AT_FDCWD, path.c_str());
  };
  co_await runtime_.run_blocking(read_status);
  if (cached.stx_mode == 0 || !inodes_.has_node(node_)) {
    co_return make_error(ErrorCode::kIoError,
                         "cannot read the kernel's attributes of node={}",
                         node_);
  }
  inodes_.record_owner(node_, uid_, gid_);
  struct stat status {};
  status.st_ino = cached.stx_ino;
  status.st_mode = cached.stx_mode;
  status.st_nlink = cached.stx_nlink;
  status.st_uid = uid_;
  status.st_gid = gid_;
  status.st_rdev = makedev(cached.stx_rdev_major, cached.stx_rdev_minor);
  status.st_size = cached.stx_size;
  status.st_blksize = cached.stx_blksize;
  status.st_blocks = cached.stx_blocks;
  status.st_atim = convert_to_timespec(cached.stx_atime);
  status.st_mtim = convert_to_timespec(cached.stx_mtime);
  status.st_ctim = convert_to_timespec(cached.stx_ctime);
  co_return status;
}

}  // namespace arenafs::fuse
