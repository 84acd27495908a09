// Repeats the kernel's check of the sticky bit.
#pragma once

#include <vector>

#include "fuse/request.h"
#include "protocol/file_mode.h"

namespace arenafs::fuse {

// The store checks the sticky bit by user ID. This class exempts a caller that
// has CAP_FOWNER. See journal/bug-permissions-not-rechecked.md.
class StickyCheck {
 public:
  StickyCheck(Request request, std::vector<NodeTable::Location> removed_names)
      : request_(request), names_(std::move(removed_names)) {}

  // Applies a Remove or a Rename. Gives kStaleInode, on which the kernel checks
  // again, if the refusal's cause has gone meanwhile.
  template <typename Message>
  Task<Result<void>> apply_removal(Task<Result<void>> (Client::*apply)(Message),
                                   Message message) {
    Client& client = request_.get_client();
    const uint32_t uid = request_.get_context().uid;
    message.set_uid(uid == 0 ? kUnprivilegedRootId : uid);
    Result<void> result = co_await (client.*apply)(message);
    if (!result.has_error(ErrorCode::kNotPermitted))
      co_return std::move(result);
    CO_ASSIGN_OR_RETURN(const bool is_exempt, co_await is_caller_exempt());
    if (!is_exempt) co_return std::move(result);
    message.set_uid(0);
    co_return co_await (client.*apply)(std::move(message));
  }

 private:
  Task<Result<bool>> is_caller_exempt();

  Request request_;
  std::vector<NodeTable::Location> names_;
};

}  // namespace arenafs::fuse
