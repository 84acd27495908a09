// Repeats the checks that the kernel makes against a cached mode and ACL.
#pragma once

#include <optional>
#include <vector>

#include "fuse/request.h"

namespace arenafs::fuse {

enum class Access {
  // Adding or removing an entry of a directory.
  kChangeEntries,
  // Giving a directory another parent.
  kMove,
  // Setting both times to the current one.
  kTouch,
  kSetUserAttribute,
};

// Applies a mutation only if the caller has permission at that instant.
//
// The first attempt expects the permissions that the kernel has checked, if
// they are known, so that the usual case needs neither a query nor /proc. See
// journal/bug-permissions-not-rechecked.md.
class AccessCheck {
 public:
  AccessCheck(Request request, fuse_ino_t node, Access access)
      : request_(request) {
    add_node(node, access);
  }

  void add_node(fuse_ino_t node, Access access);
  // Requires kMove if `location` is a directory. `node` is the one that the
  // kernel has there, or zero.
  void add_moved_entry(const NodeTable::Location& location, fuse_ino_t node);

  // Sets `expected_access` of `message`, and returns the result of the task
  // `apply()`, which sends it. Gives kStaleInode, on which the kernel checks
  // again, if only the kernel knows the caller's credentials.
  template <typename Message, typename Function>
  auto apply_mutation(Message& message, Function apply) -> decltype(apply()) {
    for (bool is_first = true;; is_first = false) {
      CO_ASSIGN_OR_RETURN(std::optional<proto::ExpectedAccess> expected,
                          co_await get_expected_access(is_first));
      message.clear_expected_access();
      if (expected) *message.mutable_expected_access() = std::move(*expected);
      auto result = co_await apply();
      if (!result.has_error(ErrorCode::kFailedPrecondition) || !expected) {
        co_return std::move(result);
      }
    }
  }

 private:
  struct Requirement {
    fuse_ino_t node = 0;
    Access access{};
    // Only for kMove.
    NodeTable::Location location;
    // What the kernel has checked, if that is certain.
    std::optional<proto::ExpectedAccess::Inode> checked;
    // What it can have checked.
    PermissionStates checked_states;
  };

  // Returns nothing if no permissions can deny the caller.
  Task<Result<std::optional<proto::ExpectedAccess>>> get_expected_access(
      bool is_first);
  Task<Result<void>> check_requirement(const Requirement& requirement,
                                       const Caller& caller,
                                       proto::ExpectedAccess& expected);

  Request request_;
  std::vector<Requirement> requirements_;
};

// Returns kAccessDenied unless the caller of `request` has `access`, a
// combination of R_OK, W_OK and X_OK. kStaleInode if only the kernel can
// decide.
Task<Result<void>> check_access(Request request,
                                const proto::Attributes& attributes,
                                uint32_t access);

// The same for `node`, if the kernel can have kept its old permissions.
Task<Result<void>> check_unverified_access(Request request, fuse_ino_t node,
                                           uint32_t access);

}  // namespace arenafs::fuse
