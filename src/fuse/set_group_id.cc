#include "fuse/set_group_id.h"

#include "fuse/moved_directories.h"

namespace arenafs::fuse {
namespace {

bool has_plain_set_group_id(uint32_t mode) {
  return S_ISREG(mode) && (mode & (S_ISGID | S_IXGRP)) == S_ISGID;
}

Task<bool> may_keep_set_group_id(Request request,
                                 const proto::Attributes& inode) {
  const CallPhase phase = co_await read_call_phase(request);
  if (phase.is_in_copy_up) co_return true;
  Caller caller;
  if (phase.is_in_overlay) {
    // The request has the IDs of the overlay's mounter.
    const auto read_status = [&] {
      caller = read_thread_credentials(request.get_context().pid);
    };
    co_await request.get_file_system().runtime.run_blocking(read_status);
  }
  if (!caller.is_complete) caller = co_await request.read_caller();
  // With borrowed credentials, only the primary group counts.
  co_return caller.may_set_group_id(inode);
}

}  // namespace

Task<Result<void>> clear_foreign_set_group_id(Request request, fuse_ino_t node,
                                              const FileHandle* file) {
  KernelInodes& inodes = request.get_file_system().kernel_inodes;
  if (!has_plain_set_group_id(inodes.get_permissions(node).mode)) co_return {};
  Client& client = request.get_client();
  CO_ASSIGN_OR_RETURN(const proto::Attributes inode,
                      co_await client.get_attributes(get_inode_id(node)));
  if (!has_plain_set_group_id(inode.mode())) co_return {};
  const bool may_keep = co_await may_keep_set_group_id(request, inode);
  if (may_keep) co_return {};
  if (file != nullptr) CO_RETURN_IF_ERROR(client.check_generation(file));
  proto::SetAttributes update;
  update.set_inode_id(inode.inode_id());
  update.set_clear_set_group_id(true);
  CO_RETURN_IF_ERROR(
      co_await client.set_attributes(update, /*handle=*/nullptr));
  co_return {};
}

}  // namespace arenafs::fuse
