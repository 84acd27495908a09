#include "metadata/lun_removal.h"

#include <absl/container/btree_set.h>
#include <fmt/ranges.h>

#include <vector>

#include "metadata/backup_arenas.h"
#include "metadata/commit_steps.h"
#include "metadata/directory_snapshots/saved_rows.h"
#include "metadata/extent_users.h"
#include "metadata/inodes.h"
#include "metadata/members.h"
#include "metadata/operations/operations.h"
#include "metadata/quarantined_arenas.h"
#include "metadata/space.h"
#include "protocol/extent_format.h"

namespace arenafs::metadata {
namespace {

using LunIds = absl::btree_set<LunId>;

constexpr int kExtentsPerPage = 256;
// Bounds the work of one command, and the keys in its retry record.
constexpr size_t kMaxMovedSliceCount = 512;
constexpr int kMaxDamageCount = kMaxExtentDataLength / kChecksumBlockSize;
// A drain must leave this fraction of the remaining capacity free.
constexpr uint64_t kReserveDivisor = 20;

uint64_t get_last_address(LunId lun_id) {
  return make_address(lun_id, get_lun_offset(kMaxUint64));
}

// The data of `lun_ids` must fit on the other LUNs that can take it now.
Result<void> check_room(const Context& context, const LunIds& lun_ids,
                        const proto::RemoveLuns& request) {
  const State& state = context.state;
  const LunSet removed_luns = make_lun_set(lun_ids);
  const UsableSpace remaining = compute_usable_space(state, removed_luns);
  if (remaining.capacity_bytes == 0) {
    return make_error(ErrorCode::kNoSpace, "the volume would have no LUN left");
  }
  const auto has_room = [&](const UsableSpace& space) {
    const uint64_t moved_bytes =
        state.globals.used_bytes - remaining.used_bytes;
    const uint64_t withheld_bytes =
        context.rules_version >= 6 ? space.withheld_bytes : 0;
    return space.capacity_bytes > 0 &&
           space.used_bytes + withheld_bytes + moved_bytes <=
               space.capacity_bytes - space.capacity_bytes / kReserveDivisor;
  };
  if (!has_room(remaining)) {
    return make_error(ErrorCode::kNoSpace,
                      "the other LUNs have no room: the files, snapshots and "
                      "trash take {} bytes, over 95% of their {} bytes",
                      state.globals.used_bytes,
                      remaining.capacity_bytes - remaining.withheld_bytes);
  }
  const LunSet unreachable_luns = make_lun_set(request.unreachable_lun_ids());
  if (unreachable_luns.none() ||
      has_room(compute_usable_space(state, removed_luns | unreachable_luns))) {
    return {};
  }
  return make_error(ErrorCode::kWouldBlock,
                    "LUN {} take no writes now, and the others have no room",
                    fmt::join(request.unreachable_lun_ids(), ", "));
}

Result<void> check_empty(const State& state, LunId lun_id) {
  const uint64_t first = make_address(lun_id, 0);
  const uint64_t last = get_last_address(lun_id);
  if (!state.luns.get_row(lun_id).is_draining) {
    return make_error(ErrorCode::kFailedPrecondition,
                      "the removal of LUN {} has been cancelled", lun_id);
  }
  for (const auto& [address, grant] : state.grants.get_range(first, last)) {
    if (grant.revocation_index != 0) continue;
    return make_error(ErrorCode::kBusy, "{} is still writing to LUN {}",
                      state.members.get_row(grant.generation).name, lun_id);
  }
  if (state.extents.get_range(first, last).empty()) return {};
  return make_error(ErrorCode::kBusy, "LUN {} still holds data", lun_id);
}

// No grant needs a confirmation, because nothing reads the LUN again.
void erase_lun(Context& context, LunId lun_id) {
  State& state = context.state;
  const uint64_t first = make_address(lun_id, 0);
  const uint64_t last = get_last_address(lun_id);
  const auto revoked = get_revoked_arenas(state, lun_id);
  for (const uint64_t address :
       std::vector<uint64_t>(revoked.begin(), revoked.end())) {
    close_grant(context, address);
  }
  reuse_quarantined_arenas(context, lun_id, std::nullopt);
  release_backup_arenas(context, lun_id);
  absl::erase_if(
      state.indexes.grantable_arenas,
      [&](const GrantableArena& arena) { return arena.lun_id == lun_id; });
  state.arenas.erase_range(first, last);
  state.free_ranges.erase_range(first, last);
  const LunRow& lun = state.luns.get_row(lun_id);
  state.globals.capacity_bytes -= lun.arena_size * lun.arena_count;
  state.removed_luns.put_row(lun.uuid, lun_id);
  state.luns.erase_row(lun_id);
  erase_scrub_cursor(context, lun_id);
  confirm_fences(context);
}

template <typename Range>
auto list_first_keys(const Range& range, size_t max_count) {
  std::vector<std::remove_cvref_t<decltype(range.begin()->first)>> keys;
  for (const auto& [key, row] : range) {
    if (keys.size() == max_count) break;
    keys.push_back(key);
  }
  return keys;
}

// The contents of the files do not change, so no snapshot saves these rows, and
// an extent's share in Indexes::snapshot_bytes is recomputed instead.
class ObserverSuspension {
 public:
  explicit ObserverSuspension(State& state) : state_(state) {
    state.inodes.set_observer(nullptr);
    state.slices.set_observer(nullptr);
    state.extent_owners.set_observer(nullptr);
  }
  ObserverSuspension(const ObserverSuspension&) = delete;
  ObserverSuspension& operator=(const ObserverSuspension&) = delete;
  ~ObserverSuspension() { observe_live_tables(state_); }

