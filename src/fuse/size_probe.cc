#include "fuse/size_probe.h"

#include <fcntl.h>
#include <sys/stat.h>
#include <unistd.h>

#include <thread>

#include "fuse/permissions.h"
#include "system/descriptor.h"

namespace arenafs::fuse {
namespace {

Error make_probe_error(std::string_view call_name) {
  return make_error(ErrorCode::kIoError, "{} failed in a size probe: {}",
                    call_name, describe_errno(errno));
}

// Returns an empty path if the mount point still leads to the mount.
std::string find_detached_path(const MountLocation& mount, InodeId inode_id,
                               const std::vector<pid_t>& caller_ids) {
  if (mount.is_reachable()) return {};
  for (const pid_t caller_id : caller_ids) {
    std::string path =
        find_descriptor_path(mount, to_integer(inode_id), caller_id);
    if (!path.empty()) return path;
  }
  return {};
}

Result<ProbedSize> probe_size(const MountLocation& mount, InodeId inode_id,
                              const std::vector<pid_t>& caller_ids,
                              bool should_refresh) {
  const std::string path = find_detached_path(mount, inode_id, caller_ids);
  if (!clear_descriptor_table()) return make_probe_error("close_range");
  const int file = path.empty() ? open_node(mount, to_integer(inode_id))
                                : open_path(path, O_PATH);
  if (file < 0) return make_probe_error("open");
  const auto read_status = [&](int flags, struct statx& status) {
    return statx(file, "", AT_EMPTY_PATH | flags, STATX_SIZE, &status) == 0;
  };
  // The first call returns the reply even if the kernel has discarded it.
  struct statx reply {};
  struct statx cached {};
  if ((should_refresh && !read_status(AT_STATX_FORCE_SYNC, reply)) ||
      !read_status(AT_STATX_DONT_SYNC, cached)) {
    return make_probe_error("statx");
  }
  return ProbedSize{cached.stx_size,
                    should_refresh && cached.stx_size == reply.stx_size};
}

}  // namespace

std::future<Result<ProbedSize>> start_size_probe(
    const MountLocation& mount, InodeId inode_id,
    const std::vector<pid_t>& caller_ids, bool should_refresh) {
  const auto promise = std::make_shared<std::promise<Result<ProbedSize>>>();
  std::future<Result<ProbedSize>> future = promise->get_future();
  try {
    std::thread([=] {
      Result<ProbedSize> result =
          probe_size(mount, inode_id, caller_ids, should_refresh);
      // An open descriptor would fail an unmount.
      clear_descriptor_table();
      promise->set_value(std::move(result));
    }).detach();
  } catch (const std::system_error& error) {
    errno = error.code().value();
    promise->set_value(make_probe_error("pthread_create"));
  }
  return future;
}

void start_locked_refresh(const MountLocation& mount, InodeId inode_id,
                          std::shared_ptr<std::atomic<pid_t>> thread_id) {
  const auto seek_to_end = [mount, inode_id, thread_id] {
    const int file =
        clear_descriptor_table()
            ? open_node(mount, to_integer(inode_id), /*generation=*/0,
                        O_RDONLY | O_NONBLOCK | O_DIRECT)
            : -1;
    *thread_id = gettid();
    *thread_id =
        lseek(file, 0, SEEK_END) < 0 ? kFailedRefreshId : kEndedRefreshId;
    clear_descriptor_table();
  };
  try {
    std::thread(seek_to_end).detach();
  } catch (const std::system_error&) {
    *thread_id = kFailedRefreshId;
  }
}

bool can_probe_sizes() {
  return read_capability(gettid(), geteuid(), CAP_DAC_READ_SEARCH);
}

}  // namespace arenafs::fuse
