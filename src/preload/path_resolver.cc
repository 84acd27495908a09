#include "preload/path_resolver.h"

#include <sys/syscall.h>
#include <sys/sysmacros.h>
#include <unistd.h>

#include <algorithm>
#include <cerrno>

#include "preload/fork_deferral.h"

namespace arenafs::preload {
namespace {

using shared_cache::CallResult;
using shared_cache::WalkOutcome;

constexpr int64_t kRetryDelayNs = 1'000'000'000;
constexpr int kMaxAbsoluteLinkCount = 3;
constexpr uint32_t kForeignStartsPerSkip = 16;
constexpr uint32_t kMaxSkippedStartCount = 32;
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

bool may_request_now(const Mount& mount) {
  return mount.retry_time_ns == 0 || read_time_ns() >= mount.retry_time_ns;
}

void record_request(Mount& mount, bool is_accepted) {
  mount.retry_time_ns = is_accepted ? 0 : read_time_ns() + kRetryDelayNs;
}

}  // namespace

bool is_served_mount(uint64_t mount_id) {
  const StateLock lock;
  ProcessState* const state = lock.get_state();
  return state != nullptr && state->discover_mounts() &&
         state->mounts.find_by_id(mount_id) != nullptr;
}

bool is_directory_on_mount(int descriptor) {
  struct statx status {};
  return read_cached_status(descriptor, "", status) &&
         S_ISDIR(status.stx_mode) && is_served_mount(status.stx_mnt_id);
}

Resolution PathResolver::resolve_call(const PathCall& call) {
  const int saved_errno = errno;
  call_ = &call;
  options_ = call.options;
  resolution_ = Resolution::kUnknown;
  const size_t length =
      lock_.get_state() != nullptr && get_state().discover_mounts()
          ? measure_string(call.path, shared_cache::kMaxPathLength)
          : SIZE_MAX;
  if (length != SIZE_MAX && (length > 0 || call.allows_empty_path)) {
    path_ = {call.path, length};
    for (int count = 0; count <= kMaxAbsoluteLinkCount && locate_start();
         ++count) {
      if (read_table() != Step::kRestart) break;
    }
  }
  errno = saved_errno;
  return resolution_;
}

bool PathResolver::select_mount_point() {
  const Mount* const mount = get_state().mounts.find_by_path(path_);
  if (mount == nullptr) return false;
  mount_point = mount->path;
  path_.remove_prefix(mount->path_length);
  return true;
}

// The kernel resolves the mount point for each call, with the caller's root
// directory and permissions.
bool PathResolver::locate_start() {
  mount_point[0] = '\0';
  const auto read_start = [&] {
    return read_cached_status(call_->directory, mount_point.data(),
                              start_status) &&
           S_ISDIR(start_status.stx_mode);
  };
  if (path_.starts_with('/')) return select_mount_point() && read_start();
  ProcessState& state = get_state();
  if (state.skipped_start_count > 0) {
    --state.skipped_start_count;
    return false;
  }
  const bool is_on_mount =
      read_start() &&
      state.mounts.find_by_id(start_status.stx_mnt_id) != nullptr;
  state.foreign_start_count = is_on_mount ? 0 : state.foreign_start_count + 1;
  state.skipped_start_count = std::min(
      state.foreign_start_count / kForeignStartsPerSkip, kMaxSkippedStartCount);
  return is_on_mount;
}

bool PathResolver::attach_to_mount(Mount& mount) {
  const auto has_own_table = [&] {
    const shared_cache::Table* const table = mount.memory.table;
    return table != nullptr && !table->is_retired &&
           has_credentials(table->credentials);
  };
  if (has_own_table()) return true;
  if (const shared_cache::Table* const table = mount.memory.table) {
    // The change of the credentials has bypassed libc.
    if (!has_credentials(table->credentials)) reset_process_state();
    get_state().release_directories();
  }
  mount.memory.unmap_memory();
  if (!may_request_now(mount) || is_fork_pending()) return false;
  const bool is_attached =
      mount.memory.attach_to_mount(
          mount.path.data(),
          makedev(start_status.stx_dev_major, start_status.stx_dev_minor)) &&
      has_own_table();
  if (is_attached || !is_fork_pending()) record_request(mount, is_attached);
  return is_attached;
}

PathResolver::Step PathResolver::read_table() {
  ProcessState& state = get_state();
  if (state.mounts.find_by_id(start_status.stx_mnt_id) == nullptr)
    return Step::kDone;
  const pid_t process_id = get_verified_process_id();
  if (process_id == 0) return Step::kDone;
  ++state.use_count;
  state.mounts.refresh_mounts();
  Mount* const mount = state.mounts.find_by_id(start_status.stx_mnt_id);
  if (mount == nullptr || !attach_to_mount(*mount)) return Step::kDone;

  Step step = run_walk(*mount, may_request_now(*mount));
  if (step == Step::kRequestRecords) {
    record_request(*mount,
                   mount->memory.request_records(
                       call_->directory,
                       mount_point[0] == '\0' ? nullptr : mount_point.data(),
                       path_, options_));
    step = run_walk(*mount, /*may_request=*/false);
  }
  // The directory of a name that keeps changing is still known.
  if (step == Step::kDone && resolution_ == Resolution::kUnknown &&
      call_->is_shortened && options_.goal != shared_cache::WalkGoal::kParent) {
    options_.goal = shared_cache::WalkGoal::kParent;
    step = run_walk(*mount, /*may_request=*/false);
  }
  if (step == Step::kDone) {
    CallResult result = CallResult::kServed;
    if (resolution_ == Resolution::kUnknown) {
      result = CallResult::kForwarded;
    } else if (resolution_ == Resolution::kFound && call_->is_shortened) {
      result = CallResult::kShortened;
    }
    auto& shards = mount->memory.mailbox->counters.shards;
    ++shards[(process_id +
              reinterpret_cast<uintptr_t>(&state) / sizeof(state)) %
             shards.size()]
          .counts[static_cast<size_t>(result)];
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
        walk.resolve_path(reader, start_status.stx_ino, path_, options_);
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

}  // namespace arenafs::preload
