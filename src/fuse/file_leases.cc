#include "fuse/file_leases.h"

#include <absl/strings/match.h>
#include <absl/strings/str_replace.h>

#include <fstream>

namespace arenafs::fuse {
namespace {

bool lists_write_lease(const std::string& descriptor_path) {
  std::ifstream file(absl::StrReplaceAll(descriptor_path, {{"fd", "fdinfo"}}));
  for (std::string line; std::getline(file, line);) {
    if (absl::StrContains(line, " LEASE ") &&
        absl::StrContains(line, " WRITE ")) {
      return true;
    }
  }
  return false;
}

}  // namespace

Task<bool> FileLeases::has_write_lease(InodeId inode_id, pid_t thread_id) {
  if (thread_id == 0) co_return false;
  const std::string* cached_path = descriptor_paths_.find(inode_id);
  std::string path = cached_path == nullptr ? "" : *cached_path;
  bool has_lease = false;
  const auto read_lease = [&] {
    const struct statx status = read_cached_status(AT_FDCWD, path.c_str());
    if (!mount_.contains_inode(status) || InodeId{status.stx_ino} != inode_id) {
      path = find_descriptor_path(mount_, to_integer(inode_id), thread_id);
    }
    has_lease = lists_write_lease(path);
  };
  const Semaphore::Permit permit = co_await thread_permits_.acquire();
  co_await runtime_.run_blocking(read_lease);
  descriptor_paths_.insert(inode_id, path, path.size());
  co_return has_lease;
}

}  // namespace arenafs::fuse
