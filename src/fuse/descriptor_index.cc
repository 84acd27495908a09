#include "fuse/descriptor_index.h"

#include <absl/strings/numbers.h>
#include <fmt/core.h>

#include <algorithm>
#include <filesystem>
#include <vector>

#include "base/counter.h"

namespace arenafs::fuse {
namespace {

std::vector<int> list_descriptors(pid_t thread_id) {
  std::vector<int> descriptors;
  std::error_code error;
  for (std::filesystem::directory_iterator entry(
           fmt::format("/proc/{}/fd", thread_id), error);
       entry != end(entry); entry.increment(error)) {
    int descriptor = -1;
    if (absl::SimpleAtoi(entry->path().filename().string(), &descriptor))
      descriptors.push_back(descriptor);
  }
  return descriptors;
}

}  // namespace

// An inspection can block in another file system, so it holds no lock.
int DescriptorIndex::find_descriptor(const MountLocation& mount,
                                     InodeId inode_id, pid_t thread_id) {
  std::unique_lock lock(mutex_);
  const int* entry = descriptors_.find({thread_id, inode_id});
  const int hint = entry == nullptr ? -1 : *entry;
  lock.unlock();
  if (hint >= 0 && inspect_descriptor(mount, thread_id, hint) == inode_id)
    return hint;
  std::vector<int> descriptors = list_descriptors(thread_id);
  lock.lock();
  std::stable_partition(
      descriptors.begin(), descriptors.end(), [&](int descriptor) {
        return inspected_descriptors_.find({thread_id, descriptor}) == nullptr;
      });
  lock.unlock();
  for (const int descriptor : descriptors) {
    if (inspect_descriptor(mount, thread_id, descriptor) == inode_id)
      return descriptor;
  }
  return -1;
}

InodeId DescriptorIndex::inspect_descriptor(const MountLocation& mount,
                                            pid_t thread_id, int descriptor) {
  COUNT_EVENT("fuse.descriptor_inspected");
  const struct statx status = read_cached_status(
      AT_FDCWD, fmt::format("/proc/{}/fd/{}", thread_id, descriptor).c_str());
  const InodeId inode_id{mount.contains_inode(status) ? status.stx_ino : 0};
  const std::lock_guard lock(mutex_);
  descriptors_.insert({thread_id, inode_id}, descriptor, /*heap_size=*/0);
  inspected_descriptors_.insert({thread_id, descriptor}, true, /*heap_size=*/0);
  return inode_id;
}

}  // namespace arenafs::fuse
