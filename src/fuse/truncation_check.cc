#include "fuse/truncation_check.h"

#include <sys/syscall.h>

#include <algorithm>
#include <array>

namespace arenafs::fuse {
namespace {

constexpr Duration kInspectionTimeout = 3s;

// io_uring leaves each truncation to a worker.
constexpr auto kWriteCalls = std::to_array<int64_t>(
    {SYS_io_submit, SYS_io_uring_enter, SYS_write, SYS_pwrite64, SYS_writev,
     SYS_pwritev, SYS_pwritev2});

bool is_write_call(const SystemCall& call) {
  // A worker of io_uring has the registers of its creator, except this one.
  return call.program_counter != 0 &&
         std::ranges::count(kWriteCalls, call.number) > 0;
}

}  // namespace

Task<Result<void>> prepare_truncation(Request request, fuse_ino_t node) {
  FileSystem& file_system = request.get_file_system();
  const InodeId inode_id = get_inode_id(node);
  const pid_t thread_id = request.get_context().pid;
  file_system.truncations.record_check(inode_id, thread_id);
  // A truncate(2) would hide a newer size.
  if (!file_system.is_open(inode_id)) {
    KernelInodes& inodes = file_system.kernel_inodes;
    inodes.expect_truncation(node, thread_id);
    co_return co_await inodes.wait_for_refresh(
        node, KernelInodes::Usage::kPermissions, thread_id);
  }
  // The kernel blocks writeback during the SETATTR, which must follow the
  // earlier stores and fail after their loss. A buffered write sends this
  // request too. If it will be refused, its bytes must not reach a dirty page.
  PageWriter& page_writer = file_system.page_writer;
  if (!page_writer.can_have_dirty_pages(inode_id)) co_return {};
  if (!page_writer.has_write_error(inode_id)) {
    const SystemCall call = co_await file_system.inspector.try_wait_for_call(
        thread_id, kInspectionTimeout);
    if (is_write_call(call)) co_return {};
  }
  // The kernel ignores an error, which the SETATTR meets again.
  std::ignore = co_await page_writer.write_back_pages(inode_id, thread_id,
                                                      /*is_inode_locked=*/true);
  co_return {};
}

Task<Result<TruncationAction>> check_truncation(Request request,
                                                InodeId inode_id, uint64_t size,
                                                const fuse_file_info& info) {
  FileSystem& file_system = request.get_file_system();
  const pid_t thread_id = request.get_context().pid;
  const bool is_requested =
      file_system.truncations.consume_check(inode_id, thread_id);
  // A rollback has a handle, and the size that the kernel has cached.
  if (info.fh == 0 ||
      !file_system.kernel_inodes.was_size(to_integer(inode_id), size) ||
      !file_system.truncations.has_inode(inode_id)) {
    co_return TruncationAction::kApply;
  }
  if (is_requested) {
    // The check can be that of an earlier call of the thread. A security module
    // can hide the call.
    const SystemCall call = co_await file_system.inspector.try_wait_for_call(
        thread_id, kInspectionTimeout);
    if (call.is_known && !is_write_call(call))
      co_return TruncationAction::kApply;
  }
  CO_ASSIGN_OR_RETURN(const proto::Attributes attributes,
                      co_await file_system.client.get_attributes(inode_id));
  if (attributes.size() == size) {
    co_return is_requested ? TruncationAction::kApplyIfSameSize
                           : TruncationAction::kSkip;
  }
  co_return make_error(ErrorCode::kNotPermitted,
                       "the rollback of a failed write is refused");
}

}  // namespace arenafs::fuse
