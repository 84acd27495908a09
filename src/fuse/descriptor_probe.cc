#include "fuse/descriptor_probe.h"

#include <fmt/core.h>
#include <sys/syscall.h>
#include <unistd.h>

#include <csignal>
#include <thread>

#include "fuse/own_mount.h"

namespace arenafs::fuse {
namespace {

std::optional<bool> probe_descriptor(pid_t thread_id, int descriptor,
                                     InodeId inode_id) {
  if (!clear_descriptor_table()) return std::nullopt;
  const int copy = copy_descriptor(thread_id, descriptor);
  // The thread can have its own descriptor table.
  if (copy < 0 || InodeId{read_cached_status(copy).stx_ino} != inode_id)
    return std::nullopt;
  struct flock lock {};
  lock.l_type = F_RDLCK;
  return syscall(SYS_fcntl, copy, F_GETLK, &lock) != 0 && errno == EIO;
}

}  // namespace

int copy_descriptor(pid_t thread_id, int descriptor) {
  const int process = syscall(SYS_pidfd_open, read_process_id(thread_id), 0);
  return syscall(SYS_pidfd_getfd, process, descriptor, 0);
}

std::future<std::optional<bool>> start_descriptor_probe(pid_t thread_id,
                                                        int descriptor,
                                                        InodeId inode_id) {
  const auto promise = std::make_shared<std::promise<std::optional<bool>>>();
  std::future<std::optional<bool>> future = promise->get_future();
  try {
    std::thread([=] {
      promise->set_value(probe_descriptor(thread_id, descriptor, inode_id));
      clear_descriptor_table();
    }).detach();
  } catch (const std::system_error&) {
    promise->set_value(std::nullopt);
  }
  return future;
}

}  // namespace arenafs::fuse
