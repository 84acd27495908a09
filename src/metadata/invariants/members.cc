#include "metadata/members.h"

#include <algorithm>
#include <array>
#include <iterator>
#include <optional>
#include <vector>

#include "metadata/invariants/invariants.h"

namespace arenafs::metadata {
namespace {

bool is_unreleased(const State& state, Generation generation) {
  const MemberRow* member = state.members.find_row(generation);
  return member != nullptr && !member->is_released;
}

void check_member_rows(const State& state, Violations& violations) {
  size_t orphan_count = state.retry_records.get_rows().size();
  for (const auto& [generation, member] : state.members.get_rows()) {
    const auto records = state.retry_records.get_range(
        {generation, member.first_pending_sequence}, {generation, kMaxUint64});
    const uint64_t record_count = std::distance(records.begin(), records.end());
    orphan_count -= record_count;
    violations.expect_harmless(
        member.retry_record_count == record_count,
        "generation={} has retry_record_count={}, expected {}", generation,
        member.retry_record_count, record_count);
    violations.expect_true(
        member.fence_index != 0 ||
            find_latest_generation(state, member.name) == generation,
        "live generation={} has a successor", generation);
  }
  violations.expect_harmless(orphan_count == 0, "{} retry records are obsolete",
                             orphan_count);
}

void check_grants(const State& state, Violations& violations) {
  for (const auto& [address, grant] : state.grants.get_rows()) {
    violations.expect_true(state.arenas.find_row(address) != nullptr,
                           "grant at address={} has no arena", address);
    violations.expect_true(
        grant.revocation_index != 0 ||
            find_live_member(state, grant.generation) != nullptr,
        "open grant at address={} has no live member", address);
  }
}

using LockList = std::vector<std::pair<LockKey, LockRow>>;

// `locks` are those of one inode. Those of one owner are disjoint, so each
// overlap is between two owners.
void check_conflicts(LockList locks, Violations& violations) {
  std::sort(locks.begin(), locks.end(),
            [](const auto& left, const auto& right) {
              return left.first.first_offset < right.first.first_offset;
            });
  // By is_flock and is_exclusive: the highest offset of the earlier locks.
  std::array<std::array<std::optional<uint64_t>, 2>, 2> last_offsets;
  for (const auto& [key, row] : locks) {
    auto& [shared, exclusive] = last_offsets.at(key.is_flock ? 1 : 0);
    violations.expect_harmless(
        exclusive < key.first_offset &&
            (!row.is_exclusive || shared < key.first_offset),
        "lock on inode_id={} at first_offset={} conflicts with another",
        key.inode_id, key.first_offset);
    std::optional<uint64_t>& last_offset =
        row.is_exclusive ? exclusive : shared;
    last_offset = std::max(last_offset.value_or(0), row.last_offset);
  }
}

void check_locks(const State& state, Violations& violations) {
  LockList locks;
  for (const auto& [key, row] : state.locks.get_rows()) {
    violations.expect_true(
        state.inodes.find_row(key.inode_id) != nullptr &&
            is_unreleased(state, key.generation),
        "lock on inode_id={} of generation={} has no inode or no member",
        key.inode_id, key.generation);
    if (!locks.empty() && locks.back().first.inode_id != key.inode_id)
      check_conflicts(std::exchange(locks, {}), violations);
    locks.emplace_back(key, row);
  }
  check_conflicts(std::move(locks), violations);
}

}  // namespace

void check_members(const State& state, Violations& violations) {
  check_member_rows(state, violations);
  check_grants(state, violations);
  check_locks(state, violations);
  for (const auto& [inode_id, lease] : state.write_leases.get_rows()) {
    violations.expect_true(
        state.inodes.find_row(inode_id) != nullptr &&
            is_unreleased(state, lease.generation),
        "write lease of inode_id={} of generation={} has no inode or no member",
        inode_id, lease.generation);
  }
}

}  // namespace arenafs::metadata
