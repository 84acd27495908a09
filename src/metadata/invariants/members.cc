#include "metadata/members.h"

#include <iterator>

#include "metadata/invariants/invariants.h"
#include "metadata/locks.h"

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

void check_locks(const State& state, Violations& violations) {
  for (const auto& [key, row] : state.locks.get_rows()) {
    violations.expect_true(
        state.inodes.find_row(key.inode_id) != nullptr &&
            is_unreleased(state, key.generation),
        "lock on inode_id={} of generation={} has no inode or no member",
        key.inode_id, key.generation);
    violations.expect_harmless(
        list_lock_conflicts(state, key.generation, describe_lock(key, row),
                            /*max_count=*/1)
            .empty(),
        "lock on inode_id={} at first_offset={} conflicts with another",
        key.inode_id, key.first_offset);
  }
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
