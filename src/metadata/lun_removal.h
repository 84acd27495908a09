// A LUN leaves the volume in three steps: it is marked as draining, a member
// moves its extents, and its rows are erased. See journal/lun-removal.md.
#pragma once

#include <string_view>

#include "base/result.h"
#include "metadata/context.h"
#include "protocol/lun_removal.pb.h"
#include "protocol/metadata.pb.h"

namespace arenafs::metadata {

// Part of the error of check_not_removed(), which a block server reports as the
// problem of the closed LUN.
inline constexpr std::string_view kRemovedLunMessage =
    "was removed from the volume";

Result<void> apply_remove_luns(Context& context,
                               const proto::RemoveLuns& request);
Result<proto::MutationResult> apply_move_extent(
    Context& context, const proto::MoveExtent& request);

// Whether `address` lies in a LUN that gets no new grant.
bool is_draining(const State& state, uint64_t address);
// kFailedPrecondition if this format of the LUN has been removed.
Result<void> check_not_removed(const State& state, const proto::Lun& lun);
// Stores in `result.extents` the LUN's next extents from `address` on.
void list_lun_extents(const State& state, uint64_t address,
                      proto::QueryResult& result);

}  // namespace arenafs::metadata
