#include "fuse/walk_origins.h"

#include <spdlog/spdlog.h>
#include <sys/syscall.h>

#include <algorithm>

#include "base/counter.h"
#include "client/session/snapshot_inodes.h"
#include "fuse/node_table.h"

namespace arenafs::fuse {
namespace {

constexpr Duration kSampleInterval = 10ms;
// After this many inspections, an origin gives up on its subdirectories unless
// a cacheable one was looked up within the time.
constexpr uint32_t kMaxUselessInspectionCount = 32;
constexpr Duration kChildIdleTime = 1s;
// At most 25 MiB.
constexpr uint64_t kMaxDirectoryCount = 400'000;

}  // namespace

WalkOrigins::WalkOrigins(SystemRuntime& runtime, AttributeCache& cache,
                         CallInspector& inspector, bool is_enabled)
    : runtime_(runtime), cache_(cache), inspector_(inspector) {
  if (is_enabled && can_inspect_calls()) {
    directories_[FUSE_ROOT_ID] = {.lookup_count = UINT64_MAX,
                                  .retention = Retention::kSearchedDirectory};
    spdlog::info("the kernel may cache attributes of directories");
  }
}

void WalkOrigins::add_lookup(fuse_ino_t parent, fuse_ino_t node) {
  if (directories_.empty()) return;
  const auto [position, is_new] =
      directories_.try_emplace(node, Directory{parent});
  ++position->second.lookup_count;
  const auto parent_position = directories_.find(parent);
  if (position->second.retention == Retention::kNone &&
      parent_position != directories_.end()) {
    Directory& parent_directory = parent_position->second;
    if (is_new) ++parent_directory.unretained_child_count;
    parent_directory.inspection_count = 0;
    parent_directory.child_lookup_time = runtime_.get_time();
  }
  // The kernel moves a node if NodeTable has no alias left.
  prepare_move(node, parent);
  if (directories_.size() > kMaxDirectoryCount) {
    disable(fmt::format("the kernel has more than {} directories",
                        kMaxDirectoryCount));
  }
}

void WalkOrigins::forget_node(fuse_ino_t node, uint64_t lookup_count) {
  const auto position = directories_.find(node);
  if (position == directories_.end()) return;
  Directory& directory = position->second;
  directory.lookup_count -= std::min(directory.lookup_count, lookup_count);
  if (directory.lookup_count > 0) return;
  if (directory.retention == Retention::kNone)
    remove_unretained_child(directory.parent);
  directories_.erase(position);
}

void WalkOrigins::add_origin(fuse_ino_t node) {
  for (auto position = directories_.find(node);
       position != directories_.end() &&
       position->second.retention == Retention::kNone;
       position = directories_.find(position->second.parent)) {
    position->second.retention = Retention::kSearchedDirectory;
    remove_unretained_child(position->second.parent);
    cache_.recall_inode(get_inode_id(position->first));
  }
}

// The old parent stays in the record, where it no longer has an effect.
void WalkOrigins::prepare_move(fuse_ino_t node, fuse_ino_t new_parent) {
  const auto position = directories_.find(node);
  if (position != directories_.end() &&
      (position->second.parent != new_parent ||
       position->second.retention != Retention::kNone)) {
    add_origin(node);
    add_origin(new_parent);
  }
}

Task<void> WalkOrigins::check_walk(fuse_ino_t node, pid_t thread_id) {
  auto position = directories_.find(node);
  if (position == directories_.end()) co_return;
  if (is_origin(position->second)) {
    cache_.check_lease();
    count_request(node);
    if (!prepare_inspection(position->second)) co_return;
    co_await inspect_caller(thread_id);
  }
  const auto retaining = retaining_calls_.find(thread_id);
  position = directories_.find(node);
  if (retaining != retaining_calls_.end() && position != directories_.end() &&
      retaining->second.call.retention != Retention::kNone) {
    add_origin(node);
    position->second.retention =
        std::max(position->second.retention, retaining->second.call.retention);
  }
}

bool WalkOrigins::is_uninspected_origin(fuse_ino_t node) const {
  const auto position = directories_.find(node);
  return position != directories_.end() &&
         position->second.retention == Retention::kEntry;
}

bool WalkOrigins::is_cacheable(fuse_ino_t node) const {
  const auto position = directories_.find(node);
  const auto forbids_timeout = [&](const auto& item) {
    return item.second.call.retention != Retention::kNone ||
           is_snapshot_inode(get_inode_id(node));
  };
  return position != directories_.end() && !is_origin(position->second) &&
         std::ranges::none_of(retaining_calls_, forbids_timeout);
}

bool WalkOrigins::is_origin(const Directory& directory) const {
  if (directory.retention != Retention::kNone) return true;
  const auto parent = directories_.find(directory.parent);
  return parent == directories_.end() ||
         parent->second.retention == Retention::kEntry;
}

void WalkOrigins::remove_unretained_child(fuse_ino_t parent) {
  const auto position = directories_.find(parent);
  if (position != directories_.end()) --position->second.unretained_child_count;
}

bool WalkOrigins::prepare_inspection(Directory& origin) {
  if (origin.retention == Retention::kEntry) return false;
  const bool is_useful =
      origin.unretained_child_count > 0 &&
      runtime_.get_time() < origin.child_lookup_time + kChildIdleTime;
  // The kernel never forgets the root, so that decision would be final.
  if (is_useful || origin.parent == 0 ||
      ++origin.inspection_count <= kMaxUselessInspectionCount) {
    return true;
  }
  COUNT_EVENT("fuse.inspections_ended");
  origin.retention = Retention::kEntry;
  cache_.invalidate_all();
  return false;
}

Task<void> WalkOrigins::inspect_caller(pid_t thread_id) {
  const Result<SystemCall> call = co_await inspector_.wait_for_call(thread_id);
  if (call.has_error()) {
    disable(call.get_error().message);
  } else if ((call.get_value().retention == Retention::kNone &&
              !is_write_test(call.get_value())) ||
             is_own_thread(thread_id)) {
    retaining_calls_.erase(thread_id);
  } else if (call.get_value().number == SYS_name_to_handle_at) {
    report_file_handle();
  } else {
    retaining_calls_[thread_id] = {++last_call_id_, call.get_value()};
    if (call.get_value().retention == Retention::kNone) {
      cache_.invalidate_snapshots();
    } else {
      COUNT_EVENT("fuse.retaining_call");
      cache_.invalidate_all();
    }
    if (!std::exchange(is_sampler_running_, true)) {
      runtime_.spawn(run_sampler());
    }
  }
}

Task<void> WalkOrigins::run_sampler() {
  while (!retaining_calls_.empty()) {
    co_await runtime_.sleep_for(kSampleInterval);
    const auto calls = retaining_calls_;
    for (const auto& item : calls)
      co_await sample_call(item.first, item.second);
  }
  is_sampler_running_ = false;
}

Task<void> WalkOrigins::sample_call(pid_t thread_id, RetainingCall retaining) {
  const Result<std::optional<SystemCall>> call =
      co_await inspector_.read_call(thread_id);
  bool has_returned = false;
  if (call.has_error()) {
    has_returned = call.has_error(ErrorCode::kNotFound);
  } else if (call.get_value()) {
    has_returned = call.get_value()->number != retaining.call.number;
  } else {
    std::optional<ThreadSample> sample;
    const auto read_sample = [&] { sample = sample_thread(thread_id); };
    co_await runtime_.run_blocking(read_sample);
    // A walk can sleep, so only time in user mode counts.
    has_returned = sample && retaining.progress.add_sample(
                                 {.user_tick_count = sample->user_tick_count});
  }
  const auto position = retaining_calls_.find(thread_id);
  if (position == retaining_calls_.end() ||
      position->second.id != retaining.id) {
    co_return;
  }
  position->second = retaining;
  if (has_returned) retaining_calls_.erase(position);
}

void WalkOrigins::disable(std::string_view reason) {
  if (directories_.empty()) return;
  spdlog::warn("the kernel no longer caches attributes of directories: {}",
               reason);
  directories_ = {};
  cache_.recall_all();
}

}  // namespace arenafs::fuse
