// Requests for the attributes of an inode and of the file system.
#include <linux/fuse.h>

#include <cstring>

#include "client/session/snapshot_inodes.h"
#include "fuse/cached_replies.h"
#include "fuse/conversion.h"
#include "fuse/fenced_handles.h"
#include "fuse/inode_overwrite.h"
#include "fuse/link_counts.h"
#include "fuse/moved_directories.h"
#include "fuse/operations/operations.h"
#include "fuse/owner_check.h"
#include "fuse/page_reads.h"
#include "fuse/permission_check.h"
#include "fuse/rename_lookups.h"
#include "fuse/set_group_id.h"
#include "fuse/snapshot_access.h"
#include "fuse/transport/request_reader.h"
#include "fuse/truncation_check.h"
#include "protocol/file_mode.h"
#include "protocol/limits.h"
#include "protocol/quota.h"

namespace arenafs::fuse {
namespace {

// There is no inode table. Each free block can hold one more file.
struct statvfs convert_to_statvfs(const proto::Usage& usage) {
  struct statvfs status {};
  status.f_bsize = status.f_frsize = kBlockSize;
  status.f_blocks = usage.capacity_bytes() / kBlockSize;
  status.f_bfree = status.f_bavail = usage.free_bytes() / kBlockSize;
  status.f_ffree = status.f_favail = status.f_bfree;
  status.f_files = usage.inode_count() + status.f_ffree;
  if (usage.has_byte_quota()) {
    status.f_blocks = usage.byte_quota().limit() / kBlockSize;
    status.f_bfree = get_remaining(usage.byte_quota()) / kBlockSize;
    status.f_bavail = std::min(status.f_bavail, status.f_bfree);
  }
  if (usage.has_inode_quota()) {
    status.f_files = usage.inode_quota().limit();
    status.f_ffree = status.f_favail = get_remaining(usage.inode_quota());
  }
  status.f_namemax = kMaxNameLength;
  return status;
}

// `fields` is a combination of FUSE_SET_ATTR_ flags.
proto::SetAttributes make_update(fuse_ino_t inode, const struct stat& values,
                                 int fields) {
  const auto has_field = [&](int field) { return (fields & field) != 0; };
  proto::SetAttributes update;
  update.set_inode_id(to_integer(get_inode_id(inode)));
  if (has_field(FUSE_SET_ATTR_MODE)) update.set_mode(values.st_mode & ALLPERMS);
  if (has_field(FUSE_SET_ATTR_UID)) update.set_uid(values.st_uid);
  if (has_field(FUSE_SET_ATTR_GID)) update.set_gid(values.st_gid);
  if (has_field(FUSE_SET_ATTR_SIZE)) update.set_size(values.st_size);
  if (has_field(FUSE_SET_ATTR_ATIME_NOW)) {
    update.mutable_access_time();
  } else if (has_field(FUSE_SET_ATTR_ATIME)) {
    *update.mutable_access_time()->mutable_value() =
        convert_to_timestamp(values.st_atim);
  }
  if (has_field(FUSE_SET_ATTR_MTIME_NOW)) {
    update.mutable_modification_time();
  } else if (has_field(FUSE_SET_ATTR_MTIME)) {
    *update.mutable_modification_time()->mutable_value() =
        convert_to_timestamp(values.st_mtim);
  }
  return update;
}

// The kernel uses a FIFO or a working directory without opening it, so nothing
// delays its reclaim.
Task<Result<proto::Attributes>> read_attributes(FileSystem& file_system,
                                                fuse_ino_t node,
                                                pid_t thread_id) {
  const InodeId inode_id = get_inode_id(node);
  std::optional<proto::Attributes> cached =
      co_await find_attributes_for_check(file_system, inode_id, thread_id);
  if (cached) co_return std::move(*cached);
  Result<proto::Attributes> result =
      co_await file_system.client.get_attributes(inode_id);
  if (!result.has_error(ErrorCode::kStaleInode)) co_return std::move(result);
  const KernelInodes::Permissions permissions =
      file_system.kernel_inodes.get_permissions(node);
  if (const auto* fifo = file_system.find_fifo_attributes(inode_id)) {
    result = *fifo;
    result.get_value().set_link_count(0);
  } else if (S_ISDIR(permissions.mode)) {
    proto::Attributes directory;
    directory.set_inode_id(to_integer(inode_id));
    directory.set_mode(permissions.mode);
    directory.set_uid(permissions.uid);
    directory.set_gid(permissions.gid);
    // Every cached entry is outdated.
    directory.set_data_version(UINT64_MAX);
    result = std::move(directory);
  }
  co_return std::move(result);
}

Task<Result<void>> get_attributes(Request request, fuse_ino_t node,
                                  const OpenHandle* handle) {
  FileSystem& file_system = request.get_file_system();
  const InodeId inode_id = get_inode_id(node);
  const pid_t thread_id = request.get_context().pid;
  if (file_system.owners.is_update(thread_id, node)) {
    CO_ASSIGN_OR_RETURN(const struct stat status,
                        co_await file_system.owners.make_reply(thread_id));
    co_await request.reply(fuse_reply_attr, &status, /*attr_timeout=*/0.0);
    co_return {};
  }
  file_system.timeouts.observe_request(thread_id);
  file_system.lookups.end_lookups(thread_id);
  if (S_ISDIR(file_system.kernel_inodes.get_permissions(node).mode))
    CO_RETURN_IF_ERROR(file_system.check_recent_timeout(thread_id));
  co_await file_system.origins.check_walk(node, thread_id);
  // A request with a handle precedes a buffered read, or lseek(2).
  const bool precedes_read = handle != nullptr && handle->is_buffered;
  // That read can use pages that another handle has filled.
  if (precedes_read) {
    CO_RETURN_IF_ERROR(file_system.client.check_generation(handle->file));
    CO_RETURN_IF_ERROR(Client::check_readable(handle->file));
    CO_RETURN_IF_ERROR(
        file_system.page_writer.check_lost_stores(inode_id, handle->file));
    file_system.pages.record_buffered_read(inode_id, thread_id);
  }
  CO_ASSIGN_OR_RETURN(proto::Attributes attributes,
                      co_await read_attributes(file_system, node, thread_id));
  if (is_snapshot_inode(inode_id) && handle == nullptr)
    CO_RETURN_IF_ERROR(co_await reject_write_test(request, attributes));
  // is_own_thread() costs two system calls.
  if (file_system.pages.has_resize(inode_id) && is_own_thread(thread_id))
    co_await file_system.pages.raise_size_during_resize(inode_id,
                                                        attributes.size());
  const uint64_t size =
      co_await file_system.pages.refresh_size(attributes, thread_id);
  attributes.set_size(size);
  co_await file_system.pages.prepare_reply(attributes, thread_id);
  const KernelInodes::Usage usage = handle != nullptr
                                        ? KernelInodes::Usage::kDescriptor
                                        : file_system.get_usage(inode_id);
  CO_RETURN_IF_ERROR(
      co_await request.update_kernel_inode(node, attributes, usage));
  if (handle != nullptr) {
    const std::function<bool()> is_killed =
        std::bind_front(is_caller_killed, request);
    CO_RETURN_IF_ERROR(
        co_await file_system.pages.lower_size(inode_id, size, is_killed));
  }
  const bool is_directory = S_ISDIR(attributes.mode());
  // The search for moved directories would query the updated one.
  bool is_settled = !file_system.owners.is_updater(thread_id);
  if (is_directory && is_settled) {
    // A path such as "." needs no LOOKUP.
    file_system.kernel_inodes.record_path_reply(node);
    // find_attributes_for_check() returns an old data version.
    const bool is_hot =
        file_system.client.find_permissions(inode_id).has_value();
    CO_ASSIGN_OR_RETURN(
        is_settled, co_await wait_for_moves(
                        request, node, is_hot ? 0 : attributes.data_version()));
  }
  if (is_directory && file_system.entry_cache.observe_directory(attributes) &&
      !is_own_thread(thread_id)) {
    CO_RETURN_IF_ERROR(co_await file_system.entry_cache.check_directory(
        inode_id, attributes.data_version()));
  }
  struct stat status = request.make_entry(attributes).attr;
  const bool awaits_decrement = status.st_nlink != attributes.link_count();
  if (awaits_decrement && handle == nullptr && !is_own_thread(thread_id)) {
    // stat(2) returns the count in the reply.
    status.st_nlink = attributes.link_count();
    co_await discard_pending_replies(file_system, node);
  }
  Duration timeout{};
  if (is_settled && !awaits_decrement &&
      file_system.origins.is_cacheable(node)) {
    timeout =
        file_system.attribute_cache.grant_timeout(node, attributes, thread_id);
  }
  co_await request.reply(fuse_reply_attr, &status,
                         std::chrono::duration<double>(timeout).count());
  co_return {};
}

void dispatch_get_attributes(fuse_req_t raw_request, fuse_ino_t inode,
                             fuse_file_info* info) {
  const OpenHandle* handle =
      info == nullptr || info->fh == 0 ? nullptr : &get_handle(*info);
  const Request request(raw_request);
  if (handle == nullptr && try_reply_origin_attributes(request, inode)) return;
  request.start_handler(get_attributes(request, inode, handle));
}

// Whether the kernel has derived the mode of `update` from its cached one, to
// clear the set-ID bits. It does for chown, truncate, fallocate and
// copy_file_range. For the last two, the request resembles a chmod.
Task<bool> is_derived_mode(Request request, fuse_ino_t node,
                           const proto::SetAttributes& update) {
  if (!update.has_mode()) co_return false;
  if (update.has_size() || update.has_uid() || update.has_gid()) co_return true;
  const auto [mode, uid, gid] =
      request.get_file_system().kernel_inodes.get_permissions(node);
  if (request.get_context().uid == uid || !S_ISREG(mode) ||
      clear_privilege_bits(mode) == mode ||
      update.mode() != (clear_privilege_bits(mode) & ALLPERMS)) {
    co_return false;
  }
  // For a caller that may change the mode, a chmod is right in both cases.
  proto::Attributes inode;
  inode.set_uid(uid);
  const Caller caller = co_await request.read_caller();
  if (caller.can_act_as_owner(inode)) co_return false;
  if (!caller.has_borrowed_credentials) co_return true;
  // The caller can have CAP_FOWNER. The two cases differ only for a file with
  // kCapabilityName, which the kernel removes before it sends a derived mode.
  Client& client = request.get_client();
  const Result<std::string> capability = co_await read_extended_attribute(
      client, get_inode_id(node), kCapabilityName);
  if (capability.has_error()) co_return true;
  const Result<proto::Attributes> current =
      co_await client.get_attributes(get_inode_id(node));
  co_return current.has_error() || current.get_value().mode() != mode;
}

// chown(2) clears the privileges, even those that the kernel has not seen. An
// overlay's copy-up sets both IDs of its copy last, and keeps them.
Task<bool> is_clearing_chown(Request request,
                             const proto::SetAttributes& update) {
  if (!update.has_uid() || !update.has_gid() || update.has_mode())
    co_return update.has_uid() || update.has_gid();
  const CallPhase phase = co_await read_call_phase(request);
  co_return !phase.is_in_copy_up;
}

// Every truncation removes kCapabilityName, but a copy-up sets the size of its
// copy after the extended attributes.
Task<Result<proto::Attributes>> resize_copy(Client& client,
                                            proto::SetAttributes update) {
  proto::SetExtendedAttribute capability;
  capability.set_inode_id(update.inode_id());
  capability.set_name(std::string(kCapabilityName));
  const Result<std::string> value = co_await read_extended_attribute(
      client, InodeId{update.inode_id()}, kCapabilityName);
  if (value.has_error() && !value.has_error(ErrorCode::kNoAttribute))
    co_return value.get_error();
  Result<proto::Attributes> result =
      co_await client.set_attributes(std::move(update), /*handle=*/nullptr);
  if (result.has_error() || value.has_error()) co_return std::move(result);
  capability.set_value(value.get_value());
  CO_RETURN_IF_ERROR(co_await client.set_extended_attribute(capability));
  co_return co_await client.get_attributes(InodeId{capability.inode_id()});
}

Task<Result<proto::Attributes>> apply_update(Request request, fuse_ino_t node,
                                             proto::SetAttributes update,
                                             FileHandle* file,
                                             bool must_keep_size) {
  const bool is_chown = update.has_uid() || update.has_gid();
  const bool is_clearing = co_await is_clearing_chown(request, update);
  const bool is_derived = co_await is_derived_mode(request, node, update);
  if (update.has_size()) {
    CO_RETURN_IF_ERROR(
        co_await clear_foreign_set_group_id(request, node, file));
  }
  if (is_derived) update.clear_mode();
  update.set_clear_privileges(
      is_clearing || is_derived ||
      (update.has_size() && request.must_clear_privileges()));
  const bool has_time =
      update.has_access_time() || update.has_modification_time();
  if (!update.has_size() && (is_chown || update.has_mode() || has_time)) {
    co_return co_await apply_owner_update(request, node, std::move(update));
  }
  // An O_TRUNC of a file with data needs no inspection.
  const bool can_be_copy_up =
      update.size() > 0 ||
      (update.has_size() &&
       request.get_file_system().kernel_inodes.was_size(node, 0));
  if (can_be_copy_up && file == nullptr && !must_keep_size) {
    const CallPhase phase = co_await read_call_phase(request);
    if (phase.is_in_copy_up)
      co_return co_await resize_copy(request.get_client(), std::move(update));
  }
  Result<proto::Attributes> result =
      co_await request.get_client().set_attributes(
          std::move(update), file, must_keep_size, request.get_caller_id());
  if (!must_keep_size || !result.has_error(ErrorCode::kFailedPrecondition))
    co_return std::move(result);
  co_return co_await request.get_client().get_attributes(get_inode_id(node));
}

// Completes once the client has the stores that a change of `fields` follows.
Task<Result<void>> prepare_data_update(Request request, InodeId inode_id,
                                       int fields) {
  FileSystem& file_system = request.get_file_system();
  if ((fields & FUSE_SET_ATTR_SIZE) != 0) {
    // The kernel blocks writeback during a truncation.
    co_return co_await file_system.page_writer.wait_for_deferred_pages(
        inode_id);
  }
  if ((fields & FUSE_SET_ATTR_MTIME) == 0) co_return {};
  // A later writeback would replace the time.
  co_return co_await file_system.page_writer.write_back_pages(
      inode_id, request.get_context().pid, /*is_inode_locked=*/true);
}

// Fails if a truncation through `file`, which may be null, will not be applied.
// Another mount must not drop its writes for such a call.
Result<void> check_pending_truncation(Request request, const FileHandle* file) {
  if (is_caller_killed(request))
    return make_error(ErrorCode::kTimeout, "the caller was killed");
  if (file == nullptr) return {};
  return request.get_client().check_deallocation(file);
}

// Whether a resize to `size` that has failed with `code` is known to have kept
// the size. The store can also lack space after the first step has set it.
Task<bool> is_resize_refused(Client& client, InodeId inode_id, uint64_t size,
                             ErrorCode code) {
  if (code != ErrorCode::kNoSpace && code != ErrorCode::kQuotaExceeded)
    co_return false;
  const Result<proto::Attributes> current =
      co_await client.get_attributes(inode_id);
  co_return !current.has_error() && current.get_value().size() != size;
}

Task<Result<void>> set_attributes(Request request, fuse_ino_t node,
                                  struct stat values, int fields,
                                  fuse_file_info info) {
  FileHandle* file = info.fh == 0 ? nullptr : get_handle(info).file;
  if ((fields & FUSE_SET_ATTR_SIZE) != 0) {
    CO_RETURN_IF_ERROR(
        co_await reject_file_alias(request.get_file_system(), node));
  }
  FileSystem& file_system = request.get_file_system();
  const InodeId inode_id = get_inode_id(node);
  TruncationAction action = TruncationAction::kApply;
  if ((fields & FUSE_SET_ATTR_SIZE) == 0) {
    file_system.truncations.consume_check(inode_id, request.get_context().pid);
    CO_RETURN_IF_ERROR(co_await reject_fenced_descriptor(request, inode_id));
  } else {
    if (file == nullptr) file_system.kernel_inodes.expect_truncation(node);
    CO_ASSIGN_OR_RETURN(action, co_await check_truncation(
                                    request, inode_id, values.st_size, info));
    if (action == TruncationAction::kApply)
      file_system.page_writer.record_truncation(inode_id, values.st_size);
  }
  CO_RETURN_IF_ERROR(co_await prepare_data_update(request, inode_id, fields));
  std::function<Result<void>()> check_erasure;
  if ((fields & FUSE_SET_ATTR_SIZE) != 0 && values.st_size == 0 &&
      action == TruncationAction::kApply) {
    check_erasure = std::bind_front(check_pending_truncation, request, file);
  }
  CO_ASSIGN_OR_RETURN(
      const PageScope change,
      co_await file_system.pages.begin_attribute_change(
          inode_id, /*changes_data=*/(fields & FUSE_SET_ATTR_SIZE) != 0,
          std::move(check_erasure)));
  const PageScope resize = (fields & FUSE_SET_ATTR_SIZE) != 0
                               ? file_system.pages.begin_resize(inode_id)
                               : PageScope();
  InodeOverwrite overwrite(request, node);
  proto::SetAttributes requested = make_update(node, values, fields);
  if (requested.has_size()) requested.set_caller_uid(request.get_context().uid);
  Task<Result<proto::Attributes>> updating =
      action != TruncationAction::kSkip
          ? apply_update(request, node, std::move(requested), file,
                         action == TruncationAction::kApplyIfSameSize)
          : file_system.client.get_attributes(inode_id);
  const Result<proto::Attributes> attributes =
      co_await overwrite.run_mutation(std::move(updating), fields);
  if (attributes.has_error()) {
    if ((fields & FUSE_SET_ATTR_SIZE) != 0) {
      // A drop of dirty pages can fail the next truncation.
      const bool is_refused = co_await is_resize_refused(
          file_system.client, inode_id, values.st_size,
          attributes.get_error().code);
      if (!is_refused)
        file_system.pages.record_hidden_resize(inode_id, values.st_size);
    }
    co_return attributes.get_error();
  }
  const struct stat status = request.make_entry(attributes.get_value()).attr;
  co_await request.reply(fuse_reply_attr, &status, /*attr_timeout=*/0.0);
  co_return {};
}

// libfuse does not pass on the lock owner.
void dispatch_set_attributes(fuse_req_t raw_request, fuse_ino_t node,
                             struct stat* values, int fields,
                             fuse_file_info* raw_info) {
  fuse_setattr_in arguments{};
  std::memcpy(
      &arguments,
      BorrowedRequest().get_bytes().subspan(sizeof(fuse_in_header)).data(),
      sizeof(arguments));
  fuse_file_info info = copy_argument(raw_info);
  info.lock_owner = arguments.lock_owner;
  const Request request(raw_request);
  request.start_handler(set_attributes(request, node, *values, fields, info));
}

Task<Result<void>> read_symlink(Request request, fuse_ino_t inode) {
  CO_ASSIGN_OR_RETURN(
      const std::string target,
      co_await request.get_client().read_symlink(get_inode_id(inode)));
  co_await request.reply(fuse_reply_readlink, target.c_str());
  co_return {};
}

Task<Result<void>> get_usage(Request request, fuse_ino_t inode) {
  CO_ASSIGN_OR_RETURN(
      const proto::Usage usage,
      co_await request.get_client().get_usage(get_inode_id(inode)));
  const struct statvfs status = convert_to_statvfs(usage);
  co_await request.reply(fuse_reply_statfs, &status);
  co_return {};
}

}  // namespace

void add_attribute_operations(fuse_lowlevel_ops& operations) {
  operations.getattr = dispatch_get_attributes;
  operations.setattr = dispatch_set_attributes;
  operations.readlink = dispatch<read_symlink>;
  operations.statfs = dispatch<get_usage>;
}

}  // namespace arenafs::fuse
