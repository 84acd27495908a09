#include "fuse/size_probe.h"

#include <fcntl.h>
#include <sys/stat.h>
#include <sys/syscall.h>
#include <unistd.h>

#include <thread>

#include "fuse/permissions.h"
#include "system/descriptor.h"

namespace arenafs::fuse {
namespace {

// A struct file_handle, as fuse_encode_fh() fills it.
struct NodeHandle {
  uint32_t byte_count = 3 * sizeof(uint32_t);
  int32_t type = 0x81;
  uint32_t node_id_high = 0;
  uint32_t node_id_low = 0;
  uint32_t generation = 0;
};

// Unlike a path, a handle needs no directory's lock and survives an unlink.
int open_node(int mount_descriptor, uint64_t node_id) {
  const NodeHandle handle{.node_id_high = static_cast<uint32_t>(node_id >> 32),
                          .node_id_low = static_cast<uint32_t>(node_id)};
  return syscall(SYS_open_by_handle_at, mount_descriptor, &handle, O_PATH);
}

Error make_probe_error(std::string_view call_name) {
  return make_error(ErrorCode::kIoError, "{} failed in a size probe: {}",
                    call_name, describe_errno(errno));
}

// The thread gets an empty descriptor table, which its exit closes. With the
// shared table, it would keep /dev/fuse open after SIGKILL while it waits for a
// reply. syscall() hides the descriptors from ThreadSanitizer, which assumes
// one table.
Result<ProbedSize> probe_size(const std::string& mount_point, InodeId inode_id,
                              bool should_refresh) {
  if (close_range(0, ~0U, CLOSE_RANGE_UNSHARE) != 0) {
    return make_probe_error("close_range");
  }
  const int root = syscall(SYS_openat, AT_FDCWD, mount_point.c_str(),
                           O_RDONLY | O_DIRECTORY);
  if (root < 0) return make_probe_error("open");
  const int file = open_node(root, to_integer(inode_id));
  if (file < 0) return make_probe_error("open_by_handle_at");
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

std::future<Result<ProbedSize>> start_size_probe(const std::string& mount_point,
                                                 InodeId inode_id,
                                                 bool should_refresh) {
  const auto promise = std::make_shared<std::promise<Result<ProbedSize>>>();
  std::future<Result<ProbedSize>> future = promise->get_future();
  try {
    std::thread([=] {
      promise->set_value(probe_size(mount_point, inode_id, should_refresh));
    }).detach();
  } catch (const std::system_error& error) {
    errno = error.code().value();
    promise->set_value(make_probe_error("pthread_create"));
  }
  return future;
}

bool can_probe_sizes() {
  return read_caller(gettid(), geteuid(), getegid())
      .has_capability(CAP_DAC_READ_SEARCH);
}

}  // namespace arenafs::fuse
