#include "preload/path_resolver.h"

#include <sys/sysmacros.h>

#include <algorithm>
#include <cerrno>

#include "preload/process_state.h"

namespace arenafs::preload {
namespace {

using shared_cache::CallResult;
using shared_cache::WalkOutcome;

constexpr int64_t kRetryDelayNs = 1'000'000'000;
// A new mount is found after this many calls on other file systems.
constexpr uint32_t kRefreshCallCount = 1024;
constexpr int kMaxAbsoluteLinkCount = 3;
// A removal of any record repeats a walk.
constexpr int kMaxWalkCount = 4;

// The kernel does not change an ID to -1, and returns the current one.
bool has_credentials(const shared_cache::DomainCredentials& credentials) {
  std::array<gid_t, shared_cache::kMaxGroupCount> groups;
  return syscall(SYS_setfsuid, -1) == credentials.uid &&
         syscall(SYS_setfsgid, -1) == credentials.gid &&
         syscall(SYS_getgroups, groups.size(), groups.data()) ==
             credentials.group_count &&
         std::equal(groups.begin(), groups.begin() + credentials.group_count,
                    credentials.groups.begin());
}

bool has_real_ids(const shared_cache::DomainCredentials& credentials) {
  return syscall(SYS_getuid) == credentials.uid &&
         syscall(SYS_getgid) == credentials.gid;
}

// Counts a call of any file system. Returns whether there are mounts.
bool discover_mounts() {
  const StateLock lock;
  ProcessState* const state = lock.get_state();
  if (state == nullptr) return false;
  if (state->remaining_call_count == 0) {
    if (get_verified_process_id() == 0) return false;
    state->remaining_call_count = kRefreshCallCount;
    state->mounts.refresh_mounts();
    // A program that uses no mount has no descriptor of the library.
    if (state->use_count == 0) state->mounts.stop_watching();
  }
  --state->remaining_call_count;
  return !state->mounts.get_mounts().empty();
}

}  // namespace

bool is_directory_on_mount(int descriptor) {
  struct statx status {};
  if (!discover_mounts() || !read_cached_status(descriptor, "", status) ||
      !S_ISDIR(status.stx_mode)) {
    return false;
  }
  const StateLock lock;
  return lock.get_state() != nullptr &&
         lock.get_state()->mounts.find_by_id(status.stx_mnt_id) != nullptr;
}

Resolution PathResolver::resolve_call(const PathCall& call) {
  const int saved_errno = errno;
  call_ = &call;
  resolution_ = Resolution::kUnknown;
  const size_t length =
      discover_mounts()
          ? measure_string(call.path, shared_cache::kMaxPathLength)
          : SIZE_MAX;
  if (length != SIZE_MAX && (length > 0 || call.allows_empty_path)) {
    path_ = {call.path, length};
    for (int count = 0; count <= kMaxAbsoluteLinkCount && locate_start();
         ++count) {
      Step step = read_table(/*may_request=*/true);
      if (step == Step::kRequestRecords && request_missing_records()) {
        step = read_table(/*may_request=*/false);
      }
      if (step != Step::kRestart) break;
    }
  }
  errno = saved_errno;
  return resolution_;
}

bool PathResolver::select_mount_point() {
  const StateLock lock;
  const Mount* const mount = lock.get_state() == nullptr
                                 ? nullptr
                                 : lock.get_state()->mounts.find_by_path(path_);
  if (mount == nullptr) return false;
  mount_point = mount->path;
  path_.remove_prefix(mount->path_length);
  return true;
}

// The kernel resolves the mount point for each call, with the caller's root
// directory and permissions.
bool PathResolver::locate_start() {
  mount_point[0] = '\0';
  return (!path_.starts_with('/') || select_mount_point()) &&
         read_cached_status(call_->directory, mount_point.data(),
                            start_status) &&
         S_ISDIR(start_status.stx_mode);
}

PathResolver::Step PathResolver::read_table(bool may_request) {
  const StateLock lock;
  ProcessState* const state = lock.get_state();
  if (state == nullptr ||
      state->mounts.find_by_id(start_status.stx_mnt_id) == nullptr ||
      (process_id_ = get_verified_process_id()) == 0) {
    return Step::kDone;
  }
  ++state->use_count;
  state->mounts.refresh_mounts();
  Mount* const mount = state->mounts.find_by_id(start_status.stx_mnt_id);
  if (mount == nullptr) return Step::kDone;

  const shared_cache::Table* const table = mount->memory.table;
  if (table != nullptr &&
      (table->is_retired || !has_credentials(table->credentials))) {
    mount->memory.unmap_memory();
    mount->ticket = {};
    state->release_directories();
    // The daemon sees the effective IDs, and the kernel checks other ones.
    if (!may_request) mount->retry_time_ns = read_time_ns() + kRetryDelayNs;
  }
  may_request = may_request && (mount->retry_time_ns == 0 ||
                                read_time_ns() >= mount->retry_time_ns);
  ticket_ = mount->ticket;
  mounts_version_ = state->mounts.get_version();
  needs_memory_ = mount->memory.table == nullptr;
  if (needs_memory_) return may_request ? Step::kRequestRecords : Step::kDone;

  const Step step = run_walk(*mount, may_request);
  if (step == Step::kDone) {
    CallResult result = CallResult::kServed;
    if (resolution_ == Resolution::kUnknown) {
      result = CallResult::kForwarded;
    } else if (resolution_ == Resolution::kFound && call_->is_open) {
      result = CallResult::kShortened;
    }
    auto& shards = mount->memory.counters->shards;
    ++shards[process_id_ % shards.size()].counts[static_cast<size_t>(result)];
  }
  return step;
}

PathResolver::Step PathResolver::run_walk(const Mount& mount,
                                          bool may_request) {
  const shared_cache::Table& table = *mount.memory.table;
  if (call_->uses_real_ids && !has_real_ids(table.credentials)) {
    return Step::kDone;
  }
  for (int count = 0; count < kMaxWalkCount; ++count) {
    const shared_cache::TableReader reader(table);
    const WalkOutcome outcome =
        walk.resolve_path(reader, start_status.stx_ino, path_, call_->options);
    content_size = outcome == WalkOutcome::kFound ? walk.content.size() : 0;
    if (content_size > call_->content_buffer.size()) return Step::kDone;
    std::copy_n(walk.content.data(), content_size,
                call_->content_buffer.data());
    const int64_t now_ns = read_time_ns();
    if (!reader.is_unchanged()) continue;
    // A request also makes the daemon renew its lease.
    if (!reader.is_valid(now_ns) || walk.needs_record(outcome, now_ns)) {
      return may_request ? Step::kRequestRecords : Step::kDone;
    }
    if (outcome == WalkOutcome::kAbsoluteLink) {
      const std::string_view rest = walk.get_remaining_path();
      std::copy(rest.begin(), rest.end(), link_path_.begin());
      path_ = {link_path_.data(), rest.size()};
      return Step::kRestart;
    }
    uint32_t access = walk.inode.access;
    if (mount.is_noexec && !S_ISDIR(walk.inode.status.st_mode)) access &= ~X_OK;
    if (outcome == WalkOutcome::kAbsent) resolution_ = Resolution::kAbsent;
    if (outcome == WalkOutcome::kFound &&
        (call_->required_access & ~access) == 0) {
      resolution_ = Resolution::kFound;
    }
    break;
  }
  return Step::kDone;
}

bool PathResolver::request_missing_records() {
  DomainMemory memory;
  // A ticket for a new mapping also checks the namespaces.
  const bool has_ticket =
      (!needs_memory_ && ticket_.proof.inode_id == start_status.stx_ino) ||
      read_ticket(call_->directory,
                  mount_point[0] == '\0' ? nullptr : mount_point.data(),
                  ticket_);
  // The path or the descriptor can have led to another file system meanwhile.
  const bool is_accepted =
      has_ticket &&
      ticket_.device ==
          makedev(start_status.stx_dev_major, start_status.stx_dev_minor) &&
      request_records(ticket_, path_, call_->options,
                      needs_memory_ ? &memory : nullptr);
  const StateLock lock;
  Mount* const mount =
      lock.get_state() == nullptr ||
              lock.get_state()->mounts.get_version() != mounts_version_
          ? nullptr
          : lock.get_state()->mounts.find_by_id(start_status.stx_mnt_id);
  if (mount != nullptr) {
    mount->retry_time_ns = is_accepted ? 0 : read_time_ns() + kRetryDelayNs;
    mount->ticket = is_accepted ? ticket_ : shared_cache::Ticket();
    if (mount->memory.table == nullptr) std::swap(mount->memory, memory);
  }
  memory.unmap_memory();
  return is_accepted;
}

}  // namespace arenafs::preload
