#include "fuse/directory_mover.h"

#include <spdlog/spdlog.h>
#include <unistd.h>

#include <algorithm>
#include <atomic>
#include <cerrno>

#include "base/counter.h"

namespace arenafs::fuse {
namespace {

// Other moves continue if a call holds a directory's lock for this long.
constexpr Duration kLookupTimeout = 500ms;
constexpr Duration kRetryDelay = 1ms;
constexpr Duration kOutageRetryDelay = 100ms;
// The kernel only tries the locks for a move to another parent, and gives
// ESTALE. Concurrent renames leave them free for short intervals.
constexpr int kMaxAttemptCount = 100;
// A failure can be a race with another move, so only a repeated one counts.
constexpr int kMaxFailureCount = 3;
// Limits a chain of directories of which each takes the name of the next.
constexpr size_t kMaxChainLength = 32;

std::string make_temporary_name(fuse_ino_t node) {
  return fmt::format(".arenafs-moving-{}", node);
}

// Returns zero or the error number.
int look_up_name(int directory, const std::string& name) {
  for (int count = 1;; ++count) {
    struct statx status {};
    if (statx(directory, name.c_str(),
              AT_SYMLINK_NOFOLLOW | AT_NO_AUTOMOUNT | AT_STATX_DONT_SYNC,
              STATX_TYPE, &status) == 0) {
      return 0;
    }
    if (errno != ESTALE || count == kMaxAttemptCount) return errno;
  }
}

}  // namespace

DirectoryMover::DirectoryMover(Runtime& runtime, Client& client,
                               NodeTable& nodes, DirectoryTracker& tracker,
                               EntryCache& entry_cache, LockBarrier& barrier)
    : runtime_(runtime),
      client_(client),
      nodes_(nodes),
      tracker_(tracker),
      entry_cache_(entry_cache),
      barrier_(barrier) {
  runtime_.spawn(run_moves());
}

InodeId DirectoryMover::find_target(const Location& location) const {
  if (location != target_) return {};
  // A later location, as from a rename through this mount, takes precedence.
  const fuse_ino_t node = tracker_.find_node(target_id_);
  return tracker_.has_moved_since(target_id_, start_sequence_) &&
                 *nodes_.find_location(node) != location
             ? InodeId{}
             : target_id_;
}

bool DirectoryMover::is_probing(pid_t thread_id) const {
  const std::lock_guard lock(probe_mutex_);
  return probing_thread_ids_.contains(thread_id);
}

fuse_ino_t DirectoryMover::find_secondary_node(const Location& location) const {
  const auto position = secondary_targets_.find(location);
  return position == secondary_targets_.end() ? 0 : position->second;
}

Task<Result<void>> DirectoryMover::move_secondary_node(fuse_ino_t node,
                                                       fuse_ino_t parent) {
  const Semaphore::Permit permit = co_await secondary_permits_.acquire();
  const Location target{parent, make_temporary_name(node)};
  secondary_targets_[target] = node;
  const Result<void> moved = co_await look_up_location(target);
  secondary_targets_.erase(target);
  if (moved.has_error()) co_return moved;
  COUNT_EVENT("fuse.secondary_node_moved");
  nodes_.record_move(node, target);
  nodes_.clear_entry(target);
  // The name is absent now, so the kernel drops it.
  std::ignore = co_await look_up_location(target);
  co_return {};
}

Task<void> DirectoryMover::run_moves() {
  absl::flat_hash_map<fuse_ino_t, int> failure_counts;
  while (true) {
    const fuse_ino_t node = co_await tracker_.wait_for_displaced_node();
    moving_nodes_.assign(1, node);
    const Result<void> moved = co_await move_node(node);
    if (moved.has_error(ErrorCode::kNotSupported) &&
        ++failure_counts[node] == kMaxFailureCount) {
      COUNT_EVENT("fuse.directory_move_failed");
      spdlog::debug("cannot follow the rename of node={}: {}", node,
                    moved.get_error().message);
      tracker_.remove_node(node);
    }
    if (!moved.has_error() || tracker_.find_node(get_inode_id(node)) != node) {
      failure_counts.erase(node);
      continue;
    }
    tracker_.end_move(node, /*sequence=*/0);
    const bool is_local = moved.has_error(ErrorCode::kNotSupported) ||
                          moved.has_error(ErrorCode::kWouldBlock) ||
                          moved.has_error(ErrorCode::kStaleInode);
    co_await runtime_.sleep_for(is_local ? kRetryDelay : kOutageRetryDelay);
  }
}

Task<Result<void>> DirectoryMover::move_node(fuse_ino_t node) {
  start_sequence_ = tracker_.get_sequence();
  // From the directory to the root. The ancestors move first, so that the
  // kernel never has the new parent below the node.
  std::vector<std::pair<InodeId, std::string>> path;
  absl::flat_hash_set<InodeId> visited_ids;
  for (InodeId inode_id = get_inode_id(node); inode_id != kRootInodeId;) {
    if (!visited_ids.insert(inode_id).second) {
      co_return make_error(ErrorCode::kWouldBlock, "an ancestor has moved");
    }
    if (const Location* leased = tracker_.find_leased_location(inode_id)) {
      path.emplace_back(inode_id, leased->second);
      inode_id = get_inode_id(leased->first);
      continue;
    }
    Result<DirectoryLocation> found =
        co_await client_.locate_directory(inode_id);
    if (path.empty() && found.has_error(ErrorCode::kStaleInode)) {
      tracker_.remove_node(node);
      co_return {};
    }
    CO_ASSIGN_OR_RETURN(DirectoryLocation location, std::move(found));
    path.emplace_back(inode_id, std::move(location.name));
    inode_id = location.parent_id;
  }
  // A lookup in flight would move the node back.
  for (Location& source : tracker_.list_sources(node)) {
    CO_RETURN_IF_ERROR(co_await wait_for_lookup(std::move(source)));
  }
  fuse_ino_t parent = FUSE_ROOT_ID;
  for (; !path.empty(); path.pop_back()) {
    if (tracker_.find_node(get_inode_id(node)) != node) co_return {};
    const auto& [inode_id, name] = path.back();
    const Location target{parent, name};
    parent = tracker_.find_node(inode_id);
    if (path.size() > 1 && parent != 0 && !tracker_.is_moving(parent) &&
        nodes_.find_last_node(target) == parent) {
      continue;
    }
    CO_ASSIGN_OR_RETURN(parent, co_await put_directory(inode_id, target));
  }
  COUNT_EVENT("fuse.directory_moved");
  tracker_.end_move(node, start_sequence_);
  // Takes the lease on the new entry, whose recall reports the next move.
  tracker_.schedule_check(node);
  co_return {};
}

Task<Result<fuse_ino_t>> DirectoryMover::put_directory(InodeId directory_id,
                                                       Location target) {
  const fuse_ino_t occupant = nodes_.find_last_node(target);
  const InodeId occupant_id = get_inode_id(occupant);
  if (occupant != 0 && occupant_id != directory_id &&
      tracker_.find_node(occupant_id) == occupant) {
    CO_RETURN_IF_ERROR(co_await move_occupant(occupant, target));
  }
  co_return co_await look_up_target(directory_id, std::move(target));
}

Task<Result<void>> DirectoryMover::move_occupant(fuse_ino_t node,
                                                 Location source) {
  if (moving_nodes_.size() < kMaxChainLength &&
      std::ranges::count(moving_nodes_, node) == 0) {
    const uint64_t start_sequence = start_sequence_;
    moving_nodes_.push_back(node);
    tracker_.mark_displaced(node);
    // After a failure, the node stays displaced and takes the temporary name.
    std::ignore = co_await move_node(node);
    moving_nodes_.pop_back();
    start_sequence_ = start_sequence;
  }
  const InodeId directory_id = get_inode_id(node);
  if (tracker_.find_node(directory_id) != node ||
      (nodes_.find_last_node(source) != node && !tracker_.is_moving(node))) {
    co_return {};
  }
  // Its own target depends on the current move, as in an exchange.
  const Result<DirectoryLocation> location =
      co_await client_.locate_directory(directory_id);
  if (location.has_error(ErrorCode::kStaleInode)) co_return {};
  if (location.has_error()) co_return location.get_error();
  const Location temporary{source.first, make_temporary_name(node)};
  CO_RETURN_IF_ERROR(co_await look_up_target(directory_id, temporary));
  co_return {};
}

Task<Result<fuse_ino_t>> DirectoryMover::look_up_target(InodeId directory_id,
                                                        Location target) {
  // The kernel sends no LOOKUP for a name that has a timeout.
  const EntryCache::Move move(entry_cache_, get_inode_id(target.first),
                              target.second);
  CO_RETURN_IF_ERROR(co_await move.wait_for_expiry());
  target_ = target;
  target_id_ = directory_id;
  const Result<void> found = co_await look_up_location(target);
  target_ = {};
  if (found.has_error()) co_return found.get_error();
  const fuse_ino_t node = tracker_.find_node(directory_id);
  if (node != 0 && nodes_.find_last_node(target) == node) co_return node;
  co_return make_error(ErrorCode::kWouldBlock, "inode_id={} has moved again",
                       directory_id);
}

Task<Result<void>> DirectoryMover::wait_for_lookup(Location location) {
  const auto look_up = [this, name = location.second](int directory) {
    const auto set_probing = [this](bool is_probing) {
      const std::lock_guard lock(probe_mutex_);
      if (is_probing) {
        probing_thread_ids_.insert(gettid());
      } else {
        probing_thread_ids_.erase(gettid());
      }
    };
    set_probing(true);
    look_up_name(directory, name);
    set_probing(false);
    return true;
  };
  const LockBarrier::Outcome outcome = co_await barrier_.run_in_directory(
      location.first, look_up, kLookupTimeout);
  if (outcome != LockBarrier::Outcome::kTimedOut) co_return {};
  co_return make_error(ErrorCode::kWouldBlock,
                       "a lookup in node={} has not ended", location.first);
}

Task<Result<void>> DirectoryMover::look_up_location(Location location) {
  const auto error_number = std::make_shared<std::atomic<int>>(0);
  const auto look_up = [error_number, name = location.second](int directory) {
    *error_number = look_up_name(directory, name);
    return *error_number == 0;
  };
  const LockBarrier::Outcome outcome = co_await barrier_.run_in_directory(
      location.first, look_up, kLookupTimeout);
  if (outcome == LockBarrier::Outcome::kPassed) co_return {};
  // The error number is zero if the thread could not open the parent.
  const int error = *error_number;
  ErrorCode code =
      error == ENOENT ? ErrorCode::kStaleInode : ErrorCode::kWouldBlock;
  if (outcome == LockBarrier::Outcome::kUnavailable &&
      (error == 0 || error == EACCES)) {
    code = ErrorCode::kNotSupported;
  }
  co_return make_error(code, "the lookup in node={} failed with errno={}",
                       location.first, error);
}

}  // namespace arenafs::fuse
