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

Result<ProbedSize> probe_size(const MountLocation& mount, InodeId inode_id,
                              bool should_refresh) {
  if (!clear_descriptor_table()) return make_probe_error("close_range");
  const int file = open_node(mount, to_integer(inode_id));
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

std::future<Result<ProbedSize>> start_size_probe(const MountLocation& mount,
                                                 InodeId inode_id,
                                                 bool should_refresh) {
  const auto promise = std::make_shared<std::promise<Result<ProbedSize>>>();
  std::future<Result<ProbedSize>> future = promise->get_future();
  try {
    std::thread([=] {
      promise->set_value(probe_size(mount, inode_id, should_refresh));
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
