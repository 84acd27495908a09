// Handles kStaleInode from a mutation of a name. The kernel repeats a system
// call only once after ESTALE, with new lookups.
#pragma once

#include "fuse/request.h"

namespace arenafs::fuse {

// A loss within this time of the last one counts as the kernel's retry.
inline constexpr Duration kRaceRetryInterval = 5s;
// The caller holds the kernel's lock of the inode meanwhile.
inline constexpr Duration kRaceRetryTimeout = 1s;
inline constexpr Duration kRaceRetryDelay = 1ms;

// Returns whether the kernel will repeat the mutation of `name` after ESTALE.
// If so, the caller must reply with that. `source_name` is that of a rename.
bool try_use_kernel_retry(Request request, fuse_ino_t parent,
                          std::string_view name, std::string_view source_name);

// Returns until when to repeat a mutation in `parent` that gave kStaleInode.
// That is a past time unless the kernel has already repeated the call.
// kNotFound if `parent` was reclaimed.
Task<Result<TimePoint>> get_retry_deadline(Request request, fuse_ino_t parent,
                                           std::string_view name);

// Returns the result of the task `apply_mutation()`. A name that has differed
// from two lookups in a row changes often, so it will probably match again.
template <typename Function>
auto retry_lost_race(Request request, fuse_ino_t parent, std::string_view name,
                     const Function& apply_mutation)
    -> decltype(apply_mutation()) {
  Runtime& runtime = request.get_file_system().runtime;
  auto result = co_await apply_mutation();
  if (!result.has_error(ErrorCode::kStaleInode)) co_return std::move(result);
  CO_ASSIGN_OR_RETURN(const TimePoint deadline,
                      co_await get_retry_deadline(request, parent, name));
  while (result.has_error(ErrorCode::kStaleInode) &&
         runtime.get_time() < deadline) {
    co_await runtime.sleep_for(kRaceRetryDelay);
    result = co_await apply_mutation();
  }
  co_return std::move(result);
}

// Replaces kStaleInode with kNotFound, the result before the reclaim.
template <typename T>
Result<T> convert_stale_to_absent(Result<T> result) {
  if (!result.has_error(ErrorCode::kStaleInode)) return result;
  return Error{ErrorCode::kNotFound, result.get_error().message};
}

}  // namespace arenafs::fuse
