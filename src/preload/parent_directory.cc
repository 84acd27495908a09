#include "preload/parent_directory.h"

#include <fcntl.h>

#include <algorithm>

#include "preload/fork_deferral.h"

namespace arenafs::preload {
namespace {

// The descriptor of one step of a walk.
class StepDescriptor {
 public:
  StepDescriptor(const PathResolver& resolver, int start_directory)
      : resolver_(resolver),
        state_(resolver.get_state()),
        number_(start_directory) {}

  // Opens the steps from the deepest cached one to `depth`.
  bool move_to_step(size_t depth) {
    const bool is_absolute = resolver_.mount_point[0] != '\0';
    const size_t first_index = is_absolute ? 0 : 1;
    size_t index = depth + 1;
    while (index > first_index && !use_cached_step(index - 1)) --index;
    for (; index <= depth; ++index) {
      if (!open_step(index)) return false;
    }
    return true;
  }

  // A path through /proc needs no request.
  void copy_step(size_t index, int descriptor) {
    if (!use_cached_step(index))
      add_step(index, make_descriptor_path(descriptor).data(), 0);
  }

  int get_number() const { return number_; }

 private:
  bool is_step(const CachedDirectory& directory, size_t index) const {
    return directory.descriptor.has_inode(resolver_.start_status.stx_mnt_id,
                                          resolver_.walk.get_inode_id(index));
  }

  bool use_directory(CachedDirectory& directory) {
    const int number = directory.descriptor.get_verified_number();
    if (number < 0) return false;
    number_ = number;
    directory.last_use_index = ++state_.use_count;
    return true;
  }

  bool use_cached_step(size_t index) {
    for (CachedDirectory& directory : state_.directories) {
      if (is_step(directory, index)) return use_directory(directory);
    }
    return false;
  }

  bool open_step(size_t index) {
    return add_step(index,
                    index == 0 ? resolver_.mount_point.data()
                               : resolver_.walk.get_name(index),
                    O_NOFOLLOW);
  }

  bool add_step(size_t index, const char* path, int flags) {
    CachedDirectory& oldest = find_oldest_directory();
    if (!oldest.descriptor.is_open() && !PrivateDescriptor::has_free_number())
      return false;
    const ForkDeferral deferral;
    if (!deferral.is_active()) return false;
    const int number =
        open_descriptor(number_, path, O_PATH | O_DIRECTORY | flags);
    if (number < 0) return false;
    oldest.descriptor.release_descriptor();
    // After a rename, the name leads to another directory than the walk's.
    if (!oldest.descriptor.adopt_descriptor(number) ||
        !is_step(oldest, index)) {
      oldest.descriptor.release_descriptor();
      return false;
    }
    return use_directory(oldest);
  }

  // Prefers a free entry only while the process may take another descriptor.
  CachedDirectory& find_oldest_directory() const {
    const uint64_t free_rank =
        PrivateDescriptor::has_free_number() ? 0 : UINT64_MAX;
    return *std::ranges::min_element(
        state_.directories, {}, [&](const CachedDirectory& directory) {
          return directory.descriptor.is_open() ? directory.last_use_index
                                                : free_rank;
        });
  }

  const PathResolver& resolver_;
  ProcessState& state_;
  int number_;
};

// Whether the walk's last step is the path's last component, with its meaning.
bool ends_with_name(std::string_view path) {
  path.remove_prefix(path.rfind('/') + 1);
  return !path.empty() && path != "." && path != "..";
}

}  // namespace

Resolution ParentDirectory::resolve_path(int directory, const char* path,
                                         shared_cache::WalkGoal goal) {
  // The kernel follows a link in the last component.
  const Resolution resolution = resolver_.resolve_call({.directory = directory,
                                                        .path = path,
                                                        .options = {goal},
                                                        .is_shortened = true});
  if (resolution == Resolution::kUnknown || !ends_with_name(path))
    return Resolution::kUnknown;
  if (resolution == Resolution::kAbsent) return resolution;
  const int saved_errno = errno;
  StepDescriptor parent(resolver_, directory);
  const bool is_open = parent.move_to_step(resolver_.walk.get_depth() - 1);
  if (!is_open) needs_retry(errno);
  descriptor_ = parent.get_number();
  errno = saved_errno;
  return is_open ? resolution : Resolution::kUnknown;
}

void ParentDirectory::remember_directory(int descriptor) {
  const size_t depth = resolver_.walk.get_depth();
  // A program that names one component keeps its own descriptors.
  if (depth == 1 && resolver_.mount_point[0] == '\0') return;
  if (resolver_.walk.get_inode_id(depth) == 0) return;
  const int saved_errno = errno;
  StepDescriptor(resolver_, AT_FDCWD).copy_step(depth, descriptor);
  errno = saved_errno;
}

// Another node can have replaced the directory since the walk, and the program
// can have closed its descriptor.
bool ParentDirectory::needs_retry(int error_number) {
  if (error_number == EMFILE) resolver_.get_state().release_directories();
  return error_number == ENOENT || error_number == ESTALE ||
         error_number == EBADF || error_number == EMFILE;
}

}  // namespace arenafs::preload
