#include "metadata/invariants/invariants.h"

#include "metadata/state_machine.h"

namespace arenafs::metadata {

std::vector<std::string> StateMachine::check_invariants() const {
  Violations violations;
  if (is_initialized()) {
    violations.expect_true(state_->indexes == build_indexes(*state_),
                           "the indexes differ from the tables");
    check_namespace(*state_, violations);
    check_directory_totals(*state_, violations);
    check_file_data(*state_, violations);
    check_space(*state_, violations);
    check_members(*state_, violations);
  }
  return violations.take_messages();
}

}  // namespace arenafs::metadata
