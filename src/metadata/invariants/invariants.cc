#include "metadata/invariants/invariants.h"

#include "metadata/state_machine.h"

namespace arenafs::metadata {

std::vector<std::string> StateMachine::check_invariants() const {
  Violations violations;
  if (is_initialized()) {
    violations.expect_true(state_->indexes == build_indexes(*state_),
                           "the indexes differ from the tables");
    for (const InvariantCheck check : kInvariantChecks) {
      check(*state_, violations);
    }
  }
  return violations.take_messages();
}

Result<void> check_state_usable(const State& state, InvariantCheck check) {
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
