#include "fuse/unlinked_nodes.h"

#include <linux/fuse.h>
#include <sys/uio.h>

#include <algorithm>
#include <array>
#include <bit>
#include <cerrno>
#include <span>

#include "base/counter.h"
#include "system/kernel_features.h"

namespace arenafs::fuse {
namespace {

// Older headers lack FUSE_NOTIFY_PRUNE and its arguments.
constexpr int kPruneCode = 9;
struct PruneArguments {
  uint32_t count = 0;
  uint32_t padding = 0;
  uint64_t spare = 0;
};

constexpr size_t kMaxBatchSize = 512;
// No request reports the end of a use. The interval doubles, up to 32 ms. That
// is well below the kCloseReportDelay for which the leader delays ENOSPC.
constexpr Duration kMinCheckInterval = 1ms;
constexpr uint64_t kMaxDoublingCount = 5;
// With fewer checks, the use is probably a system call in progress.
constexpr uint64_t kMinRefreshCheckCount = 4;
constexpr Duration kRefreshTimeout = 2s;

// Returns zero or the error number.
template <typename Arguments>
int send_notification(int device, int code, Arguments arguments,
                      std::span<fuse_ino_t> nodes = {}) {
  fuse_out_header header{.error = code};
  header.len = sizeof(header) + sizeof(arguments) + nodes.size_bytes();
  const std::array<iovec, 3> vectors{{{&header, sizeof(header)},
                                      {&arguments, sizeof(arguments)},
                                      {nodes.data(), nodes.size_bytes()}}};
  return writev(device, vectors.data(), vectors.size()) < 0 ? errno : 0;
}

// Returns those of `nodes` that remain in the kernel, or nothing if it cannot
// prune. A FORGET could be queued behind other requests. Blocks.
std::optional<std::vector<fuse_ino_t>> prune_nodes(
    int device, std::vector<fuse_ino_t> nodes) {
  const PruneArguments arguments{.count = static_cast<uint32_t>(nodes.size())};
  if (send_notification(device, kPruneCode, arguments, nodes) == EINVAL) {
    return std::nullopt;
  }
  std::erase_if(nodes, [&](fuse_ino_t node) {
    // A negative offset keeps the pages.
    const fuse_notify_inval_inode_out invalidation{.ino = node, .off = -1};
    return send_notification(device, FUSE_NOTIFY_INVAL_INODE, invalidation) !=
           0;
  });
  return nodes;
}

}  // namespace

UnlinkedNodes::UnlinkedNodes(FileSystem& file_system)
    : file_system_(file_system), is_enabled_(may_use_newer_kernel_features()) {
  file_system.client.set_reclaim_observer(*this);
}

bool UnlinkedNodes::retain_inode(InodeId inode_id,
                                 std::shared_ptr<const void> reference) {
  const fuse_ino_t node = to_integer(inode_id);
  KernelInodes& inodes = file_system_.kernel_inodes;
  // The cached entries of a directory would keep it in the kernel.
  if (!is_enabled_ || !inodes.has_node(node) ||
      S_ISDIR(inodes.get_permissions(node).mode)) {
    return false;
  }
  nodes_.try_emplace(node, Node{.reference = std::move(reference),
                                .check_time = file_system_.runtime.get_time()});
  state_changed_.notify_all();
  if (!std::exchange(is_running_, true))
    file_system_.runtime.spawn(run_checks());
  return true;
}

Task<void> UnlinkedNodes::stop() {
  is_enabled_ = false;
  state_changed_.notify_all();
  while (is_running_) co_await state_changed_.wait();
}

Task<void> UnlinkedNodes::run_checks() {
  while (is_enabled_ && !nodes_.empty()) {
    const TimePoint now = file_system_.runtime.get_time();
    TimePoint next_time = kNoDeadline;
    std::vector<fuse_ino_t> due_nodes;
    for (const auto& [node, state] : nodes_) {
      if (state.check_time <= now) due_nodes.push_back(node);
      next_time = std::min(next_time, state.check_time);
    }
    if (due_nodes.empty()) co_await state_changed_.wait(next_time);
    for (auto first = due_nodes.begin();
         is_enabled_ && first != due_nodes.end();) {
      const auto last =
          first + std::min<size_t>(kMaxBatchSize, due_nodes.end() - first);
      std::vector<fuse_ino_t> batch(std::exchange(first, last), last);
      co_await check_nodes(std::move(batch));
    }
  }
  nodes_.clear();
  is_running_ = false;
  state_changed_.notify_all();
}

Task<void> UnlinkedNodes::check_nodes(std::vector<fuse_ino_t> nodes) {
  std::optional<std::vector<fuse_ino_t>> used_nodes;
  const auto prune = [&] {
    used_nodes = prune_nodes(file_system_.device_descriptor, nodes);
  };
  co_await file_system_.runtime.run_blocking(prune);
  if (!used_nodes) {
    is_enabled_ = false;
    co_return;
  }
  const TimePoint now = file_system_.runtime.get_time();
  for (const fuse_ino_t node : nodes) {
    const auto position = nodes_.find(node);
    if (position == nodes_.end()) continue;
    if (!std::ranges::binary_search(*used_nodes, node)) {
      nodes_.erase(position);
      continue;
    }
    Node& state = position->second;
    const int factor = 1 << std::min(state.check_count++, kMaxDoublingCount);
    state.check_time = now + factor * kMinCheckInterval;
    if (state.check_count >= kMinRefreshCheckCount &&
        std::has_single_bit(state.check_count)) {
      file_system_.runtime.spawn(refresh_link_count(node));
    }
  }
}

// An inotify watch keeps its inode until an entry of it is evicted at a link
// count of zero. The refresh does both.
Task<void> UnlinkedNodes::refresh_link_count(fuse_ino_t node) {
  COUNT_EVENT("fuse.unlinked_node_refreshed");
  const auto refresh = [](int descriptor) {
    std::ignore = verify_inode(descriptor);
    return true;
  };
  const LockBarrier::Outcome outcome =
      co_await file_system_.barrier.run_in_directory(node, refresh,
                                                     kRefreshTimeout);
  // A watch would otherwise prevent the reclaim.
  if (outcome == LockBarrier::Outcome::kUnavailable) nodes_.erase(node);
}

}  // namespace arenafs::fuse
