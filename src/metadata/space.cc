#include "metadata/space.h"

#include <algorithm>
#include <iterator>
#include <sstream>
#include <tuple>
#include <vector>

#include "metadata/backup_arenas.h"
#include "metadata/lun_routes.h"
#include "metadata/quarantined_arenas.h"
#include "protocol/limits.h"

namespace arenafs::metadata {
namespace {

struct AddressRange {
  uint64_t address = 0;
  uint64_t length = 0;

  uint64_t get_end() const { return address + length; }
};

std::vector<AddressRange> list_ranges(const RangeTable& table,
                                      ArenaBounds arena) {
  std::vector<AddressRange> ranges;
  for (const auto& [address, length] :
       table.get_range(arena.address, arena.get_last_address())) {
    ranges.push_back({address, length});
  }
  return ranges;
}

// Returns the last range that starts at or before `address`, or an empty one.
AddressRange find_preceding_range(const RangeTable& table, uint64_t address) {
  const auto next = table.get_rows().upper_bound(address);
  if (next == table.get_rows().begin()) return {};
  return {std::prev(next)->first, std::prev(next)->second};
}

void insert_free_range(Context& context, ArenaBounds arena,
                       AddressRange range) {
  context.effects.freed_bytes += range.length;
  RangeTable& table = context.state.free_ranges;
  const uint64_t end = range.get_end();
  if (const uint64_t* next_length = table.find_row(end);
      next_length != nullptr && end <= arena.get_last_address()) {
    range.length += *next_length;
    table.erase_row(end);
  }
  const AddressRange previous = find_preceding_range(table, range.address);
  if (previous.get_end() == range.address && range.address != arena.address) {
    range = {previous.address, previous.length + range.length};
  }
  table.put_row(range.address, range.length);
}

void keep_largest_ranges(std::vector<AddressRange>& ranges) {
  if (ranges.size() <= kMaxGrantRangeCount) return;
  // The order is total, so the selection does not depend on the algorithm.
  std::nth_element(ranges.begin(), ranges.begin() + kMaxGrantRangeCount,
                   ranges.end(), [](AddressRange left, AddressRange right) {
                     return std::tie(right.length, left.address) <
                            std::tie(left.length, right.address);
                   });
  ranges.resize(kMaxGrantRangeCount);
}

// Adds `byte_count`, modulo 2^64, to the free bytes of an arena.
void add_free_bytes(State& state, uint64_t arena_address, uint64_t byte_count) {
  const LunId lun_id = get_lun_id(arena_address);
  ArenaRow& arena = state.arenas.edit_row(arena_address);
  arena.free_bytes += byte_count;
  if (arena.move_index != 0)
    add_backup_arena_bytes(state.indexes, lun_id, byte_count);
  add_used_bytes(state, lun_id, -byte_count);
}

}  // namespace

std::optional<ArenaBounds> find_arena(const State& state, uint64_t address) {
  const LunRow* lun = state.luns.find_row(get_lun_id(address));
  if (lun == nullptr || get_lun_offset(address) < lun->first_arena_offset) {
    return std::nullopt;
  }
  const uint64_t offset = get_lun_offset(address) - lun->first_arena_offset;
  if (offset / lun->arena_size >= lun->arena_count) return std::nullopt;
  return ArenaBounds{address - offset % lun->arena_size, lun->arena_size};
}

ArenaBounds get_arena(const State& state, uint64_t address) {
  const std::optional<ArenaBounds> arena = find_arena(state, address);
  CHECK(arena, "address={} is outside every arena", address);
  return *arena;
}

std::optional<GrantableArena> find_best_arena(const Context& context,
                                              LunId lun_id) {
  const State& state = context.state;
  const auto arenas = get_key_range(state.indexes.grantable_arenas, {lun_id},
                                    {lun_id, kMaxUint64});
  std::optional<GrantableArena> best;
  for (auto arena = arenas.end(); !best && arena != arenas.begin();) {
    --arena;
    if (context.rules_version >= 2 ||
        !state.undrainable_arena_addresses.contains(arena->address)) {
      best = *arena;
    }
  }

  // An emptied arena wins the tie, so that a thin LUN grows only when needed.
  const LunRow& lun = state.luns.get_row(lun_id);
  if (lun.touched_arena_count == lun.arena_count ||
      (best && best->free_bytes == lun.arena_size)) {
    return best;
  }
  const uint64_t offset =
      lun.first_arena_offset + lun.touched_arena_count * lun.arena_size;
  return GrantableArena{lun_id, lun.arena_size, make_address(lun_id, offset)};
}

proto::Grant open_grant(Context& context, const GrantableArena& candidate) {
  State& state = context.state;
  const ArenaBounds arena = get_arena(state, candidate.address);
  const GrantEpoch epoch{context.log_index};
  LunRow& lun = state.luns.edit_row(candidate.lun_id);
  lun.last_grant_epoch = epoch;
  if (state.indexes.grantable_arenas.erase(candidate) == 0) {
    ++lun.touched_arena_count;
    state.arenas.put_row(arena.address, {arena.size});
    state.free_ranges.put_row(arena.address, arena.size);
  }

  std::vector<AddressRange> ranges = list_ranges(state.free_ranges, arena);
  keep_largest_ranges(ranges);
  for (const AddressRange& range : ranges) {
    state.free_ranges.erase_row(range.address);
    state.granted_ranges.put_row(range.address, range.length);
  }
  return insert_grant(context, arena.address);
}

proto::Grant insert_grant(Context& context, uint64_t arena_address) {
  State& state = context.state;
  const GrantEpoch epoch{context.log_index};
  state.arenas.edit_row(arena_address).last_grant_epoch = epoch;
  state.grants.put_row(arena_address, {.generation = context.sender,
                                       .epoch = epoch,
                                       .open_time = context.time});
  state.indexes.open_grants.emplace(context.sender, arena_address);
  return context.effects.opened_grants.emplace_back(
      describe_grant(state, arena_address));
}

void revoke_grant(Context& context, uint64_t arena_address) {
  State& state = context.state;
  GrantRow& grant = state.grants.edit_row(arena_address);
  grant.revocation_index = context.log_index;
  state.indexes.open_grants.erase({grant.generation, arena_address});
  state.indexes.revoked_arena_addresses.insert(arena_address);
  context.effects.revoked_grants.push_back(
      {arena_address, grant.generation, grant.epoch});
}

void close_grant(Context& context, uint64_t arena_address) {
  State& state = context.state;
  const ArenaBounds arena = get_arena(state, arena_address);
  for (const AddressRange& range : list_ranges(state.granted_ranges, arena)) {
    state.granted_ranges.erase_row(range.address);
    insert_free_range(context, arena, range);
  }
  state.grants.erase_row(arena_address);
  state.indexes.revoked_arena_addresses.erase(arena_address);
  index_grantable_arena(state, state.indexes, arena_address);
  ++context.effects.closed_grant_count;
}

proto::Grant describe_grant(const State& state, uint64_t arena_address) {
  const GrantRow& row = state.grants.get_row(arena_address);
  proto::Grant grant;
  grant.set_arena_address(arena_address);
  grant.set_generation(to_integer(row.generation));
  grant.set_epoch(to_integer(row.epoch));
  for (const AddressRange& unused :
       list_ranges(state.granted_ranges, get_arena(state, arena_address))) {
    proto::Range& range = *grant.add_ranges();
    range.set_address(unused.address);
    range.set_length(unused.length);
  }
  return grant;
}

IteratorRange<absl::btree_set<uint64_t>::const_iterator> get_revoked_arenas(
    const State& state, LunId lun_id) {
  return get_key_range(state.indexes.revoked_arena_addresses,
                       make_address(lun_id, 0),
                       make_address(lun_id, get_lun_offset(kMaxUint64)));
}

Result<void> check_granted(const Context& context, uint64_t address,
                           uint64_t length) {
  const State& state = context.state;
  const AddressRange unused =
      find_preceding_range(state.granted_ranges, address);
  if (address < unused.get_end() && length <= unused.get_end() - address) {
    const GrantRow& grant =
        state.grants.get_row(get_arena(state, address).address);
    if (grant.generation == context.sender && grant.revocation_index == 0) {
      return {};
    }
  }
  return make_error(
      ErrorCode::kStaleGrant,
      "address={} length={} is not unused in an open grant of generation={}",
      address, length, context.sender);
}

void add_used_bytes(State& state, LunId lun_id, uint64_t byte_count) {
  state.luns.edit_row(lun_id).used_bytes += byte_count;
  state.globals.used_bytes += byte_count;
}

void consume_range(Context& context, uint64_t address, uint64_t length) {
  State& state = context.state;
  RangeTable& table = state.granted_ranges;
  const AddressRange unused = find_preceding_range(table, address);
  if (unused.address < address) {
    table.put_row(unused.address, address - unused.address);
  } else {
    table.erase_row(address);
  }
  const uint64_t end = address + length;
  if (end < unused.get_end()) table.put_row(end, unused.get_end() - end);
  add_free_bytes(state, get_arena(state, address).address, -length);
}

void free_range(Context& context, uint64_t address, uint64_t length) {
  State& state = context.state;
  const ArenaBounds arena = get_arena(state, address);
  insert_free_range(context, arena, {address, length});
  state.indexes.grantable_arenas.erase(
      {get_lun_id(address), state.arenas.get_row(arena.address).free_bytes,
       arena.address});
  add_free_bytes(state, arena.address, length);
  index_grantable_arena(state, state.indexes, arena.address);
}

UsableSpace compute_usable_space(const State& state,
                                 const LunSet& excluded_luns) {
  UsableSpace space{.used_bytes = state.globals.used_bytes};
  for (const auto& [lun_id, lun] : state.luns.get_rows()) {
    if (lun.is_draining) space.draining_bytes += lun.used_bytes;
    if (lun.is_draining || excluded_luns[to_integer(lun_id)]) {
      space.used_bytes -= lun.used_bytes;
    } else {
      space.luns.set(to_integer(lun_id));
      space.capacity_bytes += lun.arena_size * lun.arena_count;
    }
  }
  space.withheld_bytes = count_quarantined_bytes(state, space.luns);
  for (const auto& [lun_id, byte_count] : state.indexes.backup_arena_bytes) {
    if (space.has_lun(lun_id)) space.withheld_bytes += byte_count;
  }
  return space;
}

proto::Lun describe_lun(LunId lun_id, const LunRow& lun) {
  proto::Lun description = load_route(lun);
  description.set_lun_id(to_integer(lun_id));
  description.set_uuid(lun.uuid);
  description.set_first_arena_offset(lun.first_arena_offset);
  description.set_arena_size(lun.arena_size);
  description.set_arena_count(lun.arena_count);
  description.set_server_name(lun.server_name);
  description.set_server_address(lun.server_address);
  description.set_incarnation(lun.incarnation);
  description.set_is_released(lun.is_released);
  description.set_is_draining(lun.is_draining);
  std::istringstream former_addresses(lun.former_addresses);
  for (std::string address; std::getline(former_addresses, address);) {
    description.add_former_addresses(address);
  }
  if (lun.boot_id != 0) {
    description.mutable_host()->set_machine_id(lun.machine_id);
    description.mutable_host()->set_boot_id(lun.boot_id);
    description.mutable_host()->set_lock_id(lun.lock_id);
  }
  return description;
}

proto::Usage get_usage(const State& state) {
  proto::Usage usage;
  const UsableSpace space = compute_usable_space(state);
  const uint64_t capacity = space.capacity_bytes;
  usage.set_capacity_bytes(capacity);
  usage.set_withheld_bytes(space.withheld_bytes);
  usage.set_trash_bytes(
      std::min(state.indexes.trash_bytes, state.globals.used_bytes));
  usage.set_trash_entry_count(state.trash_entries.get_rows().size());
  const uint64_t required_bytes =
      space.get_required_bytes() -
      std::min(space.get_required_bytes(), usage.trash_bytes());
  usage.set_free_bytes(capacity - std::min(capacity, required_bytes));
  usage.set_inode_count(state.inodes.get_rows().size() -
                        state.retained_inodes.get_rows().size());
  usage.set_snapshot_bytes(state.indexes.snapshot_bytes);
  usage.set_snapshot_count(state.indexes.root_snapshots.size());
  return usage;
}

}  // namespace arenafs::metadata
