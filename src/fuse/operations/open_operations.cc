// Requests that open, flush and close handles.
#include <unistd.h>

#include "base/counter.h"
#include "fuse/access_check.h"
#include "fuse/conversion.h"
#include "fuse/fenced_handles.h"
#include "fuse/lost_races.h"
#include "fuse/operations/operations.h"
#include "fuse/page_reads.h"
#include "fuse/rename_lookups.h"
#include "system/kernel_features.h"

namespace arenafs::fuse {
namespace {

OpenMode get_open_mode(int flags) {
  return {.is_writable = (flags & O_ACCMODE) != O_RDONLY,
          .truncate = (flags & O_TRUNC) != 0};
}

uint32_t get_required_access(int flags) {
  if ((flags & kExecutionFlag) != 0) return X_OK;
  uint32_t access = 0;
  if ((flags & O_ACCMODE) != O_WRONLY) access |= R_OK;
  if ((flags & (O_ACCMODE | O_TRUNC)) != O_RDONLY) access |= W_OK;
  return access;
}

// The daemon's own opens serve files that are already open.
Result<void> check_open_file_limit(Request request) {
  Result<void> result = request.get_client().check_open_file_limit();
  if (result.has_error() && is_own_thread(request.get_context().pid)) return {};
  return result;
}

// Only a CREATE has O_TRUNC. The kernel leaves it to that to clear set-user-ID
// and set-group-ID.
Task<Result<OpenedFile>> open_inode(Request request, InodeId inode_id,
                                    int flags) {
  OpenMode mode = get_open_mode(flags);
  mode.clear_privileges = mode.truncate && request.must_clear_privileges();
  mode.caller_id = request.get_caller_id();
  return request.get_client().open_file(inode_id, mode);
}

// Reads and writes bypass the page cache, unless a shared mapping would then
// fail. The page lease keeps cached pages valid.
// `noflush` is not an option: FLUSH is the only notice that close(2) must
// release record locks.
Task<Result<fuse_file_info>> add_cache_flags(Request request,
                                             const OpenedFile& opened,
                                             fuse_file_info info) {
  FileSystem& file_system = request.get_file_system();
  const InodeId inode_id{opened.attributes.inode_id()};
  info.keep_cache = true;
  // The other opens can wait for those of the daemon.
  if (!is_own_thread(request.get_context().pid)) {
    co_await file_system.pages.drop_expired_pages(inode_id);
    co_await file_system.page_writer.prepare_open(inode_id);
  }
  if ((info.flags & O_ACCMODE) == O_RDWR) {
    file_system.page_writer.add_handle(inode_id, opened.handle,
                                       request.get_context().pid);
    const Result<void> released =
        co_await file_system.pages.prepare_stores(inode_id);
    if (released.has_error()) {
      co_await file_system.page_writer.remove_handle(inode_id, opened.handle);
      std::ignore = co_await file_system.client.close_file(opened.handle);
      co_return released.get_error();
    }
  }
  info.direct_io = !file_system.is_buffered(info.flags);
  if (info.direct_io && get_open_mode(info.flags).is_writable) {
    file_system.truncations.add_inode(inode_id);
  }
#ifdef FUSE_CAP_DIRECT_IO_ALLOW_MMAP
  info.parallel_direct_writes = may_use_newer_kernel_features();
#endif
  co_return info;
}

Task<Result<void>> open_file(Request request, fuse_ino_t inode,
                             fuse_file_info info) {
  FileSystem& file_system = request.get_file_system();
  KernelInodes& inodes = file_system.kernel_inodes;
  CO_RETURN_IF_ERROR(check_open_file_limit(request));
  CO_RETURN_IF_ERROR(co_await reject_file_alias(file_system, inode));
  CO_RETURN_IF_ERROR(co_await check_unverified_access(
      request, inode, get_required_access(info.flags)));
  Result<OpenedFile> result =
      co_await open_inode(request, get_inode_id(inode), info.flags);
  if (S_ISDIR(inodes.get_permissions(inode).mode)) {
    result = convert_stale_to_absent(std::move(result));
  }
  CO_ASSIGN_OR_RETURN(const OpenedFile opened, std::move(result));
  if (inodes.exchange_acl_flag(inode, false)) {
    file_system.pages.invalidate_attributes(inode);
  }
  if (S_ISREG(opened.attributes.mode())) {
    CO_ASSIGN_OR_RETURN(info, co_await add_cache_flags(request, opened, info));
  }
  if (S_ISDIR(opened.attributes.mode()))
    file_system.temporary_files.record_directory_open(get_inode_id(inode));
  file_system.origins.add_origin(inode);
  co_return co_await request.reply_open(opened, info, /*is_create=*/false);
}

// Opens the regular file that another node created first. The kernel checks no
// permissions for a file that it believes new.
Task<Result<OpenedFile>> open_existing_file(Request request,
                                            const proto::Attributes& attributes,
                                            int flags) {
  CO_RETURN_IF_ERROR(
      co_await check_access(request, attributes, get_required_access(flags)));
  const InodeId inode_id{attributes.inode_id()};
  Result<OpenedFile> opened = co_await open_inode(request, inode_id, flags);
  if ((flags & O_TRUNC) != 0)
    request.get_file_system().pages.record_hidden_resize(inode_id, /*size=*/0);
  co_return std::move(opened);
}

Result<std::optional<OpenedFile>> convert_to_optional(
    Result<OpenedFile> opened) {
  if (opened.has_error()) return opened.get_error();
  return std::optional(std::move(opened.get_value()));
}

// The kernel repeats an open only once after ESTALE, so races with other nodes
// over a regular file are resolved here. Returns no file if the name is a
// symbolic link and `flags` has O_NOFOLLOW.
Task<Result<std::optional<OpenedFile>>> create_or_open_file(
    Request request, const proto::Create& create, int flags) {
  Client& client = request.get_client();
  const OpenMode mode = get_open_mode(flags);
  while (true) {
    Result<OpenedFile> opened = co_await client.create_file(create, mode);
    if (!opened.has_error(ErrorCode::kAlreadyExists) || (flags & O_EXCL) != 0) {
      co_return convert_to_optional(std::move(opened));
    }
    COUNT_EVENT("fuse.create_race_lost");
    const Result<proto::Attributes> existing = co_await client.look_up(
        static_cast<InodeId>(create.parent_id()), create.name());
    if (existing.has_error(ErrorCode::kNotFound)) continue;
    if (existing.has_error()) co_return existing.get_error();
    const uint32_t existing_mode = existing.get_value().mode();
    if (S_ISLNK(existing_mode) && (flags & O_NOFOLLOW) != 0) {
      co_return std::optional<OpenedFile>();
    }
    if (!S_ISREG(existing_mode)) {
      // Only the kernel can follow a symbolic link or open a FIFO.
      co_return make_error(S_ISDIR(existing_mode) ? ErrorCode::kIsDirectory
                                                  : ErrorCode::kStaleInode,
                           "the name now has mode={:o}", existing_mode);
    }
    // The kernel must truncate it, under the inode's lock. A drop of dirty
    // pages without that lock can deadlock with another truncation.
    const InodeId inode_id{existing.get_value().inode_id()};
    if ((flags & O_TRUNC) != 0 &&
        request.get_file_system().pages.can_have_pages(inode_id)) {
      co_return make_error(ErrorCode::kStaleInode,
                           "the name now has inode_id={} with pages", inode_id);
    }
    opened = co_await open_existing_file(request, existing.get_value(), flags);
    if (!opened.has_error(ErrorCode::kStaleInode)) {
      co_return convert_to_optional(std::move(opened));
    }
  }
}

Task<Result<void>> create_file(Request request, fuse_ino_t parent,
                               std::string name, mode_t mode,
                               fuse_file_info info) {
  CO_RETURN_IF_ERROR(check_open_file_limit(request));
  CO_ASSIGN_OR_RETURN(
      proto::Create create,
      co_await make_create(request, parent, std::move(name), mode));
  const auto apply_create = [&] {
    return create_or_open_file(request, create, info.flags);
  };
  const auto retry_create = [&] {
    return retry_lost_race(request, parent, create.name(), apply_create);
  };
  AccessCheck check(request, parent, Access::kChangeEntries);
  CO_ASSIGN_OR_RETURN(const std::optional<OpenedFile> opened,
                      co_await check.apply_mutation(create, retry_create));
  if (!opened) {
    co_await request.reply(fuse_reply_err, ELOOP);
    co_return {};
  }
  if ((info.flags & O_EXCL) != 0) {
    request.get_file_system().temporary_files.record_exclusive_creation(
        get_inode_id(parent), create.name(), request.get_context().pid);
  }
  CO_ASSIGN_OR_RETURN(info, co_await add_cache_flags(request, *opened, info));
  co_return co_await request.reply_open(*opened, info,
                                        /*is_create=*/true);
}

#if FUSE_VERSION >= FUSE_MAKE_VERSION(3, 17)
Task<Result<void>> create_unnamed_file(Request request, fuse_ino_t parent,
                                       mode_t mode, fuse_file_info info) {
  CO_RETURN_IF_ERROR(check_open_file_limit(request));
  CO_ASSIGN_OR_RETURN(proto::Create create,
                      co_await make_create(request, parent, "", mode));
  create.set_is_unnamed(true);
  const OpenMode open_mode = get_open_mode(info.flags);
  const auto apply_create = [&] {
    return request.get_client().create_file(create, open_mode);
  };
  AccessCheck check(request, parent, Access::kChangeEntries);
  CO_ASSIGN_OR_RETURN(const OpenedFile opened,
                      co_await check.apply_mutation(create, apply_create));
  request.get_file_system()
      .unnamed_files[InodeId{opened.attributes.inode_id()}] = opened.handle;
  CO_ASSIGN_OR_RETURN(info, co_await add_cache_flags(request, opened, info));
  co_return co_await request.reply_open(opened, info,
                                        /*is_create=*/true);
}
#endif

// Arrives for every close(2), also of a duplicate.
Task<Result<void>> flush_file(Request request, fuse_ino_t /*inode*/,
                              fuse_file_info info) {
  Client& client = request.get_client();
  OpenHandle& handle = get_handle(info);
  FileSystem& file_system = request.get_file_system();
  // The daemon can close a duplicate of a program's descriptor.
  const pid_t thread_id = request.get_context().pid;
  if (thread_id != handle.opener_id && is_own_thread(thread_id)) {
    co_await request.reply(fuse_reply_err, 0);
    co_return {};
  }
  TimePoint deadline = client.get_operation_deadline();
  const Result<void> pages_flushed =
      co_await file_system.page_writer.prepare_flush(
          handle.inode_id, handle.file, /*releases_locks=*/true);
  const Result<void> flushed = co_await client.flush_file(
      handle.file, /*is_closing=*/true, request.get_caller_id());
  struct flock whole_file {};
  whole_file.l_type = F_UNLCK;
  const proto::FileLock lock =
      convert_to_file_lock(whole_file, info.lock_owner);
  file_system.mapping_owner.record_lock(handle.inode_id, lock);
  // The unlock would wait for the same commit, even for a killed caller.
  if (flushed.has_error(ErrorCode::kTimeout))
    deadline = file_system.runtime.get_time();
  // The client continues a failed unlock in the background. A commit that
  // advances can outlast `deadline`, so its success restarts the timeout.
  std::ignore = co_await client.set_lock(
      handle.file, lock, nullptr, flushed.has_error() ? deadline : kNoDeadline);
  if (pages_flushed.has_error()) co_return pages_flushed;
  if (flushed.has_error()) co_return flushed.get_error();
  co_await request.reply(fuse_reply_err, 0);
  co_return {};
}

Task<Result<void>> sync_file(Request request, fuse_ino_t /*inode*/,
                             int /*is_data_only*/, fuse_file_info info) {
  const OpenHandle& handle = get_handle(info);
  const Result<void> pages_flushed =
      co_await request.get_file_system().page_writer.prepare_flush(
          handle.inode_id, handle.file, /*releases_locks=*/false);
  if (pages_flushed.has_error()) {
    request.get_client().record_sync_error(handle.file,
                                           pages_flushed.get_error());
    co_return pages_flushed;
  }
  co_return co_await request.reply_status(request.get_client().flush_file(
      handle.file, /*is_closing=*/false, request.get_caller_id()));
}

// The kernel ignores the result.
Task<Result<void>> release_handle(Request request, fuse_ino_t /*inode*/,
                                  fuse_file_info info) {
  co_await request.get_file_system().close_handle(get_handle(info));
  co_await request.reply(fuse_reply_err, 0);
  co_return {};
}

}  // namespace

void add_open_operations(fuse_lowlevel_ops& operations) {
  operations.open = dispatch<open_file>;
  operations.opendir = dispatch<open_file>;
  operations.create = dispatch<create_file>;
#if FUSE_VERSION >= FUSE_MAKE_VERSION(3, 17)
  operations.tmpfile = dispatch<create_unnamed_file>;
#endif
  operations.flush = dispatch<flush_file>;
  operations.fsync = dispatch<sync_file>;
  operations.release = dispatch<release_handle>;
  operations.releasedir = dispatch<release_handle>;
}

}  // namespace arenafs::fuse
