// Repeats the kernel's check of the sticky bit.
#pragma once

#include <vector>

#include "fuse/request.h"

namespace arenafs::fuse {

// Call it for each reply to a LOOKUP that succeeds. `node` is zero for an
// absent name.
void record_checked_entry(FileSystem& file_system,
                          const NodeTable::Location& location, fuse_ino_t node);

// The store checks the sticky bit by user ID. This class exempts a caller that
// has CAP_FOWNER. See journal/bug-permissions-not-rechecked.md.
class StickyCheck {
 public:
  // Create it before the AccessCheck, which discards the earlier permissions.
  StickyCheck(Request request,
              const std::vector<NodeTable::Location>& removed_names);

  // Applies a Remove or a Rename. Gives kStaleInode, on which the kernel checks
  // again, if only the kernel knows whether the caller has the capability.
  template <typename Message>
  Task<Result<void>> apply_removal(Task<Result<void>> (Client::*apply)(Message),
                                   Message message) {
    Client& client = request_.get_client();
    message.set_uid(get_checked_uid());
    Result<void> result = co_await (client.*apply)(message);
    if (!result.has_error(ErrorCode::kNotPermitted))
      co_return std::move(result);
    CO_ASSIGN_OR_RETURN(const bool is_exempt, co_await is_caller_exempt());
    if (!is_exempt) co_return std::move(result);
    message.set_uid(0);
    co_return co_await (client.*apply)(std::move(message));
  }

 private:
  struct Name {
    NodeTable::Location location;
    // What the kernel can have checked, for a caller outside the daemon's PID
    // namespace.
    PermissionStates parent_states;
    PermissionStates inode_states;
  };

  uint32_t get_checked_uid() const;
  Task<Result<bool>> is_caller_exempt();
  // Makes the kernel's retry of the call check `parent` and `inode`.
  Task<Result<void>> prepare_retry(const NodeTable::Location& location,
                                   const proto::Attributes& parent,
                                   const proto::Attributes& inode);

  Request request_;
  std::vector<Name> names_;
};

}  // namespace arenafs::fuse
