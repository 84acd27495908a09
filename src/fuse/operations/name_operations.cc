// Requests that look up, create, remove and rename directory entries.
#include <unistd.h>

#include <cstdio>

#include "base/counter.h"
#include "fuse/access_check.h"
#include "fuse/file_handles.h"
#include "fuse/inode_overwrite.h"
#include "fuse/link_counts.h"
#include "fuse/lost_races.h"
#include "fuse/moved_directories.h"
#include "fuse/operations/operations.h"
#include "fuse/rename_lookups.h"
#include "fuse/sticky_check.h"
#include "protocol/limits.h"
#include "system/kernel_features.h"

namespace arenafs::fuse {
namespace {

using Location = NodeTable::Location;

// Returns the node of the directory that the caller's kernel has at `location`,
// or zero.
fuse_ino_t get_looked_up_directory(const Request& request,
                                   const Location& location) {
  FileSystem& file_system = request.get_file_system();
  const auto& [parent, name] = location;
  const pid_t thread_id = request.get_context().pid;
  const LookupTracker::Lookup* lookup =
      file_system.lookups.find_lookup(thread_id, parent, name);
  const EntryCache::CachedDirectory cached =
      file_system.entry_cache.get_cached_directory(get_inode_id(parent), name);
  // An overlay renames entries that it holds, without a lookup.
  if (lookup == nullptr && cached.inode_id == InodeId{})
    return file_system.nodes.find_last_node(location);
  const InodeId directory_id =
      lookup != nullptr && lookup->reply_time >= cached.reply_time
          ? InodeId{lookup->directory_id}
          : cached.inode_id;
  const fuse_ino_t node = file_system.nodes.find_node(location, directory_id);
  // The caller's lock can have prevented a move that is already recorded.
  return node != 0 ? node : file_system.directories.find_node(directory_id);
}

// Returns the entry for a reply that leaves the directory `node` at `location`.
Task<Result<fuse_entry_param>> make_retained_entry(
    Request request, const Location& location, fuse_ino_t node,
    const proto::Attributes& attributes) {
  FileSystem& file_system = request.get_file_system();
  const LookupReply reply =
      co_await choose_lookup_reply(request, location, attributes);
  if (reply == LookupReply::kAbsent) co_return fuse_entry_param{};
  fuse_entry_param entry = request.make_entry(attributes);
  entry.ino = node;
  file_system.nodes.add_unnamed_lookup(node);
  file_system.origins.add_lookup(location.first, node);
  file_system.kernel_inodes.add_lookup(node, attributes);
  CO_RETURN_IF_ERROR(co_await request.update_entry(node, attributes));
  co_return entry;
}

// Returns the entry for the reply to a LOOKUP that has found `attributes`.
// Clears `is_cacheable` if the entry must have no timeout.
Task<Result<fuse_entry_param>> make_lookup_entry(
    Request request, const Location& location,
    const proto::Attributes& attributes, bool& is_cacheable) {
  FileSystem& file_system = request.get_file_system();
  const LookupReply reply =
      co_await choose_lookup_reply(request, location, attributes);
  if (reply != LookupReply::kNode) COUNT_EVENT("fuse.rename_target_replaced");
  if (reply == LookupReply::kAbsent) co_return fuse_entry_param{};
  fuse_entry_param entry{};
  if (reply == LookupReply::kAlias) {
    entry = request.make_entry(attributes);
    entry.ino = file_system.nodes.make_alias(InodeId{attributes.inode_id()});
    file_system.kernel_inodes.add_lookup(entry.ino, attributes);
    co_return entry;
  }
  co_await file_system.pages.prepare_reply(attributes,
                                           request.get_context().pid);
  if (S_ISDIR(attributes.mode())) {
    CO_ASSIGN_OR_RETURN(is_cacheable,
                        co_await choose_directory_node(
                            request, location, InodeId{attributes.inode_id()}));
  } else {
    co_await verify_removal(request, attributes.inode_id());
  }
  entry = request.make_entry(location.first, location.second, attributes);
  file_system.directories.clear_former_node(location);
  file_system.directories.record_location(entry.ino);
  CO_RETURN_IF_ERROR(co_await request.update_entry(entry.ino, attributes));
  co_return entry;
}

// Older kernels take any error but ENOMEM from a revalidation to mean that the
// entry is gone. They then detach the mounts on and below it, and fail
// getcwd(2). Only the caller's stack shows whether a LOOKUP is a revalidation.
Task<Result<void>> fail_lookup(Request request, Error error) {
  if (may_use_newer_kernel_features() && !is_kernel_older_than("7.3"))
    co_return error;
  const CallPhase phase = co_await read_call_phase(request);
  if (phase.is_known && !phase.is_in_revalidation) co_return error;
  co_await request.reply(fuse_reply_err, ENOMEM);
  co_return {};
}

Task<Result<void>> look_up(Request request, fuse_ino_t parent,
                           std::string name) {
  FileSystem& file_system = request.get_file_system();
  const pid_t thread_id = request.get_context().pid;
  file_system.timeouts.observe_request(thread_id);
  if (file_system.mover.is_probing(thread_id)) {
    co_await request.reply(fuse_reply_err, ENOMEM);
    co_return {};
  }
  // The kernel looks up every name before it uses it.
  if (name.size() > kMaxNameLength) {
    co_return make_error(ErrorCode::kNameTooLong, "name of {} bytes",
                         name.size());
  }
  if (Result<void> checked = file_system.check_recent_timeout(thread_id);
      checked.has_error())
    co_return co_await fail_lookup(request, checked.get_error());
  if (name == "." || name == "..") {
    co_return co_await look_up_handle(request, parent, name == "..");
  }
  CO_RETURN_IF_ERROR(convert_stale_to_absent(
      co_await check_unverified_access(request, parent, X_OK)));
  const Location location{parent, name};
  EntryCache::Lookup lookup{.parent_id = get_inode_id(parent),
                            .parent_node = parent,
                            .name = std::move(name),
                            .epoch = file_system.entry_cache.get_epoch()};
  const FoundEntry found = co_await find_entry(request, location);
  const Result<proto::Attributes>& result = found.attributes;
  const std::optional<fuse_entry_param> overlay_entry =
      co_await find_overlay_entry(request, location, result);
  if (overlay_entry) {
    co_await request.reply(fuse_reply_entry, &*overlay_entry);
    co_return {};
  }
  bool is_cacheable = found.retained_node == 0;
  // Node ID zero is an absent name.
  fuse_entry_param entry{};
  if (!result.has_error()) {
    Task<Result<fuse_entry_param>> making =
        is_cacheable
            ? make_lookup_entry(request, location, result.get_value(),
                                is_cacheable)
            : make_retained_entry(request, location, found.retained_node,
                                  result.get_value());
    CO_ASSIGN_OR_RETURN(entry, co_await making);
    lookup.inode_id = get_inode_id(entry.ino);
    lookup.is_directory = S_ISDIR(entry.attr.st_mode);
    lookup.ownership =
        EntryCache::Ownership::from_attributes(result.get_value());
  }
  const bool is_absent = result.has_error(ErrorCode::kNotFound);
  const bool is_file =
      entry.ino != 0 && !lookup.is_directory && !is_alias(entry.ino);
  const TimeoutGrant grant =
      (is_absent || lookup.is_directory) && is_cacheable &&
              request.can_grant_timeout()
          ? file_system.entry_cache.grant_timeout(lookup, thread_id)
          : TimeoutGrant();
  record_named_node(file_system, location, is_file ? entry.ino : 0);
  if (is_file) record_file_lookup(request, location, lookup.inode_id);
  if ((is_absent || !result.has_error()) && !lookup.is_directory) {
    file_system.nodes.clear_entry(location);
  }
  const bool can_be_source = is_file || lookup.is_directory;
  file_system.lookups.record_lookup(
      thread_id, {parent, std::move(lookup.name),
                  lookup.is_directory ? to_integer(lookup.inode_id) : 0,
                  can_be_source ? to_integer(lookup.inode_id) : 0,
                  file_system.runtime.get_time(),
                  can_be_source ? encode_change_time(result.get_value()) : 0});
  if (result.has_error(ErrorCode::kStaleInode)) {
    // As before the reclaim. mkdir and symlink would not retry after ESTALE.
    co_return make_error(ErrorCode::kNotFound, "the directory was removed");
  }
  if (result.has_error() && !is_absent)
    co_return co_await fail_lookup(request, result.get_error());
  entry.entry_timeout = std::chrono::duration<double>(grant.duration).count();
  co_await request.reply(fuse_reply_entry, &entry);
  file_system.timeouts.mark_sent(grant);
  co_return {};
}

void forget_node(fuse_req_t request, fuse_ino_t node, uint64_t lookup_count) {
  Request(request).get_file_system().forget_node(node, lookup_count);
  fuse_reply_none(request);
}

// kStaleInode from the store means that an inode was reclaimed.
Task<Result<proto::Attributes>> await_new_entry(
    Task<Result<proto::Attributes>> mutation) {
  co_return convert_stale_to_absent(co_await mutation);
}

Task<Result<void>> create_node(Request request, fuse_ino_t parent,
                               proto::Create create) {
  AccessCheck check(request, parent, Access::kChangeEntries);
  const auto apply_create = [&] {
    return await_new_entry(request.get_client().create_node(create));
  };
  request.get_file_system().lookups.erase_lookup(request.get_context().pid,
                                                 parent, create.name());
  co_return co_await request.reply_entry(
      parent, create.name(), check.apply_mutation(create, apply_create));
}

Task<Result<void>> make_node(Request request, fuse_ino_t parent,
                             std::string name, mode_t mode, dev_t device) {
  CO_ASSIGN_OR_RETURN(proto::Create create,
                      co_await make_create(request, parent, name, mode));
  create.set_device_number(device);
  co_return co_await create_node(request, parent, std::move(create));
}

Task<Result<void>> make_directory(Request request, fuse_ino_t parent,
                                  std::string name, mode_t mode) {
  return make_node(request, parent, std::move(name), mode | S_IFDIR, 0);
}

Task<Result<void>> make_symlink(Request request, std::string target,
                                fuse_ino_t parent, std::string name) {
  CO_ASSIGN_OR_RETURN(
      proto::Create create,
      co_await make_create(request, parent, name, S_IFLNK | ACCESSPERMS));
  create.clear_umask();
  create.set_symlink_target(std::move(target));
  // Emacs locks a file with one.
  request.get_file_system().temporary_files.record_exclusive_creation(
      get_inode_id(parent), name, request.get_context().pid);
  co_return co_await create_node(request, parent, std::move(create));
}

Task<Result<proto::Attributes>> link_inode(FileSystem& file_system,
                                           proto::Link link) {
  const InodeId inode_id{link.inode_id()};
  const auto unnamed_file = file_system.unnamed_files.find(inode_id);
  if (unnamed_file == file_system.unnamed_files.end()) {
    co_return co_await file_system.client.create_link(std::move(link));
  }
  Result<proto::Attributes> result =
      co_await file_system.client.link_unnamed_file(unnamed_file->second,
                                                    std::move(link));
  if (!result.has_error()) file_system.unnamed_files.erase(inode_id);
  co_return std::move(result);
}

Task<Result<void>> make_link(Request request, fuse_ino_t inode,
                             fuse_ino_t parent, std::string name) {
  proto::Link link;
  link.set_inode_id(to_integer(get_inode_id(inode)));
  link.set_parent_id(to_integer(get_inode_id(parent)));
  link.set_name(name);
  InodeOverwrite overwrite(request, inode);
  AccessCheck check(request, parent, Access::kChangeEntries);
  const auto apply_link = [&] {
    return await_new_entry(link_inode(request.get_file_system(), link));
  };
  co_return co_await request.reply_entry(
      parent, std::move(name),
      overwrite.run_mutation(check.apply_mutation(link, apply_link),
                             /*fields=*/0));
}

void record_removal(FileSystem& file_system, fuse_ino_t node) {
  file_system.directories.remove_node(node);
  file_system.nodes.record_removal(node);
}

void record_move(FileSystem& file_system, fuse_ino_t node,
                 const Location& target) {
  file_system.directories.clear_former_node(target);
  file_system.nodes.record_move(node, target);
  file_system.directories.record_location(node);
}

// Tells the trash how the caller removes the name.
void describe_remover(Request request, proto::Remove& remove) {
  FileSystem& file_system = request.get_file_system();
  const InodeId parent_id{remove.parent_id()};
  const pid_t thread_id = request.get_context().pid;
  remove.set_thread_id(file_system.temporary_files.find_lock_holder(thread_id));
  remove.set_is_parent_open(file_system.is_open(parent_id));
  remove.set_is_temporary(file_system.temporary_files.record_removal(
      parent_id, remove.name(), thread_id));
}

template <bool IsDirectory>
Task<Result<void>> remove_entry(Request request, fuse_ino_t parent,
                                std::string name) {
  proto::Remove remove;
  record_exclusive_lock(request.get_file_system(), parent);
  const fuse_ino_t directory = get_looked_up_directory(request, {parent, name});
  remove.set_expected_directory_id(to_integer(get_inode_id(directory)));
  remove.set_parent_id(to_integer(get_inode_id(parent)));
  remove.set_name(std::move(name));
  remove.set_is_directory(IsDirectory);
  describe_remover(request, remove);
  StickyCheck sticky_check(request, {{parent, remove.name()}});
  const auto apply_remove = [&] {
    return sticky_check.apply_removal(&Client::remove_entry, remove);
  };
  const auto retry_remove = [&] {
    return retry_lost_race(request, parent, remove.name(), apply_remove);
  };
  AccessCheck check(request, parent, Access::kChangeEntries);
  LinkRemoval removal(request, {parent, remove.name()});
  const LookedUpDirectories looked_up{{parent, remove.name()}, "", {directory}};
  CO_RETURN_IF_ERROR(co_await protect_mounts(
      request, looked_up, check.apply_mutation(remove, retry_remove)));
  record_removal(request.get_file_system(), directory);
  co_await removal.refresh_link_count();
  co_await request.reply(fuse_reply_err, 0);
  co_await removal.wait_for_decrement();
  co_return {};
}

Task<Result<void>> apply_rename(Request request, StickyCheck& sticky_check,
                                proto::Rename rename) {
  request.get_file_system().timeouts.observe_request(request.get_context().pid);
  EntryCache& cache = request.get_file_system().entry_cache;
  const EntryCache::Move source(cache, InodeId{rename.source_parent_id()},
                                rename.source_name());
  CO_RETURN_IF_ERROR(co_await source.wait_for_expiry());
  std::optional<EntryCache::Move> target;
  if (rename.exchange()) {
    target.emplace(cache, InodeId{rename.target_parent_id()},
                   rename.target_name());
    CO_RETURN_IF_ERROR(co_await target->wait_for_expiry());
  }
  co_return co_await sticky_check.apply_removal(&Client::rename_entry,
                                                std::move(rename));
}

Task<Result<void>> rename_entry(Request request, fuse_ino_t source_parent,
                                std::string source_name,
                                fuse_ino_t target_parent,
                                std::string target_name, unsigned flags) {
  if ((flags & ~(RENAME_NOREPLACE | RENAME_EXCHANGE | RENAME_WHITEOUT)) != 0) {
    co_return make_error(ErrorCode::kInvalidArgument,
                         "unsupported rename flags={}", flags);
  }
  FileSystem& file_system = request.get_file_system();
  record_exclusive_lock(file_system, source_parent);
  record_exclusive_lock(file_system, target_parent);
  const Location source{source_parent, source_name};
  const Location target{target_parent, target_name};
  const fuse_ino_t source_directory = get_looked_up_directory(request, source);
  const fuse_ino_t target_directory = get_looked_up_directory(request, target);
  proto::Rename rename;
  rename.set_expected_directory_id(to_integer(get_inode_id(target_directory)));
  rename.set_source_parent_id(to_integer(get_inode_id(source_parent)));
  rename.set_source_name(source_name);
  rename.set_target_parent_id(to_integer(get_inode_id(target_parent)));
  rename.set_target_name(target_name);
  rename.set_no_replace((flags & RENAME_NOREPLACE) != 0);
  rename.set_exchange((flags & RENAME_EXCHANGE) != 0);
  if ((flags & RENAME_WHITEOUT) != 0) {
    rename.mutable_whiteout_owner()->set_uid(request.get_context().uid);
    rename.mutable_whiteout_owner()->set_gid(request.get_context().gid);
  }

  const bool moves_target = target_directory != 0 && rename.exchange();
  if (source_directory != 0) {
    file_system.origins.prepare_move(source_directory, target_parent);
  }
  if (moves_target) {
    file_system.origins.prepare_move(target_directory, source_parent);
  }
  StickyCheck sticky_check(request, {source, target});
  const auto apply_mutation = [&] {
    return apply_rename(request, sticky_check, rename);
  };
  const auto retry_rename = [&] {
    return retry_lost_race(request, target_parent, target_name, apply_mutation);
  };
  AccessCheck check(request, source_parent, Access::kChangeEntries);
  if (source_parent != target_parent) {
    check.add_node(target_parent, Access::kChangeEntries);
    check.add_moved_entry(source, source_directory);
    if (rename.exchange()) check.add_moved_entry(target, target_directory);
  }
  std::optional<LinkRemoval> removal;
  if (!rename.exchange()) removal.emplace(request, target);
  const LookedUpDirectories looked_up{
      target, source_name, {source_directory, target_directory}};
  CO_RETURN_IF_ERROR(co_await protect_mounts(
      request, looked_up, check.apply_mutation(rename, retry_rename)));
  // An overlay's next request for these names needs no lookup.
  for (const auto& [parent, name] : {source, target})
    file_system.lookups.erase_lookup(request.get_context().pid, parent, name);
  if (!rename.exchange()) record_removal(file_system, target_directory);
  record_move(file_system, source_directory, target);
  if (moves_target) record_move(file_system, target_directory, source);
  if (removal) co_await removal->refresh_link_count();
  co_await request.reply(fuse_reply_err, 0);
  if (removal) co_await removal->wait_for_decrement();
  co_return {};
}

}  // namespace

Task<Result<proto::Create>> make_create(Request request, fuse_ino_t parent,
                                        std::string name, mode_t mode) {
  // Kernels before 6.0 leave this check to the file system.
  if (!S_ISDIR(mode) && (mode & S_ISGID) != 0 && (mode & S_IXGRP) != 0) {
    CO_ASSIGN_OR_RETURN(
        const proto::Attributes directory,
        co_await request.get_client().get_attributes(get_inode_id(parent)));
    const Caller caller = co_await request.read_caller();
    if ((directory.mode() & S_ISGID) != 0 &&
        (caller.is_complete || is_kernel_older_than("6.0")) &&
        !caller.may_set_group_id(directory)) {
      mode &= ~S_ISGID;
    }
  }
  const fuse_ctx& context = request.get_context();
  proto::Create create;
  create.set_parent_id(to_integer(get_inode_id(parent)));
  create.set_name(std::move(name));
  create.set_mode(mode);
  create.set_umask(context.umask);
  create.set_uid(context.uid);
  create.set_gid(context.gid);
  co_return std::move(create);
}

void add_name_operations(fuse_lowlevel_ops& operations) {
  operations.lookup = dispatch<look_up>;
  operations.forget = forget_node;
  operations.mknod = dispatch<make_node>;
  operations.mkdir = dispatch<make_directory>;
  operations.symlink = dispatch<make_symlink>;
  operations.link = dispatch<make_link>;
  operations.unlink = dispatch<remove_entry<false>>;
  operations.rmdir = dispatch<remove_entry<true>>;
  operations.rename = dispatch<rename_entry>;
}

}  // namespace arenafs::fuse
