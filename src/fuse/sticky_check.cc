#include "fuse/sticky_check.h"

#include <absl/hash/hash.h>

#include <algorithm>

#include "protocol/file_mode.h"

namespace arenafs::fuse {
namespace {

using CheckedEntry = RemovalTracker::CheckedEntry;

// Whether the kernel has permitted the call only because `uid` has CAP_FOWNER
// for the owner of `inode`. A capability of uid 0 counts for every owner.
bool is_capability_implied(uint32_t uid, const PermissionStates& parent_states,
                           const PermissionStates& inode_states,
                           const proto::Attributes& inode) {
  const auto is_protecting = [uid](const PermissionState& state) {
    return (state.mode & S_ISVTX) != 0 && state.uid != uid;
  };
  const auto is_foreign = [&](const PermissionState& state) {
    if (state == PermissionState()) return false;
    return uid == 0 ? state.uid != 0
                    : state.uid == inode.uid() && state.gid == inode.gid();
  };
  return std::ranges::all_of(parent_states, is_protecting) &&
         std::ranges::all_of(inode_states, is_foreign);
}

}  // namespace

// A LOOKUP that revalidates a name takes no lock, so it can lie between the
// kernel's check and the removal.
void record_checked_entry(FileSystem& file_system,
                          const NodeTable::Location& location,
                          fuse_ino_t node) {
  auto& entries = file_system.removal_tracker.checked_entries;
  const size_t key = absl::HashOf(location);
  const CheckedEntry* previous = entries.find(key);
  if ((previous == nullptr ? 0 : previous->node) == node) return;
  CheckedEntry entry{node};
  KernelInodes& inodes = file_system.kernel_inodes;
  if (previous != nullptr) {
    entry.replaced_states = previous->replaced_states;
    if (inodes.has_node(previous->node)) {
      for (const PermissionState& state : inodes.list_states(previous->node)) {
        add_permission_state(entry.replaced_states, state);
      }
    }
  }
  const uint64_t size = entry.replaced_states.size() * sizeof(PermissionState);
  entries.insert(key, std::move(entry), size);
}

StickyCheck::StickyCheck(Request request,
                         const std::vector<NodeTable::Location>& removed_names)
    : request_(request) {
  FileSystem& file_system = request.get_file_system();
  for (const NodeTable::Location& location : removed_names) {
    Name& name = names_.emplace_back(Name{location});
    if (request.get_context().pid != 0) continue;
    name.parent_states = file_system.kernel_inodes.list_states(location.first);
    const CheckedEntry* entry =
        file_system.removal_tracker.checked_entries.find(
            absl::HashOf(location));
    if (entry == nullptr || !file_system.kernel_inodes.has_node(entry->node)) {
      name.inode_states = PermissionStates(1);
    } else {
      name.inode_states = file_system.kernel_inodes.list_states(entry->node);
      name.inode_states.insert(name.inode_states.end(),
                               entry->replaced_states.begin(),
                               entry->replaced_states.end());
    }
  }
}

uint32_t StickyCheck::get_checked_uid() const {
  const uint32_t uid = request_.get_context().uid;
  return uid == 0 ? kUnprivilegedRootId : uid;
}

Task<Result<bool>> StickyCheck::is_caller_exempt() {
  const Caller caller = co_await request_.read_caller();
  const bool is_hidden = request_.get_context().pid == 0;
  if (!is_hidden && caller.has_capability(CAP_FOWNER)) co_return true;
  if (!is_hidden && caller.namespace_capabilities == 0) co_return false;
  Client& client = request_.get_client();
  const auto is_implied = [&](const Name& name,
                              const proto::Attributes& inode) {
    return is_capability_implied(caller.uid, name.parent_states,
                                 name.inode_states, inode);
  };
  const auto is_implied_for_root = [&](const Name& name) {
    return is_implied(name, {});
  };
  if (is_hidden && caller.uid == 0 &&
      std::ranges::any_of(names_, is_implied_for_root))
    co_return true;
  bool is_protected = false;
  bool must_retry = false;
  for (const Name& name : names_) {
    const InodeId parent_id = get_inode_id(name.location.first);
    CO_ASSIGN_OR_RETURN(const proto::Attributes parent,
                        co_await client.get_attributes(parent_id));
    if ((parent.mode() & S_ISVTX) == 0 || parent.uid() == caller.uid) continue;
    Result<proto::Attributes> found =
        co_await client.look_up(parent_id, name.location.second);
    if (found.has_error(ErrorCode::kNotFound)) continue;
    CO_ASSIGN_OR_RETURN(const proto::Attributes inode, std::move(found));
    if (inode.uid() == caller.uid) continue;
    is_protected = true;
    if (!is_hidden) {
      if (!caller.has_capability(CAP_FOWNER, inode)) co_return false;
    } else if (!is_implied(name, inode)) {
      CO_RETURN_IF_ERROR(co_await prepare_retry(name.location, parent, inode));
      must_retry = true;
    }
  }
  if (is_protected && !must_retry) co_return true;
  co_return make_error(ErrorCode::kStaleInode,
                       "the sticky bit or an owner has changed");
}

Task<Result<void>> StickyCheck::prepare_retry(
    const NodeTable::Location& location, const proto::Attributes& parent,
    const proto::Attributes& inode) {
  FileSystem& file_system = request_.get_file_system();
  const auto update_node =
      [&](fuse_ino_t node,
          const proto::Attributes& attributes) -> Task<Result<void>> {
    CO_RETURN_IF_ERROR(co_await request_.update_kernel_inode(
        node, attributes, KernelInodes::Usage::kPermissions));
    if (file_system.kernel_inodes.has_node(node)) {
      file_system.kernel_inodes.confirm_permissions(node);
    }
    co_return {};
  };
  CO_RETURN_IF_ERROR(co_await update_node(location.first, parent));
  auto& entries = file_system.removal_tracker.checked_entries;
  const size_t key = absl::HashOf(location);
  const CheckedEntry* entry = entries.find(key);
  const fuse_ino_t node = entry == nullptr ? 0 : entry->node;
  entries.erase(key);
  if (get_inode_id(node) != InodeId{inode.inode_id()}) co_return {};
  co_return co_await update_node(node, inode);
}

}  // namespace arenafs::fuse
