#include "metadata_server/hidden_slice_scan.h"

#include "base/counter.h"
#include "metadata/pending_holes.h"
#include "metadata/truncation.h"

namespace arenafs::metadata_server {
namespace {

constexpr Duration kPassInterval = 1s;
constexpr size_t kStepInodeCount = 4096;
constexpr Duration kStepInterval = 25ms;

struct ScanResult {
  // Where to continue. Zero at the end of a pass.
  InodeId inode_id{};
  // Whether that inode has hidden slices. A write lease does not show that its
  // holder still erases them.
  bool is_abandoned = false;
};

ScanResult scan_inodes(const metadata::State& state, InodeId first_id) {
  size_t inode_count = 0;
  for (const auto& [inode_id, inode] :
       state.inodes.get_range(first_id, InodeId{metadata::kMaxUint64})) {
    if (inode_count++ == kStepInodeCount) return {inode_id};
    if ((metadata::has_truncated_slices(inode) ||
         metadata::find_pending_hole(state, inode_id)) &&
        !inode.is_reclaiming) {
      return {inode_id, /*is_abandoned=*/true};
    }
  }
  return {};
}

}  // namespace

Task<void> run_hidden_slice_scan(std::shared_ptr<LeaderTerm> term) {
  ScanResult result;
  while (term->is_active()) {
    result = scan_inodes(*term->state.get_state(), result.inode_id);
    if (result.is_abandoned) {
      COUNT_EVENT("metadata_server.hidden_slices_erased");
      proto::Command command;
      command.mutable_revoke_write_lease()->set_inode_id(
          to_integer(result.inode_id));
      std::ignore = co_await term->proposer.execute_command(std::move(command));
    }
    co_await term->runtime.sleep_for(
        result.inode_id == InodeId{} ? kPassInterval : kStepInterval);
  }
}

}  // namespace arenafs::metadata_server
