// The part of StateTransfer for the kernel's inodes and entries.
#include "client/takeover/conversion.h"
#include "fuse/takeover/state_transfer.h"

namespace arenafs::fuse {
namespace {

using proto::NodeState;
using PermissionMessages =
    google::protobuf::RepeatedPtrField<NodeState::Permissions>;

void save_location(const NodeTable::Location& location,
                   NodeState::Location* message) {
  message->set_parent(location.first);
  message->set_name(location.second);
}

NodeTable::Location load_location(const NodeState::Location& message) {
  return {message.parent(), message.name()};
}

void save_permissions(const PermissionStates& states,
                      PermissionMessages* messages) {
  for (const auto& [mode, uid, gid, acl_version] : states) {
    NodeState::Permissions& message = *messages->Add();
    message.set_mode(mode);
    message.set_uid(uid);
    message.set_gid(gid);
    message.set_acl_version(acl_version);
  }
}

PermissionStates load_permissions(const PermissionMessages& messages) {
  PermissionStates states;
  for (const NodeState::Permissions& item : messages)
    states.push_back({item.mode(), item.uid(), item.gid(), item.acl_version()});
  return states;
}

}  // namespace

void StateTransfer::save_nodes(NodeState& state) {
  save_kernel_inodes(state);
  save_directories(state);
  save_origins(state);
  save_calls(state);
  for (const auto& [node, record] : unlinked_nodes_.nodes_)
    state.add_unlinked_nodes(node);
  visit_items(file_system_.removal_tracker.linked_nodes,
              [&](fuse_ino_t node, bool) { state.add_linked_nodes(node); });
  visit_items(file_system_.fifo_attributes_,
              [&](InodeId, const proto::Attributes& attributes) {
                *state.add_fifo_attributes() = attributes;
              });
  const auto& [next_number, cookies, offsets] = file_system_.short_offsets;
  state.set_next_short_offset_number(next_number);
  state.mutable_short_offset_cookies()->Add(cookies.begin(), cookies.end());
}

void StateTransfer::load_nodes(const NodeState& state) {
  load_kernel_inodes(state);
  load_directories(state);
  load_origins(state);
  load_calls(state);
  for (const fuse_ino_t node : state.unlinked_nodes()) {
    const InodeId inode_id{node};
    unlinked_nodes_.retain_inode(inode_id, client_.get_loaded_inode(inode_id));
  }
  for (const fuse_ino_t node : state.linked_nodes())
    file_system_.removal_tracker.linked_nodes.insert(node, true, 0);
  for (const proto::Attributes& attributes : state.fifo_attributes())
    file_system_.record_attributes(attributes);
  ShortOffsets& offsets = file_system_.short_offsets;
  offsets.next_number_ =
      state.next_short_offset_number() - state.short_offset_cookies_size();
  // A cookie gets a number if its successor has the same prefix.
  for (const uint64_t cookie : state.short_offset_cookies())
    offsets.get_offset(cookie, cookie);
}

void StateTransfer::save_kernel_inodes(NodeState& state) const {
  for (const auto& [node, inode] : file_system_.kernel_inodes.inodes_) {
    // `min_refresh_size`, `overwrite_sequence` and `overwrite_count` belong to
    // requests in progress. `overwritten_size` only saves a wait.
    // So does `old_mask_expiry`.
    const auto& [lookup_count, size, earlier_sizes, min_refresh_size, version,
                 permission_version, refreshed_version, verified_version,
                 permissions, acl_version, earlier_states, unverified_states,
                 overwritten_size, overwriter_id, extender_id, truncator_id,
                 overwrite_sequence, overwrite_count, is_unverified,
                 was_resized, needs_size, has_cached_acl, is_owner_certain,
                 can_have_acl, old_mask_expiry] = inode;
    NodeState::KernelInode& message = *state.add_inodes();
    message.set_node(node);
    message.set_lookup_count(lookup_count);
    message.set_size(size);
    for (const uint64_t earlier_size : earlier_sizes.sizes_)
      message.add_earlier_sizes(earlier_size);
    message.set_version(version);
    message.set_permission_version(permission_version);
    message.set_refreshed_version(refreshed_version);
    message.set_verified_version(verified_version);
    message.set_mode(permissions.mode);
    message.set_uid(permissions.uid);
    message.set_gid(permissions.gid);
    message.set_acl_version(acl_version);
    save_permissions(earlier_states, message.mutable_earlier_states());
    save_permissions(unverified_states, message.mutable_unverified_states());
    message.set_overwriter_id(overwriter_id);
    if (extender_id) message.set_extender_id(*extender_id);
    if (truncator_id) message.set_truncator_id(*truncator_id);
    message.set_is_unverified(is_unverified);
    message.set_was_resized(was_resized);
    message.set_needs_size(needs_size);
    message.set_has_cached_acl(has_cached_acl);
    message.set_is_owner_uncertain(!is_owner_certain);
  }
}

void StateTransfer::load_kernel_inodes(const NodeState& state) {
  auto& inodes = file_system_.kernel_inodes.inodes_;
  inodes.reserve(state.inodes_size());
  for (const NodeState::KernelInode& message : state.inodes()) {
    KernelInodes::Inode& inode = inodes[message.node()];
    inode.lookup_count = message.lookup_count();
    inode.size = message.size();
    inode.earlier_sizes.sizes_.assign(message.earlier_sizes().begin(),
                                      message.earlier_sizes().end());
    inode.version = message.version();
    inode.permission_version = message.permission_version();
    inode.refreshed_version = message.refreshed_version();
    inode.verified_version = message.verified_version();
    inode.permissions = {message.mode(), message.uid(), message.gid()};
    inode.acl_version = message.acl_version();
    inode.earlier_states = load_permissions(message.earlier_states());
    inode.unverified_states = load_permissions(message.unverified_states());
    inode.overwriter_id = message.overwriter_id();
    if (message.has_extender_id()) inode.extender_id = message.extender_id();
    if (message.has_truncator_id()) inode.truncator_id = message.truncator_id();
    inode.is_unverified = message.is_unverified();
    inode.was_resized = message.was_resized();
    inode.needs_size = message.needs_size();
    inode.has_cached_acl = message.has_cached_acl();
    inode.is_owner_certain = !message.is_owner_uncertain();
    inode.can_have_acl = true;
  }
}

void StateTransfer::save_directories(NodeState& state) const {
  const auto& [directories, entries, location_count, alias_count] =
      file_system_.nodes;
  for (const auto& [key, directory] : directories) {
    const auto& [location, lookup_count, sequence, is_removed] = directory;
    NodeState::Directory& message = *state.add_directories();
    message.set_node(key.second);
    save_location(location, message.mutable_location());
    message.set_lookup_count(lookup_count);
    message.set_sequence(sequence);
    message.set_is_removed(is_removed);
  }
  for (const auto& [location, entry] : entries) {
    const auto& [nodes, is_cleared] = entry;
    NodeState::Entry& message = *state.add_entries();
    save_location(location, message.mutable_location());
    message.mutable_nodes()->Add(nodes.begin(), nodes.end());
    message.set_is_cleared(is_cleared);
  }
  state.set_location_count(location_count);
  state.set_alias_count(alias_count);
  const DirectoryTracker& tracker = file_system_.directories;
  for (const auto& [inode_id, record] : tracker.records_) {
    state.add_tracked_nodes(record.node);
    if (record.is_verified) state.add_verified_nodes(record.node);
  }
  state.mutable_secondary_nodes()->Add(tracker.secondary_nodes_.begin(),
                                       tracker.secondary_nodes_.end());
}

void StateTransfer::load_directories(const NodeState& state) {
  NodeTable& nodes = file_system_.nodes;
  for (const NodeState::Directory& message : state.directories()) {
    nodes.directories_[NodeTable::make_key(message.node())] = {
        load_location(message.location()), message.lookup_count(),
        message.sequence(), message.is_removed()};
  }
  for (const NodeState::Entry& message : state.entries()) {
    nodes.entries_[load_location(message.location())] = {
        {message.nodes().begin(), message.nodes().end()}, message.is_cleared()};
  }
  nodes.location_count_ = state.location_count();
  nodes.alias_count_ = state.alias_count();
  // No entry has a lease, so each is checked before its next use.
  for (const fuse_ino_t node : state.tracked_nodes())
    file_system_.directories.record_location(node);
  for (const fuse_ino_t node : state.verified_nodes()) {
    if (auto* record = file_system_.directories.find_record(node))
      record->is_verified = true;
  }
  file_system_.directories.secondary_nodes_.insert(
      state.secondary_nodes().begin(), state.secondary_nodes().end());
}

void StateTransfer::save_origins(NodeState& state) const {
  const WalkOrigins& origins = file_system_.origins;
  for (const auto& [node, directory] : origins.directories_) {
    const auto& [parent, lookup_count, retention, inspection_count,
                 unretained_child_count, child_lookup_time] = directory;
    NodeState::Origin& message = *state.add_origins();
    message.set_node(node);
    message.set_parent(parent);
    message.set_lookup_count(lookup_count);
    message.set_retention(static_cast<uint32_t>(retention));
    message.set_unretained_child_count(unretained_child_count);
  }
  for (const auto& [thread_id, retaining] : origins.retaining_calls_) {
    NodeState::RetainingCall& message = *state.add_retaining_calls();
    message.set_thread_id(thread_id);
    message.set_number(retaining.call.number);
    message.set_retention(static_cast<uint32_t>(retaining.call.retention));
  }
}

void StateTransfer::load_origins(const NodeState& state) {
  WalkOrigins& origins = file_system_.origins;
  if (state.origins().empty()) origins.disable("the previous daemon did not");
  if (!origins.is_enabled()) return;
  for (const NodeState::Origin& message : state.origins()) {
    origins.directories_[message.node()] = {
        .parent = message.parent(),
        .lookup_count = message.lookup_count(),
        .retention = static_cast<Retention>(message.retention()),
        .unretained_child_count = message.unretained_child_count()};
  }
  for (const NodeState::RetainingCall& message : state.retaining_calls()) {
    origins.retaining_calls_[message.thread_id()] = {
        ++origins.last_call_id_,
        {message.number(), static_cast<Retention>(message.retention())}};
  }
  origins.is_sampler_running_ = true;
  file_system_.runtime.spawn(origins.run_sampler());
}

void StateTransfer::save_calls(NodeState& state) {
  const DirectoryTracker& tracker = file_system_.directories;
  for (const auto& [location, former] : tracker.former_nodes_) {
    NodeState::Move& message = *state.add_former_nodes();
    message.set_node(former.node);
    save_location(location, message.mutable_location());
    message.set_time(save_time(former.move_time));
  }
  for (const auto& [node, time] : tracker.move_times_)
    (*state.mutable_move_times())[node] = save_time(time);
  for (const auto& [thread_id, attempt] : tracker.attempts_) {
    NodeState::Move& message = *state.add_move_attempts();
    message.set_node(attempt.node);
    save_location(attempt.target, message.mutable_location());
    message.set_thread_id(thread_id);
  }
  const auto& [recent_lookups, older_lookups] = file_system_.lookups;
  for (const auto* threads : {&older_lookups, &recent_lookups}) {
    for (const auto& [thread_id, lookups] : *threads) {
      for (const auto& [parent_id, name, directory_id, inode_id, reply_time,
                        change_time] : {lookups[1], lookups[0]}) {
        NodeState::Lookup& message = *state.add_lookups();
        message.set_thread_id(thread_id);
        save_location({parent_id, name}, message.mutable_location());
        message.set_directory_id(directory_id);
        message.set_inode_id(inode_id);
        message.set_reply_time(save_time(reply_time));
        message.set_change_time(change_time);
      }
    }
  }
  const auto save_names = [](const FileNames& names, auto& messages) {
    for (const auto& [location, inode_id] : names.inode_ids_) {
      NodeState::FileName& message = *messages.Add();
      message.set_inode_id(to_integer(inode_id));
      save_location(location, message.mutable_location());
    }
  };
  save_names(file_system_.file_names, *state.mutable_file_names());
  save_names(file_system_.removal_tracker.overlay_names,
             *state.mutable_overlay_names());
  visit_items(file_system_.removal_tracker.unverified_removals,
              [&](fuse_ino_t node, const RemovalTracker::Removal& removal) {
                NodeState::Call& message = *state.add_unverified_removals();
                message.set_node(node);
                message.set_thread_id(removal.thread_id);
              });
  visit_items(file_system_.race_loss_times, [&](size_t key, TimePoint time) {
    (*state.mutable_race_loss_times())[key] = save_time(time);
  });
  for (const auto& [thread_id, inode_id] :
       file_system_.pages.resizing_threads_.inode_ids_)
    (*state.mutable_resized_inode_ids())[thread_id] = to_integer(inode_id);
  visit_items(file_system_.truncations.checks_,
              [&](const std::pair<InodeId, pid_t>& key, std::monostate) {
                NodeState::Call& message = *state.add_truncation_checks();
                message.set_node(to_integer(key.first));
                message.set_thread_id(key.second);
              });
}

void StateTransfer::load_calls(const NodeState& state) {
  DirectoryTracker& tracker = file_system_.directories;
  for (const NodeState::Move& message : state.former_nodes()) {
    tracker.former_nodes_[load_location(message.location())] = {
        message.node(), load_time(message.time())};
  }
  for (const auto& [node, time] : state.move_times())
    tracker.move_times_[node] = load_time(time);
  for (const NodeState::Move& message : state.move_attempts()) {
    tracker.begin_attempt(message.thread_id(), message.node(),
                          load_location(message.location()));
  }
  RemovalTracker& removals = file_system_.removal_tracker;
  for (const NodeState::Lookup& message : state.lookups()) {
    const NodeTable::Location location = load_location(message.location());
    file_system_.lookups.record_lookup(
        message.thread_id(),
        {location.first, location.second, message.directory_id(),
         message.inode_id(), load_time(message.reply_time()),
         message.change_time()});
    // The hashes differ between processes.
    if (message.directory_id() == 0 && message.inode_id() != 0) {
      removals.named_nodes.insert(absl::HashOf(location), message.inode_id(),
                                  /*heap_size=*/0);
    }
  }
  const auto load_names = [](const auto& messages, FileNames& names) {
    for (const NodeState::FileName& message : messages)
      names.add_name(InodeId{message.inode_id()},
                     load_location(message.location()));
  };
  load_names(state.file_names(), file_system_.file_names);
  load_names(state.overlay_names(), removals.overlay_names);
  for (const NodeState::Call& message : state.unverified_removals()) {
    removals.unverified_removals.insert(message.node(), {message.thread_id()},
                                        /*heap_size=*/0);
  }
  for (const auto& [key, time] : state.race_loss_times())
    file_system_.race_loss_times.insert(key, load_time(time), /*heap_size=*/0);
  for (const auto& [thread_id, inode_id] : state.resized_inode_ids())
    file_system_.pages.resizing_threads_.add_thread(thread_id,
                                                    InodeId{inode_id});
  for (const NodeState::Call& message : state.truncation_checks()) {
    file_system_.truncations.record_check(InodeId{message.node()},
                                          message.thread_id());
  }
}

}  // namespace arenafs::fuse
