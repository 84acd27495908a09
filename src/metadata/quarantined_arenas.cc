#include "metadata/quarantined_arenas.h"

#include <vector>

namespace arenafs::metadata {
namespace {

std::vector<uint64_t> list_quarantined_arenas(
    const State& state, LunId lun_id, std::optional<uint64_t> incarnation) {
  std::vector<uint64_t> addresses;
  for (const uint64_t address : state.indexes.quarantined_arena_addresses) {
    if (get_lun_id(address) == lun_id &&
        (!incarnation ||
         state.arenas.get_row(address).undrained_incarnation == *incarnation)) {
      addresses.push_back(address);
    }
  }
  return addresses;
}

}  // namespace

void quarantine_granted_arenas(Context& context, LunId lun_id,
                               uint64_t incarnation) {
  State& state = context.state;
  for (const auto& [address, grant] : state.grants.get_rows()) {
    if (get_lun_id(address) != lun_id) continue;
    uint64_t& undrained = state.arenas.edit_row(address).undrained_incarnation;
    if (undrained == kUnfencedWriters && incarnation == undrained) continue;
    undrained = undrained == 0 ? incarnation : kMaxUint64;
    // After a restore, `incarnation` is zero until a server has registered.
    if (undrained != 0)
      state.indexes.quarantined_arena_addresses.insert(address);
    if (context.rules_version != 1) continue;
    if (undrained == 0) {
      state.unadopted_arena_addresses.insert(address);
    } else if (state.unadopted_arena_addresses.contains(address)) {
      state.undrainable_arena_addresses.insert(address);
    }
  }
}

bool has_quarantined_arena(const State& state, LunId lun_id,
                           uint64_t incarnation) {
  return incarnation < kUnfencedWriters &&
         !list_quarantined_arenas(state, lun_id, incarnation).empty();
}

void reuse_quarantined_arenas(Context& context, LunId lun_id,
                              std::optional<uint64_t> incarnation) {
  State& state = context.state;
  for (const uint64_t address :
       list_quarantined_arenas(state, lun_id, incarnation)) {
    state.indexes.quarantined_arena_addresses.erase(address);
    ArenaRow& arena = state.arenas.edit_row(address);
    arena.undrained_incarnation = 0;
    context.effects.freed_bytes += arena.free_bytes;
    index_grantable_arena(state, state.indexes, address);
  }
  if (incarnation) return;
  const auto is_in_lun = [&](uint64_t address) {
    return get_lun_id(address) == lun_id;
  };
  absl::erase_if(state.unadopted_arena_addresses, is_in_lun);
  absl::erase_if(state.undrainable_arena_addresses, is_in_lun);
}

uint64_t count_quarantined_bytes(const State& state, const LunSet& luns) {
  uint64_t byte_count = 0;
  for (const uint64_t address : state.indexes.quarantined_arena_addresses) {
    const ArenaRow& arena = state.arenas.get_row(address);
    if (luns[to_integer(get_lun_id(address))] && arena.move_index == 0 &&
        state.grants.find_row(address) == nullptr) {
      byte_count += arena.free_bytes;
    }
  }
  return byte_count;
}

}  // namespace arenafs::metadata
