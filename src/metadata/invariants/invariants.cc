#include "metadata/invariants/invariants.h"

#include <algorithm>

#include "metadata/quota_links.h"
#include "metadata/state_machine.h"

namespace arenafs::metadata {

std::vector<InvariantCheck> list_invariant_checks(const State& state) {
  constexpr size_t kMaxPartCount = 16;
  constexpr size_t kMinPagesPerPart = 8;
  const size_t count = std::clamp<size_t>(
      state.inodes.get_rows().get_page_count() / kMinPagesPerPart, 1,
      kMaxPartCount);
  // These cannot be divided, so they start first.
  std::vector<InvariantCheck> checks{check_directory_totals,    check_space,
                                     check_reachability,        check_members,
                                     check_directory_snapshots, check_trash};
  for (const auto check : {check_entries, check_namespace, check_file_data}) {
    for (size_t index = 0; index < count; ++index) {
      checks.emplace_back(std::bind_front(check, TablePart{index, count}));
    }
  }
  return checks;
}

std::vector<std::string> StateMachine::check_invariants() const {
  Violations violations;
  if (is_initialized()) {
    Indexes indexes = state_->indexes;
    for (const auto& [quota_id, preparation] : state_->quota_preparations)
      erase_quota_links(indexes, quota_id);
    violations.expect_true(indexes == build_indexes(*state_),
                           "the indexes differ from the tables");
    for (const InvariantCheck& check : list_invariant_checks(*state_)) {
      check(*state_, violations);
    }
  }
  return violations.take_messages();
}

Result<void> check_state_usable(const State& state,
                                const InvariantCheck& check) {
  if (state.globals.name_hash_key.empty()) {
    if (state.inodes.get_rows().empty() &&
        state.globals.last_inode_id == InodeId{}) {
      return {};
    }
    return Error{ErrorCode::kChecksumMismatch,
                 "the metadata has inodes and no name_hash_key"};
  }
  Violations violations(/*ignores_harmless=*/true);
  check(state, violations);
  const std::vector<std::string> messages = violations.take_messages();
  if (messages.empty()) return {};
  return make_error(ErrorCode::kChecksumMismatch,
                    "the metadata is inconsistent: {}", messages.front());
}

}  // namespace arenafs::metadata
