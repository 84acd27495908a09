#include "fuse/directory_tracker.h"

#include <algorithm>

#include "base/counter.h"

namespace arenafs::fuse {
namespace {

// A new session ends every lease, so the sweep limits its rate of queries.
constexpr Duration kSweepInterval = 500ms;
constexpr size_t kMaxSweepCount = 200;
// Bounds the time between a caller's use of an entry and its LOOKUP.
constexpr Duration kMoveRecordTime = 10s;
// With more displaced nodes, a walk waits for no move of a subdirectory.
constexpr size_t kMaxAwaitedMoveCount = 32;
// A walk checks no more subdirectories than these, besides recalled ones.
constexpr int kMaxChildCheckCount = 64;
// Ends a cycle of outdated records.
constexpr int kMaxAncestorCount = 4096;

// Returns the nodes that `pairs` has for `key`.
template <typename Key>
std::vector<fuse_ino_t> list_nodes(
    const absl::btree_set<std::pair<Key, fuse_ino_t>>& pairs, const Key& key) {
  std::vector<fuse_ino_t> nodes;
  for (auto position = pairs.lower_bound({key, 0});
       position != pairs.end() && position->first == key; ++position) {
    nodes.push_back(position->second);
  }
  return nodes;
}

template <typename Key>
bool has_nodes(const absl::btree_set<std::pair<Key, fuse_ino_t>>& pairs,
               const Key& key) {
  const auto position = pairs.lower_bound({key, 0});
  return position != pairs.end() && position->first == key;
}

InodeId get_parent_id(const NodeTable::Location& location) {
  return get_inode_id(location.first);
}

}  // namespace

DirectoryTracker::DirectoryTracker(Runtime& runtime, Client& client,
                                   NodeTable& nodes)
    : runtime_(runtime), client_(client), nodes_(nodes) {
  client_.set_entry_observer(*this);
}

fuse_ino_t DirectoryTracker::find_node(InodeId directory_id) const {
  const auto position = records_.find(directory_id);
  return position == records_.end() ? 0 : position->second.node;
}

void DirectoryTracker::record_location(fuse_ino_t node) {
  const Location* location = nodes_.find_location(node);
  if (location == nullptr) return;
  Record& record =
      records_.try_emplace(get_inode_id(node), Record{node}).first->second;
  if (record.node != node) {
    secondary_nodes_.insert(node);
    return;
  }
  if (record.location == *location) return;
  secondary_nodes_.erase(node);
  remove_location(record);
  record = {node, *location, ++sequence_};
  const InodeId parent_id = get_parent_id(*location);
  children_.emplace(parent_id, node);
  entries_.emplace(Entry{parent_id, location->second}, node);
  if (displacements_.contains(node))
    displaced_children_.emplace(parent_id, node);
  record.is_verified =
      client_.is_entry_leased(parent_id, location->second, get_inode_id(node));
  if (record.is_verified) return;
  checked_versions_.erase(parent_id);
  last_unchecked_sequence_ = sequence_;
  mark_unleased(record);
}

void DirectoryTracker::remove_node(fuse_ino_t node) {
  secondary_nodes_.erase(node);
  const Record* record = find_record(node);
  if (record == nullptr) return;
  end_move(node, UINT64_MAX);
  remove_location(*record);
  records_.erase(get_inode_id(node));
}

void DirectoryTracker::begin_move(fuse_ino_t node, const Location& target,
                                  bool is_awaited) {
  const Record* record = find_record(node);
  if (record == nullptr) return;
  const TimePoint now = runtime_.get_time();
  if (record->location != target) {
    if (!is_awaited || !displacements_.contains(node)) mark_displaced(node);
    if (!is_awaited) displacements_.at(node).unawaited_sequence = sequence_;
    if (record->is_verified) former_nodes_[record->location] = {node, now};
    move_times_[node] = now;
  }
  nodes_.record_move(node, target);
  record_location(node);
  if (!std::exchange(is_sweep_running_, true)) runtime_.spawn(run_sweep());
}

bool DirectoryTracker::is_moving(fuse_ino_t node) const {
  const auto position = displacements_.find(node);
  return position != displacements_.end() && !position->second.sources.empty();
}

TimePoint DirectoryTracker::get_move_time(fuse_ino_t node) const {
  const auto position = move_times_.find(node);
  return position == move_times_.end() ? TimePoint::min() : position->second;
}

bool DirectoryTracker::check_secondary_node(fuse_ino_t node) {
  if (!secondary_nodes_.contains(node)) return false;
  record_location(node);
  return find_record(node) == nullptr;
}

void DirectoryTracker::begin_attempt(pid_t thread_id, fuse_ino_t node,
                                     const Location& target) {
  attempts_[thread_id] = {node, target, runtime_.get_time()};
  if (!std::exchange(is_sweep_running_, true)) runtime_.spawn(run_sweep());
}

void DirectoryTracker::end_attempt(pid_t thread_id, fuse_ino_t directory) {
  const auto position = attempts_.find(thread_id);
  if (position == attempts_.end()) return;
  const Location* location = nodes_.find_location(directory);
  if (directory == position->second.node ||
      (location != nullptr && *location == position->second.target)) {
    attempts_.erase(position);
  }
}

Task<Result<std::vector<DirectoryTracker::PendingMove>>>
DirectoryTracker::check_directory(fuse_ino_t directory, uint64_t version) {
  std::vector<PendingMove> moves;
  const auto add_move = [&](fuse_ino_t node) {
    const auto position = displacements_.find(node);
    if (position == displacements_.end()) return;
    moves.push_back({node, position->second.sequence});
  };
  const bool was_current = is_current(directory);
  if (!was_current) CO_RETURN_IF_ERROR(co_await check_node(directory));
  const InodeId inode_id = get_inode_id(directory);
  if (has_nodes(children_, inode_id)) {
    CO_RETURN_IF_ERROR(co_await check_children(inode_id, version));
  }
  if (was_current && displacements_.empty() && recalled_nodes_.empty() &&
      unleased_children_.empty()) {
    co_return moves;
  }
  fuse_ino_t node = directory;
  for (int count = 0; count < kMaxAncestorCount; ++count) {
    if (recalled_nodes_.contains(node) || (count > 0 && !is_current(node))) {
      CO_RETURN_IF_ERROR(co_await check_node(node));
    }
    const Record* record = find_record(node);
    if (record == nullptr) break;
    add_move(node);
    node = record->location.first;
  }
  // These moves go first. The queue can have a node twice.
  for (const PendingMove& move : moves) {
    if (move_queue_.size() > 1 && move_queue_.front() != move.node) {
      move_queue_.push_front(move.node);
    }
  }
  const bool can_wait = displacements_.size() <= kMaxAwaitedMoveCount;
  for (const fuse_ino_t child : list_nodes(displaced_children_, inode_id)) {
    const auto position = displacements_.find(child);
    if (position == displacements_.end()) continue;
    if (can_wait && !position->second.is_revealed) {
      add_move(child);
    } else {
      reveal_move(child);
    }
  }
  co_return moves;
}

bool DirectoryTracker::is_settled(fuse_ino_t directory) {
  if (!displacements_.empty() || !recalled_nodes_.empty() ||
      secondary_nodes_.contains(directory)) {
    return false;
  }
  if (unleased_children_.empty()) return true;
  if (has_nodes(unleased_children_, get_inode_id(directory))) return false;
  const Record* record = find_record(directory);
  for (int count = 0; record != nullptr; ++count) {
    if (count == kMaxAncestorCount || !is_current(record->node)) return false;
    record = find_record(record->location.first);
  }
  return true;
}

bool DirectoryTracker::is_pending(const PendingMove& move) const {
  const auto position = displacements_.find(move.node);
  return position != displacements_.end() &&
         position->second.completed_sequence < move.sequence;
}

fuse_ino_t DirectoryTracker::find_verified_node(
    const Location& location) const {
  const fuse_ino_t node = nodes_.find_last_node(location);
  const auto position = records_.find(get_inode_id(node));
  return position != records_.end() && position->second.node == node &&
                 position->second.is_verified
             ? node
             : 0;
}

fuse_ino_t DirectoryTracker::find_former_node(const Location& location) const {
  if (former_nodes_.empty()) return 0;
  const auto position = former_nodes_.find(location);
  if (position == former_nodes_.end()) return 0;
  const fuse_ino_t node = position->second.node;
  return find_node(get_inode_id(node)) == node ? node : 0;
}

void DirectoryTracker::reveal_move(fuse_ino_t node) {
  const auto position = displacements_.find(node);
  if (position == displacements_.end()) return;
  position->second.is_revealed = true;
  last_unchecked_sequence_ = ++sequence_;
  find_record(node)->is_verified = false;
  for (const Location& source : position->second.sources) {
    former_nodes_.erase(source);
  }
}

Task<fuse_ino_t> DirectoryTracker::wait_for_displaced_node() {
  while (true) {
    while (move_queue_.empty()) co_await node_displaced_.wait();
    const fuse_ino_t node = move_queue_.front();
    move_queue_.pop_front();
    if (displacements_.contains(node)) co_return node;
  }
}

std::vector<DirectoryTracker::Location> DirectoryTracker::list_sources(
    fuse_ino_t node) const {
  std::vector<Location> sources;
  const auto position = displacements_.find(node);
  if (position != displacements_.end()) sources = position->second.sources;
  if (const Location* location = nodes_.find_location(node)) {
    std::erase(sources, *location);
    sources.push_back(*location);
  }
  return sources;
}

void DirectoryTracker::end_move(fuse_ino_t node, uint64_t sequence) {
  const auto position = displacements_.find(node);
  if (position == displacements_.end()) return;
  Displacement& displacement = position->second;
  const std::pair child(get_parent_id(find_record(node)->location), node);
  if (sequence > 0 && sequence >= displacement.unawaited_sequence) {
    for (const Location& source : std::exchange(displacement.sources, {})) {
      displaced_children_.erase({get_parent_id(source), node});
    }
  }
  if (sequence > 0) {
    displacement.completed_sequence = sequence;
    move_ended_.notify_all();
  }
  if (displacement.sequence <= sequence) {
    displaced_children_.erase(child);
    displacements_.erase(position);
  } else {
    displaced_children_.insert(child);
    move_queue_.push_back(node);
  }
}

bool DirectoryTracker::has_moved_since(InodeId directory_id,
                                       uint64_t sequence) const {
  const auto position = records_.find(directory_id);
  return position != records_.end() &&
         position->second.location_sequence > sequence;
}

const DirectoryTracker::Location* DirectoryTracker::find_leased_location(
    InodeId directory_id) {
  const Record* record = find_record(find_node(directory_id));
  return record != nullptr && is_current(record->node) ? &record->location
                                                       : nullptr;
}

void DirectoryTracker::schedule_check(fuse_ino_t node) {
  recalled_nodes_.insert(node);
  if (!std::exchange(is_check_running_, true)) runtime_.spawn(run_checks());
}

bool DirectoryTracker::is_current(fuse_ino_t node) {
  const Record* record = find_record(node);
  return record == nullptr || (!unleased_children_.contains(
                                   {get_parent_id(record->location), node}) &&
                               client_.has_cache_lease());
}

void DirectoryTracker::end_lease(InodeId parent_id, const std::string& name,
                                 bool is_recall) {
  for (const fuse_ino_t node : list_nodes(entries_, Entry{parent_id, name})) {
    mark_unleased(*find_record(node));
    if (is_recall) schedule_check(node);
  }
}

void DirectoryTracker::end_all_leases() {
  for (const auto& item : records_) mark_unleased(item.second);
}

DirectoryTracker::Record* DirectoryTracker::find_record(fuse_ino_t node) {
  const auto position = records_.find(get_inode_id(node));
  return position == records_.end() || position->second.node != node
             ? nullptr
             : &position->second;
}

void DirectoryTracker::remove_location(const Record& record) {
  const InodeId parent_id = get_parent_id(record.location);
  children_.erase({parent_id, record.node});
  unleased_children_.erase({parent_id, record.node});
  entries_.erase({Entry{parent_id, record.location.second}, record.node});
  if (!has_nodes(children_, parent_id)) checked_versions_.erase(parent_id);
  const auto position = displacements_.find(record.node);
  if (position != displacements_.end() &&
      std::ranges::count(position->second.sources, record.location) == 0) {
    position->second.sources.push_back(record.location);
  }
}

void DirectoryTracker::mark_unleased(const Record& record) {
  unleased_children_.emplace(get_parent_id(record.location), record.node);
  if (!std::exchange(is_sweep_running_, true)) runtime_.spawn(run_sweep());
}

void DirectoryTracker::mark_displaced(fuse_ino_t node) {
  if (find_record(node) == nullptr) return;
  const auto [position, is_new] = displacements_.try_emplace(node);
  position->second.sequence = ++sequence_;
  displaced_children_.emplace(get_parent_id(find_record(node)->location), node);
  if (is_new) {
    COUNT_EVENT("fuse.directory_displaced");
    move_queue_.push_back(node);
    node_displaced_.notify_all();
  }
}

Task<Result<void>> DirectoryTracker::check_node(fuse_ino_t node) {
  const Record* record = find_record(node);
  if (record == nullptr) co_return {};
  const uint64_t start_sequence = sequence_;
  const uint64_t location_sequence = record->location_sequence;
  const InodeId parent_id = get_parent_id(record->location);
  const std::string name = record->location.second;
  const InodeId inode_id = get_inode_id(node);
  const Result<InodeId> found = co_await client_.resolve_name(parent_id, name);
  if (found.has_error() && !found.has_error(ErrorCode::kStaleInode)) {
    co_return found.get_error();
  }
  Record* current = find_record(node);
  if (current == nullptr) co_return {};
  // The new location can be older than this check.
  if (current->location_sequence != location_sequence) {
    if (!is_current(node)) mark_displaced(node);
    co_return {};
  }
  if (found.has_error() || found.get_value() != inode_id) {
    mark_displaced(node);
    co_return {};
  }
  const auto displaced = displacements_.find(node);
  const bool is_revealed =
      displaced != displacements_.end() && displaced->second.is_revealed;
  const bool is_leased = client_.is_entry_leased(parent_id, name, inode_id);
  if (!is_revealed &&
      (is_leased || last_unchecked_sequence_ <= start_sequence)) {
    current->is_verified = true;
  }
  if (is_leased) {
    unleased_children_.erase({parent_id, node});
  }
  co_return {};
}

Task<Result<void>> DirectoryTracker::check_children(InodeId parent_id,
                                                    uint64_t version) {
  const auto checked = checked_versions_.find(parent_id);
  if (version != 0 && checked != checked_versions_.end() &&
      checked->second >= version) {
    co_return {};
  }
  const uint64_t start_sequence = sequence_;
  const ChildSet& children =
      client_.has_cache_lease() ? unleased_children_ : children_;
  int check_count = 0;
  for (const fuse_ino_t node : list_nodes(children, parent_id)) {
    if (is_current(node)) continue;
    // A displaced node can have moved again, which the walk must also await.
    const auto displaced = displacements_.find(node);
    const bool must_check = displaced != displacements_.end()
                                ? !displaced->second.is_revealed
                                : recalled_nodes_.contains(node) ||
                                      ++check_count <= kMaxChildCheckCount;
    if (must_check) {
      CO_RETURN_IF_ERROR(co_await check_node(node));
    } else {
      // Its LOOKUP then gets the store's result, despite a check in flight.
      find_record(node)->is_verified = false;
      last_unchecked_sequence_ = ++sequence_;
    }
  }
  if (last_unchecked_sequence_ <= start_sequence &&
      has_nodes(children_, parent_id)) {
    uint64_t& checked_version = checked_versions_[parent_id];
    checked_version = std::max(checked_version, version);
  }
  co_return {};
}

Task<void> DirectoryTracker::run_checks() {
  while (!recalled_nodes_.empty()) {
    const fuse_ino_t node = *recalled_nodes_.begin();
    // The sweep repeats a check that has failed.
    std::ignore = co_await check_node(node);
    recalled_nodes_.erase(node);
  }
  is_check_running_ = false;
}

Task<void> DirectoryTracker::run_sweep() {
  ChildSet::value_type cursor;
  while (!unleased_children_.empty() || !move_times_.empty() ||
         !attempts_.empty()) {
    co_await runtime_.sleep_for(kSweepInterval);
    const TimePoint expiry = runtime_.get_time() - kMoveRecordTime;
    absl::erase_if(former_nodes_, [&](const auto& item) {
      return item.second.move_time < expiry;
    });
    absl::erase_if(attempts_, [&](const auto& item) {
      return item.second.start_time < expiry;
    });
    absl::erase_if(move_times_,
                   [&](const auto& item) { return item.second < expiry; });
    for (size_t count = std::min(kMaxSweepCount, unleased_children_.size());
         count > 0 && !unleased_children_.empty(); --count) {
      const auto next = unleased_children_.upper_bound(cursor);
      cursor = next == unleased_children_.end() ? *unleased_children_.begin()
                                                : *next;
      if (displacements_.contains(cursor.second)) continue;
      const auto checked = co_await check_node(cursor.second);
      if (checked.has_error()) break;
    }
  }
  is_sweep_running_ = false;
}

}  // namespace arenafs::fuse
