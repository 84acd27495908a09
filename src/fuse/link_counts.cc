#include "fuse/link_counts.h"

#include <absl/hash/hash.h>

#include "fuse/caller_set.h"
#include "fuse/conversion.h"
#include "fuse/moved_directories.h"

namespace arenafs::fuse {
namespace {

constexpr int kMaxAttemptCount = 100;
// The caller holds the inode's lock, which the refresh of a buffered file can
// need.
constexpr Duration kRefreshTimeout = 1s;
constexpr Duration kPollInterval = 200us;
// Bounds the wait for a thread that runs only in the kernel.
constexpr Duration kWakeUpTimeout = 5s;

// Returns whether the cached count will be zero after a decrement exactly if
// the file has no name.
bool verify_link_count(int descriptor) {
  for (int index = 0; index < kMaxAttemptCount; ++index) {
    struct statx reply {};
    if (statx(descriptor, "", AT_EMPTY_PATH | AT_STATX_FORCE_SYNC,
              STATX_BASIC_STATS, &reply) != 0) {
      return false;
    }
    const struct statx cached = read_cached_status(descriptor);
    if ((cached.stx_nlink > 1) == (reply.stx_nlink > 1)) return true;
  }
  return false;
}

// After a lazy unmount, the daemon cannot open `node` by its file handle.
Task<void> refresh_through_openers(FileSystem& file_system, fuse_ino_t node) {
  if (!file_system.is_open(get_inode_id(node))) co_return;
  std::set<pid_t> opener_ids;
  for (const OpenHandle* handle : file_system.get_handles(get_inode_id(node))) {
    opener_ids.insert(handle->opener_id);
  }
  const auto verify = [&] {
    for (const pid_t opener_id : opener_ids) {
      const std::string path = find_descriptor_path(
          file_system.barrier.get_mount(), node, opener_id);
      if (!path.empty() && verify_link_count(open_path(path, O_PATH))) return;
    }
  };
  co_await file_system.barrier.run_system_calls(verify);
}

Task<Result<void>> complete_removal(std::unique_ptr<LinkRemoval> removal) {
  co_await removal->wait_for_decrement();
  co_return {};
}

}  // namespace

void record_named_node(FileSystem& file_system,
                       const NodeTable::Location& location, fuse_ino_t node) {
  file_system.removal_tracker.named_nodes.insert(absl::HashOf(location), node,
                                                 /*heap_size=*/0);
}

bool observe_link_count(const Request& request,
                        const proto::Attributes& attributes) {
  if (S_ISDIR(attributes.mode()) || attributes.link_count() == 0) return false;
  RemovalTracker& tracker = request.get_file_system().removal_tracker;
  const fuse_ino_t node = attributes.inode_id();
  if (attributes.link_count() > 1) {
    tracker.linked_nodes.insert(node, true, /*heap_size=*/0);
  }
  const auto position = tracker.removals.find(node);
  if (position == tracker.removals.end()) return false;
  const pid_t thread_id = request.get_context().pid;
  if (thread_id == position->second->thread_id) {
    // The thread's removal has returned.
    tracker.removals.erase(position);
    return false;
  }
  position->second->was_observed = true;
  return tracker.linked_nodes.find(node) != nullptr;
}

Task<void> discard_pending_replies(FileSystem& file_system, fuse_ino_t node) {
  const auto& removals = file_system.removal_tracker.removals;
  // The kernel would discard the replies of the refresh too.
  while (removals.contains(node) && removals.at(node)->is_refreshing) {
    co_await file_system.runtime.sleep_for(kPollInterval);
  }
  file_system.pages.invalidate_attributes(node);
}

Task<void> verify_removal(Request request, fuse_ino_t node) {
  FileSystem& file_system = request.get_file_system();
  RemovalTracker& tracker = file_system.removal_tracker;
  const RemovalTracker::Removal* unverified =
      tracker.unverified_removals.find(node);
  if (unverified == nullptr) co_return;
  auto removal = std::make_unique<LinkRemoval>(file_system, node, *unverified);
  co_await removal->refresh_link_count();
  tracker.unverified_removals.erase(node);
  // The mount waits for a handler before it destroys `tracker`.
  request.start_handler(complete_removal(std::move(removal)));
}

Task<std::optional<fuse_entry_param>> find_overlay_entry(
    Request request, const NodeTable::Location& location,
    const Result<proto::Attributes>& found) {
  FileSystem& file_system = request.get_file_system();
  const InodeId inode_id =
      file_system.removal_tracker.overlay_names.find_last_inode(location);
  const bool is_absent = found.has_error()
                             ? found.has_error(ErrorCode::kNotFound) ||
                                   found.has_error(ErrorCode::kStaleInode)
                             : is_whiteout(found.get_value());
  if (inode_id == InodeId{} || !is_absent) co_return std::nullopt;
  const CallPhase phase = co_await read_call_phase(request);
  if (!phase.is_in_overlay_revalidation) co_return std::nullopt;
  const Result<proto::Attributes> current =
      co_await file_system.client.get_attributes(inode_id);
  if (current.has_error()) co_return std::nullopt;
  const proto::Attributes& attributes = current.get_value();
  co_await file_system.pages.prepare_reply(attributes,
                                           request.get_context().pid);
  const fuse_entry_param entry =
      request.make_entry(location.first, location.second, attributes);
  const Result<void> updated =
      co_await request.update_entry(entry.ino, attributes);
  co_return updated.has_error() ? std::nullopt : std::optional(entry);
}

LinkRemoval::LinkRemoval(FileSystem& file_system, fuse_ino_t node,
                         const RemovalTracker::Removal& removal)
    : file_system_(file_system),
      tracker_(file_system.removal_tracker),
      node_(node),
      removal_(removal) {
  removal_.was_observed = true;
  tracker_.removals.try_emplace(node, &removal_);
}

LinkRemoval::LinkRemoval(const Request& request,
                         const NodeTable::Location& location)
    : file_system_(request.get_file_system()),
      tracker_(file_system_.removal_tracker),
      removal_{.thread_id = request.get_context().pid} {
  const fuse_ino_t* node = tracker_.named_nodes.find(absl::HashOf(location));
  if (node == nullptr || *node == 0) return;
  node_ = *node;
  location_ = location;
  // The caller holds the inode's lock, so the previous removal is counted.
  tracker_.removals[node_] = &removal_;
}

LinkRemoval::~LinkRemoval() {
  if (is_pending()) tracker_.removals.erase(node_);
}

bool LinkRemoval::is_pending() const {
  const auto position = tracker_.removals.find(node_);
  return position != tracker_.removals.end() && position->second == &removal_;
}

Task<void> LinkRemoval::refresh_link_count() {
  if (node_ == 0) co_return;
  if (tracker_.linked_nodes.find(node_) == nullptr) {
    // Another mount can have added a link. verify_removal() corrects the count
    // unless a LOOKUP has been answered already, or a descriptor needs none.
    const InodeId inode_id = get_inode_id(node_);
    if (!removal_.was_observed && !file_system_.is_open(inode_id)) {
      tracker_.unverified_removals.insert(node_, removal_, /*heap_size=*/0);
      co_return;
    }
    const Result<proto::Attributes> current =
        co_await file_system_.client.get_attributes(inode_id);
    if (current.has_error() || current.get_value().link_count() == 0) co_return;
    tracker_.linked_nodes.insert(node_, true, /*heap_size=*/0);
  }
  if (location_ && file_system_.timeouts.can_sample()) {
    const CallPhase phase =
        co_await read_call_phase(file_system_.runtime, removal_.thread_id);
    if (phase.is_in_overlay)
      tracker_.overlay_names.add_name(get_inode_id(node_), *location_);
  }
  removal_.is_refreshing = true;
  // The mutation has taken effect, so it must not fail.
  const LockBarrier::Outcome outcome =
      co_await file_system_.barrier.run_in_directory(node_, verify_link_count,
                                                     kRefreshTimeout);
  if (outcome == LockBarrier::Outcome::kUnavailable) {
    co_await refresh_through_openers(file_system_, node_);
  }
  removal_.is_refreshing = false;
}

Task<void> LinkRemoval::wait_for_decrement() {
  if (tracker_.linked_nodes.find(node_) == nullptr) co_return;
  SystemRuntime& runtime = file_system_.runtime;
  CallerSet callers(runtime);
  callers.add_thread(removal_.thread_id);
  const TimePoint deadline = runtime.get_time() + kWakeUpTimeout;
  const std::function<bool()> is_cancelled = [&] {
    return !is_pending() || file_system_.is_draining() ||
           runtime.get_time() >= deadline;
  };
  co_await callers.wait_for_progress(is_cancelled);
}

}  // namespace arenafs::fuse