 private:
  State& state_;
};

uint64_t count_snapshot_bytes(const State& state, uint64_t address) {
  return get_extent_owners(state, address).empty() &&
                 !get_saved_extent_owners(state, address).empty()
             ? get_footprint(state.extents.get_row(address).data_length)
             : 0;
}

// The slices that one command moves.
struct MovedSlices {
  std::vector<ExtentOwner> live_owners;
  std::vector<SavedExtentOwner> saved_owners;
};

MovedSlices select_moved_slices(const State& state, uint64_t source) {
  MovedSlices slices;
  slices.live_owners =
      list_first_keys(get_extent_owners(state, source), kMaxMovedSliceCount);
  slices.saved_owners =
      list_first_keys(get_saved_extent_owners(state, source),
                      kMaxMovedSliceCount - slices.live_owners.size());
  return slices;
}

// The copy has valid checksums for the zeros that replace damaged blocks, so no
// read may ever return them.
Result<void> check_damage_unneeded(const State& state,
                                   const MovedSlices& slices,
                                   const proto::MoveExtent& request) {
  if (request.damages().empty()) return {};
  const auto needs_damage = [&](const SavedKey& key, const SliceRow& slice) {
    const auto overlaps_slice = [&](const proto::Damage& damage) {
      return damage.extent_offset() < slice.extent_offset + slice.length &&
             slice.extent_offset <
                 uint64_t{damage.extent_offset()} + damage.length();
    };
    return std::ranges::any_of(request.damages(), overlaps_slice) &&
           is_slice_needed(state, key);
  };
  const auto has_live_damage = [&](const ExtentOwner& owner) {
    return needs_damage(make_live_key(owner.slice),
                        state.slices.get_row(owner.slice));
  };
  const auto has_saved_damage = [&](const SavedExtentOwner& owner) {
    return needs_damage(owner.slice, state.saved_slices.get_row(owner.slice));
  };
  if (std::ranges::none_of(slices.live_owners, has_live_damage) &&
      std::ranges::none_of(slices.saved_owners, has_saved_damage)) {
    return {};
  }
  return make_error(ErrorCode::kChecksumMismatch,
                    "a file needs damaged bytes of the extent at address={:#x}",
                    request.source().address());
}

// Both extents must have a reference besides those of the slices.
void move_slices(Context& context, uint64_t source, uint64_t target,
                 const MovedSlices& slices) {
  const auto& [live_owners, saved_owners] = slices;
  State& state = context.state;
  const ObserverSuspension suspension(state);
  const auto count_both = [&] {
    return count_snapshot_bytes(state, source) +
           count_snapshot_bytes(state, target);
  };
  state.indexes.snapshot_bytes -= count_both();
  uint32_t live_length = 0;
  for (const ExtentOwner& owner : live_owners) {
    SliceRow& slice = state.slices.edit_row(owner.slice);
    slice.extent_address = target;
    live_length += slice.length;
    state.extent_owners.erase_row(owner);
    state.extent_owners.put_row({target, owner.slice}, {});
    // Mounts need the new version to drop their maps. It must not let
    // compaction free the file's other extents.
    const InodeId inode_id = owner.slice.inode_id;
    if (context.rules_version >= 6 &&
        is_unchanged_since_backup(state, inode_id))
      state.moved_files.put_row(inode_id, {});
    edit_inode(context, inode_id).data_version = context.log_index;
  }
  for (const SavedExtentOwner& owner : saved_owners) {
    state.saved_slices.edit_row(owner.slice).extent_address = target;
    state.saved_extent_owners.erase_row(owner);
    state.saved_extent_owners.put_row({target, owner.slice}, {});
  }
  const size_t slice_count = live_owners.size() + saved_owners.size();
  ExtentRow& source_row = state.extents.edit_row(source);
  source_row.reference_count -= slice_count;
  source_row.referenced_length -= live_length;
  ExtentRow& target_row = state.extents.edit_row(target);
  target_row.reference_count += slice_count;
  target_row.referenced_length += live_length;
  state.indexes.snapshot_bytes += count_both();
}

}  // namespace

Result<void> apply_remove_luns(Context& context,
                               const proto::RemoveLuns& request) {
  State& state = context.state;
  const bool is_final = request.step() == proto::RemoveLuns::FINISH;
  LunIds lun_ids;
  for (const uint32_t lun_id : request.lun_ids()) {
    if (state.luns.find_row(LunId{lun_id}) != nullptr) {
      lun_ids.insert(LunId{lun_id});
    } else if (!is_final) {
      return make_error(ErrorCode::kNotFound, "the volume has no LUN {}",
                        lun_id);
    }
  }
  if (is_final) {
    for (const LunId lun_id : lun_ids)
      RETURN_IF_ERROR(check_empty(state, lun_id));
    for (const LunId lun_id : lun_ids) erase_lun(context, lun_id);
    return {};
  }
  const bool should_drain = request.step() == proto::RemoveLuns::DRAIN;
  absl::erase_if(lun_ids, [&](LunId lun_id) {
    return state.luns.get_row(lun_id).is_draining == should_drain;
  });
  if (should_drain && !lun_ids.empty())
    RETURN_IF_ERROR(check_room(context, lun_ids, request));
  for (const LunId lun_id : lun_ids)
    state.luns.edit_row(lun_id).is_draining = should_drain;
  return {};
}

Result<proto::MutationResult> apply_move_extent(
    Context& context, const proto::MoveExtent& request) {
  State& state = context.state;
  const uint64_t source = request.source().address();
  const uint64_t target = request.target().address();
  if (!is_stored_extent(state, request.source())) {
    return make_error(ErrorCode::kNotFound, "no such extent at address={}",
                      source);
  }
  if (!is_draining(state, source)) {
    return make_error(ErrorCode::kFailedPrecondition,
                      "the removal of LUN {} has been cancelled",
                      get_lun_id(source));
  }
  if (target == source || target % kBlockSize != 0 ||
      request.target().data_length() != request.source().data_length() ||
      request.damages_size() > kMaxDamageCount) {
    return make_error(ErrorCode::kInvalidArgument,
                      "extent address={} data_length={} is not a copy", target,
                      request.target().data_length());
  }
  const MovedSlices slices = select_moved_slices(state, source);
  for (const ExtentOwner& owner : slices.live_owners) {
    if (get_partial_commit_length(state, owner.slice.inode_id) == 0) continue;
    return make_error(ErrorCode::kBusy, "a commit of inode_id={} is unfinished",
                      owner.slice.inode_id);
  }
  RETURN_IF_ERROR(check_damage_unneeded(state, slices, request));
  if (is_stored_extent(state, request.target())) {
    ++state.extents.edit_row(target).reference_count;
  } else {
    RETURN_IF_ERROR(check_granted(
        context, target, get_footprint(request.target().data_length())));
    insert_extent(context, request.target());
  }
  ++state.extents.edit_row(source).reference_count;
  move_slices(context, source, target, slices);
  if (context.rules_version >= 6 && is_extent_in_backup(state, source))
    withhold_backup_arena(context, source);
  proto::MutationResult result;
  result.set_is_partial(has_extent_owner(state, source, 1));
  release_extent(context, source);
  release_extent(context, target);
  return result;
}

bool is_draining(const State& state, uint64_t address) {
  const LunRow* lun = state.luns.find_row(get_lun_id(address));
  return lun != nullptr && lun->is_draining;
}

Result<void> check_not_removed(const State& state, const proto::Lun& lun) {
  if (state.removed_luns.find_row(lun.uuid()) == nullptr) return {};
  return make_error(
      ErrorCode::kFailedPrecondition,
      "LUN {} {}: delete it from the configuration, and restart {}",
      lun.lun_id(), kRemovedLunMessage, lun.server_name());
}

void list_lun_extents(const State& state, uint64_t address,
                      proto::QueryResult& result) {
  for (const auto& [extent_address, extent] : state.extents.get_range(
           address, get_last_address(get_lun_id(address)))) {
    if (result.extents_size() == kExtentsPerPage) break;
    store_extent(extent_address, extent, *result.add_extents());
  }
}

}  // namespace arenafs::metadata
