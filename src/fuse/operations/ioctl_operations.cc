// The ioctl(2) commands of the preload library. See
// shared_cache/file_control.h.
#include <fcntl.h>

#include <cstring>

#include "client/open_inode.h"
#include "fuse/operations/operations.h"
#include "fuse/shared_reads/block_loader.h"

namespace arenafs::fuse {
namespace {

using shared_cache::WriteGrant;
using shared_cache::WriteLogCreation;

// Fails unless the handle's writes need none of the kernel's steps.
Result<void> check_delegable(FileSystem& file_system,
                             const OpenHandle& handle) {
  const uint32_t mode =
      file_system.kernel_inodes.get_permissions(to_integer(handle.inode_id))
          .mode;
  if (handle.file->is_writable && !handle.can_dirty_pages &&
      (mode & (S_ISUID | S_ISGID)) == 0 && !file_system.is_draining() &&
      !file_system.pages.can_have_pages(handle.inode_id)) {
    return {};
  }
  return make_error(ErrorCode::kBusy, "the writes to inode_id={} need requests",
                    handle.inode_id);
}

Task<Result<void>> create_write_log(Request request, OpenHandle& handle,
                                    WriteLogCreation creation) {
  FileSystem& file_system = request.get_file_system();
  CO_RETURN_IF_ERROR(check_delegable(file_system, handle));
  CO_RETURN_IF_ERROR(
      file_system.write_logs.create_log(request.get_context().pid, creation));
  co_await request.reply(fuse_reply_ioctl, 0, &creation, sizeof(creation));
  co_return {};
}

Task<Result<void>> open_write_buffer(Request request, OpenHandle& handle,
                                     WriteGrant grant) {
  FileSystem& file_system = request.get_file_system();
  if (grant.inode_id != to_integer(handle.inode_id)) {
    co_return make_error(ErrorCode::kInvalidArgument,
                         "expected inode_id={}, actual inode_id={}",
                         grant.inode_id, handle.inode_id);
  }
  const SharedWriteLogs::Grantee grantee{request.get_context().pid,
                                         request.get_context().uid,
                                         request.must_clear_privileges()};
  const std::function<Result<void>()> check_handle = [&] {
    return check_delegable(file_system, handle);
  };
  CO_RETURN_IF_ERROR(co_await file_system.write_logs.open_buffer(
      *handle.file, grantee, check_handle, grant));
  co_await file_system.sync_barrier.cover_write();
  co_await request.reply(fuse_reply_ioctl, 0, &grant, sizeof(grant));
  co_return {};
}

// Returns false if `input` is no Argument.
template <typename Argument>
bool start_command(Task<Result<void>> (*handler)(Request, OpenHandle&,
                                                 Argument),
                   Request request, OpenHandle& handle, ByteSpan input) {
  Argument argument;
  if (input.size() != sizeof(argument)) return false;
  std::memcpy(&argument, input.data(), sizeof(argument));
  request.start_handler(handler(request, handle, argument));
  return true;
}

bool dispatch_command(unsigned command, Request request, OpenHandle& handle,
                      ByteSpan input) {
  switch (command) {
    case shared_cache::kCreateWriteLog:
      return start_command(create_write_log, request, handle, input);
    case shared_cache::kOpenWriteBuffer:
      return start_command(open_write_buffer, request, handle, input);
    case shared_cache::kAttachCommand:
      return start_command(attach_block_cache, request, handle, input);
    case shared_cache::kLoadCommand:
      return start_command(load_blocks, request, handle, input);
    default:
      return false;
  }
}

void dispatch_ioctl(fuse_req_t raw_request, fuse_ino_t /*inode*/,
                    unsigned command, void* /*address*/, fuse_file_info* info,
                    unsigned flags, const void* input, size_t input_size,
                    size_t /*output_size*/) {
  const bool is_started =
      (flags & FUSE_IOCTL_DIR) == 0 &&
      _IOC_TYPE(command) == shared_cache::kControlType &&
      dispatch_command(command, Request(raw_request), get_handle(*info),
                       {static_cast<const std::byte*>(input), input_size});
  if (!is_started) fuse_reply_err(raw_request, ENOTTY);
}

}  // namespace

void add_ioctl_operations(fuse_lowlevel_ops& operations) {
  operations.ioctl = dispatch_ioctl;
}

}  // namespace arenafs::fuse
