#include "fuse/moved_directories.h"

#include <algorithm>

#include "base/counter.h"

namespace arenafs::fuse {
namespace {

using Location = NodeTable::Location;
using PendingMove = DirectoryTracker::PendingMove;

struct MoveTimeouts {
  // For the move of the directory itself, and for any other.
  Duration own;
  Duration other;
};
// For a caller in a path walk, which holds no lock that a move needs, and for a
// caller that can hold one.
constexpr MoveTimeouts kWalkTimeouts{60s, 1s};
constexpr MoveTimeouts kLockedTimeouts{1s, 150ms};
// A move that has taken this long waits for a rename that is itself blocked.
constexpr Duration kBlockedMoveTime = 500ms;
// A caller that lost a race for the kernel's locks retries within this time.
constexpr Duration kRetryInterval = 1s;

// Returns nothing if the directory was removed.
Task<std::optional<FoundEntry>> retain_node(Client& client, fuse_ino_t node) {
  Result<proto::Attributes> attributes =
      co_await client.get_attributes(get_inode_id(node));
  if (attributes.has_error(ErrorCode::kStaleInode) ||
      (!attributes.has_error() && attributes.get_value().link_count() == 0)) {
    co_return std::nullopt;
  }
  COUNT_EVENT("fuse.directory_retained");
  co_return FoundEntry{std::move(attributes), node};
}

}  // namespace

Task<CallPhase> read_call_phase(Request request) {
  if (!request.can_grant_timeout()) co_return CallPhase();
  co_return co_await read_call_phase(request.get_file_system().runtime,
                                     request.get_context().pid);
}

Task<Result<bool>> wait_for_moves(Request request, fuse_ino_t directory,
                                  uint64_t version) {
  FileSystem& file_system = request.get_file_system();
  DirectoryTracker& tracker = file_system.directories;
  if (is_own_thread(request.get_context().pid)) co_return false;
  CO_ASSIGN_OR_RETURN(std::vector<PendingMove> moves,
                      co_await tracker.check_directory(directory, version));
  if (moves.empty()) co_return true;
  const CallPhase phase = co_await read_call_phase(request);
  // This call has passed the check in its walk, and can hold a lock now.
  if (phase.is_after_walk) co_return false;
  COUNT_EVENT("fuse.directory_move_awaited");
  const auto is_own_move = [&](const PendingMove& move) {
    return move.node == directory;
  };
  const TimePoint start_time = file_system.runtime.get_time();
  while (true) {
    std::erase_if(moves, [&](const PendingMove& move) {
      return !tracker.is_pending(move);
    });
    if (moves.empty()) co_return false;
    const bool is_displaced = std::ranges::any_of(moves, is_own_move);
    const MoveTimeouts timeouts =
        phase.is_in_walk ? kWalkTimeouts : kLockedTimeouts;
    const TimePoint deadline =
        start_time + (is_displaced ? timeouts.own : timeouts.other);
    if (file_system.runtime.get_time() < deadline &&
        !file_system.is_draining()) {
      co_await tracker.wait_for_move(deadline);
    } else if (is_displaced) {
      co_return make_error(ErrorCode::kStaleInode,
                           "the kernel has not moved node={} yet", directory);
    } else {
      for (const PendingMove& move : moves) tracker.reveal_move(move.node);
      co_return false;
    }
  }
}

Task<FoundEntry> find_entry(Request request, Location location) {
  FileSystem& file_system = request.get_file_system();
  DirectoryTracker& tracker = file_system.directories;
  const pid_t thread_id = request.get_context().pid;
  const InodeId target_id = file_system.mover.find_target(location);
  if (target_id != InodeId{} && is_own_thread(thread_id)) {
    Result<proto::Attributes> target =
        co_await file_system.client.get_attributes(target_id);
    co_return FoundEntry{std::move(target)};
  }
  Result<proto::Attributes> found = co_await file_system.client.look_up(
      get_inode_id(location.first), location.second);
  const InodeId found_id{found.has_error() ? 0 : found.get_value().inode_id()};
  if (found.has_error() && !found.has_error(ErrorCode::kNotFound) &&
      !found.has_error(ErrorCode::kStaleInode)) {
    co_return FoundEntry{std::move(found)};
  }
  const auto has_left = [&](fuse_ino_t node) {
    return node != 0 && get_inode_id(node) != found_id;
  };
  std::optional<FoundEntry> retained;
  if (const fuse_ino_t node = file_system.nodes.find_last_node(location);
      has_left(node)) {
    // The daemon's threads need the tree that the kernel has.
    const bool is_own = is_own_thread(thread_id);
    if (!is_own) tracker.mark_displaced(node);
    if (is_own || tracker.find_verified_node(location) == node) {
      retained = co_await retain_node(file_system.client, node);
    }
  } else if (const fuse_ino_t former = tracker.find_former_node(location);
             has_left(former)) {
    const CallPhase phase = co_await read_call_phase(request);
    if (phase.is_in_revalidation &&
        tracker.find_former_node(location) == former) {
      retained = co_await retain_node(file_system.client, former);
    }
  }
  if (retained) co_return std::move(*retained);
  co_return FoundEntry{std::move(found)};
}

Task<Result<bool>> choose_directory_node(Request request, Location location,
                                         InodeId directory_id) {
  FileSystem& file_system = request.get_file_system();
  DirectoryTracker& tracker = file_system.directories;
  const fuse_ino_t node = tracker.find_node(directory_id);
  if (node == 0) co_return true;
  const Location source = *file_system.nodes.find_location(node);
  if (source == location && !tracker.is_moving(node)) {
    file_system.nodes.record_move(node, location);
    co_return true;
  }
  const bool is_own = is_own_thread(request.get_context().pid);
  if (!is_own) {
    // A rename holds the locks that a move needs. It would also succeed without
    // a request if its two lookups gave one node.
    const CallPhase phase = co_await read_call_phase(request);
    const TimePoint now = file_system.runtime.get_time();
    const TimePoint move_time = tracker.get_move_time(node);
    const bool may_be_rename =
        source.first == location.first || now - kRetryInterval < move_time;
    const bool is_blocked =
        tracker.is_moving(node) && move_time < now - kBlockedMoveTime;
    if (is_blocked || (phase.is_known ? phase.is_in_rename : may_be_rename)) {
      COUNT_EVENT("fuse.directory_alias");
      tracker.mark_displaced(node);
      file_system.nodes.add_alias(location, node);
      co_return false;
    }
  }
  // The kernel moves an entry with its timeout.
  const EntryCache::Move move(file_system.entry_cache,
                              get_inode_id(source.first), source.second);
  CO_RETURN_IF_ERROR(co_await move.wait_for_expiry());
  if (!is_own) {
    // A result that a later move has overtaken would move the node back.
    const uint64_t sequence = tracker.get_sequence();
    const Result<InodeId> current = co_await file_system.client.resolve_name(
        get_inode_id(location.first), location.second);
    const Location* latest = file_system.nodes.find_location(node);
    if (current.has_error() || current.get_value() != directory_id ||
        (tracker.has_moved_since(directory_id, sequence) && latest != nullptr &&
         *latest != location)) {
      file_system.nodes.add_alias(location, node);
      co_return false;
    }
  }
  tracker.begin_move(
      node, location,
      is_own && file_system.mover.find_target(location) == directory_id);
  co_return false;
}

}  // namespace arenafs::fuse
