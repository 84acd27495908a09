#include "fuse/truncation_check.h"

#include <sys/syscall.h>

#include <algorithm>
#include <array>

#include "fuse/operations/operations.h"

namespace arenafs::fuse {
namespace {

constexpr Duration kInspectionTimeout = 3s;
// Most SETATTR requests follow their REMOVEXATTR sooner.
constexpr Duration kRevocationDelay = 2ms;
// io_uring leaves each truncation to a worker.
constexpr auto kWriteCalls = std::to_array<int64_t>(
    {SYS_io_submit, SYS_io_uring_enter, SYS_write, SYS_pwrite64, SYS_writev,
     SYS_pwritev, SYS_pwritev2});

bool is_write_call(const SystemCall& call) {
  // A worker of io_uring has the registers of its creator, except this one.
  return call.program_counter != 0 &&
         std::ranges::count(kWriteCalls, call.number) > 0;
}

// A token would add three requests to each buffered write, and its SETATTR
// would change the kernel's size after an append has chosen its offset.
bool can_issue_token(FileSystem& file_system, InodeId inode_id) {
  const auto has_buffered_writes = [](const OpenHandle* handle) {
    return handle->is_buffered && handle->can_dirty_pages;
  };
  return file_system.is_open(inode_id) &&
         file_system.truncations.has_inode(inode_id) &&
         std::ranges::none_of(file_system.get_handles(inode_id),
                              has_buffered_writes);
}

// A later rollback then has a size that the file had during this call. Returns
// the version of that size in KernelInodes.
Task<Result<uint64_t>> refresh_size(Request request, fuse_ino_t node,
                                    uint64_t check_id) {
  FileSystem& file_system = request.get_file_system();
  KernelInodes& inodes = file_system.kernel_inodes;
  const InodeId inode_id = get_inode_id(node);
  CO_ASSIGN_OR_RETURN(const proto::Attributes attributes,
                      co_await file_system.client.get_attributes(inode_id));
  file_system.truncations.record_size(inode_id, check_id, attributes.size());
  inodes.record_base_version(node, attributes.data_version());
  inodes.observe_attributes(node, attributes);
  const uint64_t version = inodes.get_version(node);
  CO_RETURN_IF_ERROR(co_await request.update_kernel_inode(
      node, attributes, KernelInodes::Usage::kOpenFile));
  co_return version;
}

Task<Result<void>> prepare_unproven_truncation(Request request,
                                               fuse_ino_t node) {
  FileSystem& file_system = request.get_file_system();
  TruncationFilter& truncations = file_system.truncations;
  KernelInodes& inodes = file_system.kernel_inodes;
  const InodeId inode_id = get_inode_id(node);
  const pid_t thread_id = request.get_context().pid;
  const uint64_t check_id = truncations.record_check(inode_id, thread_id);
  if (thread_id == 0) inodes.record_set_id_check(node);
  // A truncate(2) would hide a newer size.
  if (!file_system.is_open(inode_id)) {
    inodes.expect_truncation(node, thread_id);
    co_return co_await inodes.wait_for_refresh(
        node, KernelInodes::Usage::kPermissions, thread_id);
  }
  if (thread_id != 0 || !truncations.has_inode(inode_id)) co_return {};
  CO_ASSIGN_OR_RETURN(const uint64_t version,
                      co_await refresh_size(request, node, check_id));
  // A failed write holds the inode's lock until the end of its rollback.
  const std::optional<uint64_t> failure_id =
      truncations.find_failure_id(inode_id);
  if (!failure_id && !inodes.has_replaced_sizes(node)) co_return {};
  const bool has_passed = co_await inodes.pass_lock(node);
  if (has_passed && failure_id)
    truncations.remove_failure(inode_id, *failure_id);
  // After a timeout, the caller probably holds the lock itself.
  inodes.forget_replaced_sizes(node, version);
  co_return {};
}

}  // namespace

Task<Result<size_t>> prepare_truncation(Request request, fuse_ino_t node,
                                        size_t capacity) {
  FileSystem& file_system = request.get_file_system();
  const InodeId inode_id = get_inode_id(node);
  const bool is_hidden = request.get_context().pid == 0;
  if (is_hidden && TruncationProofs::is_token(capacity)) {
    file_system.truncation_proofs.cancel_token(inode_id, capacity);
    co_return size_t{0};
  }
  if (is_hidden && capacity == 0 && can_issue_token(file_system, inode_id)) {
    file_system.kernel_inodes.record_set_id_check(node);
    const Result<std::string> value = co_await read_extended_attribute(
        file_system.client, inode_id, kCapabilityName);
    if (value.has_error(ErrorCode::kNoAttribute)) {
      co_return file_system.truncation_proofs.issue_token(inode_id);
    }
    if (value.has_error()) co_return value.get_error();
  }
  CO_RETURN_IF_ERROR(co_await prepare_unproven_truncation(request, node));
  co_return size_t{0};
}

Task<Result<void>> prepare_locked_truncation(Request request, fuse_ino_t node) {
  FileSystem& file_system = request.get_file_system();
  const InodeId inode_id = get_inode_id(node);
  file_system.truncations.record_change(inode_id, /*thread_id=*/0);
  const uint64_t check_id =
      file_system.truncations.record_check(inode_id, /*thread_id=*/0);
  CO_ASSIGN_OR_RETURN(const uint64_t version,
                      co_await refresh_size(request, node, check_id));
  file_system.kernel_inodes.forget_replaced_sizes(node, version);
  co_return {};
}

Task<void> revoke_unused_proof(FileSystem& file_system, fuse_ino_t node) {
  co_await file_system.runtime.sleep_for(kRevocationDelay);
  if (file_system.truncation_proofs.has_removal(get_inode_id(node))) {
    // It sends another REMOVEXATTR under the lock, which consumes the proof.
    co_await file_system.kernel_inodes.pass_lock(node);
  }
}

Task<Result<TruncationAction>> check_truncation(Request request,
                                                InodeId inode_id, uint64_t size,
                                                const fuse_file_info& info,
                                                bool has_proof) {
  FileSystem& file_system = request.get_file_system();
  const pid_t thread_id = request.get_context().pid;
  const bool had_failure =
      file_system.truncations.find_failure_id(inode_id).has_value();
  const bool had_size =
      file_system.truncations.find_size(inode_id, thread_id) == size;
  const bool is_requested = file_system.truncations.consume_check(
      inode_id, thread_id, {info.fh, info.lock_owner});
  KernelInodes& inodes = file_system.kernel_inodes;
  const fuse_ino_t node = to_integer(inode_id);
  // A signal can leave a proof to a rollback, so it decides only if no refresh
  // reaches the file.
  if (has_proof && thread_id == 0 && inodes.is_unverified(node) &&
      !had_failure) {
    co_return TruncationAction::kApply;
  }
  // A rollback has a handle, and the size that the kernel has cached.
  if (info.fh == 0 || !inodes.was_size(node, size) ||
      !file_system.truncations.has_inode(inode_id)) {
    co_return TruncationAction::kApply;
  }
  // After EFAULT no WRITE precedes it, so it can consume another caller's
  // check.
  if (is_requested && thread_id == 0 && !had_size &&
      !inodes.is_recent_size(node, size))
    co_return TruncationAction::kApply;
  if (is_requested && thread_id != 0) {
    // The check can be that of an earlier call of the thread.
    const SystemCall call = co_await file_system.inspector.try_wait_for_call(
        thread_id, kInspectionTimeout);
    if (!is_write_call(call)) co_return TruncationAction::kApply;
  }
  CO_ASSIGN_OR_RETURN(const proto::Attributes attributes,
                      co_await file_system.client.get_attributes(inode_id));
  if (attributes.size() == size) {
    co_return is_requested ? TruncationAction::kApplyIfSameSize
                           : TruncationAction::kSkip;
  }
  // The call is ordered before the change of the size that it overlaps.
  if (had_size ||
      (has_proof && thread_id == 0 && inodes.is_size_after_base(node, size)))
    co_return TruncationAction::kSkip;
  co_return make_error(ErrorCode::kNotPermitted,
                       "the rollback of a failed write is refused");
}

}  // namespace arenafs::fuse
