#include "metadata_server/compaction_scan.h"

#include "base/counter.h"
#include "metadata/compaction.h"
#include "metadata/extent_map.h"
#include "metadata_server/hidden_slice_scan.h"

namespace arenafs::metadata_server {
namespace {

constexpr Duration kPassInterval = 5s;
// A step ends after this many extents, or with the first that is mostly unused.
constexpr size_t kStepExtentCount = 4096;
constexpr Duration kStepInterval = 25ms;
// Paces the rewrites, each of which copies less than half of an extent.
constexpr Duration kNoticeInterval = 200ms;

// Returns the range of the only file that refers to the extent at `address`, if
// a compaction would rewrite anything, and the data precedes
// `max_data_version`.
std::optional<proto::Notice::FileRange> find_range(const metadata::State& state,
                                                   uint64_t address,
                                                   uint64_t max_data_version) {
  const auto owners = metadata::get_extent_owners(state, address);
  // Only snapshots refer to it.
  if (owners.empty()) return std::nullopt;
  const metadata::SliceKey first = owners.begin()->first.slice;
  const metadata::SliceKey last = std::prev(owners.end())->first.slice;
  const metadata::InodeRow& inode = state.inodes.get_row(first.inode_id);
  if (first.inode_id != last.inode_id || inode.link_count == 0 ||
      inode.data_version > max_data_version ||
      !state.findings.get_range({address, 0}, {address, UINT32_MAX}).empty()) {
    return std::nullopt;
  }
  proto::ExtentMap plan;
  metadata::plan_compaction(state, first.inode_id, first.file_offset, plan);
  if (plan.slices().empty()) return std::nullopt;
  proto::Notice::FileRange range;
  range.set_inode_id(to_integer(first.inode_id));
  range.set_offset(first.file_offset);
  range.set_length(last.file_offset + 1 - first.file_offset);
  return range;
}

// Returns the address to continue from, or nothing at the end of the pass.
std::optional<uint64_t> scan_extents(
    const metadata::State& state, uint64_t start_address,
    uint64_t max_data_version, std::optional<proto::Notice::FileRange>& range) {
  size_t extent_count = 0;
  for (const auto& [address, extent] :
       state.extents.get_range(start_address, metadata::kMaxUint64)) {
    if (metadata::is_mostly_unused(extent)) {
      range = find_range(state, address, max_data_version);
      return address + 1;
    }
    if (++extent_count == kStepExtentCount) return address + 1;
  }
  return std::nullopt;
}

void send_to_random_mount(LeaderTerm& term, proto::Notice::FileRange range) {
  std::vector<Generation> mounts;
  for (const auto& [generation, principal] : term.member_principals) {
    if (principal.role == Role::kMount &&
        term.sessions.has_active_session(generation)) {
      mounts.push_back(generation);
    }
  }
  if (mounts.empty()) return;
  COUNT_EVENT("metadata_server.compaction_requested");
  std::ranges::sort(mounts);
  proto::Notice notice;
  *notice.mutable_compact() = std::move(range);
  term.sessions.send_notice(mounts[term.runtime.get_random() % mounts.size()],
                            std::move(notice));
}

}  // namespace

Task<void> run_compaction_scan(std::shared_ptr<LeaderTerm> term) {
  term->runtime.spawn(run_hidden_slice_scan(term));
  while (term->is_active()) {
    const uint64_t max_data_version =
        term->state.get_state()->globals.applied_index;
    co_await term->runtime.sleep_for(kPassInterval);
    for (std::optional<uint64_t> address = 0; address && term->is_active();) {
      std::optional<proto::Notice::FileRange> range;
      address = scan_extents(*term->state.get_state(), *address,
                             max_data_version, range);
      if (range) send_to_random_mount(*term, *range);
      co_await term->runtime.sleep_for(range ? kNoticeInterval : kStepInterval);
    }
  }
}

}  // namespace arenafs::metadata_server
