#include "scrubber/metadata_check.h"

#include <absl/strings/str_join.h>

#include <set>

#include "base/counter.h"
#include "metadata/directories.h"
#include "metadata/extent_users.h"
#include "metadata/findings.h"
#include "metadata/tables/snapshot.h"
#include "scrubber/checkpoint.h"
#include "scrubber/extent_verifier.h"

namespace arenafs::scrubber {
namespace {

// Tells run_unlocked() that the function can take many seconds.
constexpr uint64_t kLongComputationSize = kGiB;
constexpr size_t kMaxHoleCountPerLun = 64;

void compare_digests(const Checkpoint& checkpoint, CheckReport& report) {
  std::set<uint64_t> digests;
  std::vector<std::string> descriptions;
  for (const auto& [name, digest, address] : checkpoint.replicas) {
    if (digest.has_error()) {
      report.skipped_replicas.push_back(
          fmt::format("{}: {}", name, digest.get_error().message));
      continue;
    }
    ++report.compared_replica_count;
    digests.insert(digest.get_value());
    descriptions.push_back(fmt::format("{}={:016x}", name, digest.get_value()));
  }
  if (digests.size() == 1) return;
  COUNT_EVENT("scrubber.digests_differ");
  report.are_digests_equal = false;
  report.violations.push_back(
      fmt::format("the digests of the replicas differ at log_index={}: {}",
                  checkpoint.log_index, absl::StrJoin(descriptions, " ")));
}

Task<void> check_replica_files(ClusterAccess& access,
                               const Checkpoint& checkpoint,
                               CheckReport& report) {
  for (const Checkpoint::Replica& replica : checkpoint.replicas) {
    if (replica.digest.has_error()) continue;
    const Result<std::string> damage = co_await wait_for_file_verification(
        access, replica, checkpoint.log_index);
    if (damage.has_error()) {
      report.skipped_replicas.push_back(
          fmt::format("{}: {}", replica.name, damage.get_error().message));
    } else if (!damage.get_value().empty()) {
      report.violations.push_back(
          fmt::format("replica {}: {}", replica.name, damage.get_value()));
    }
  }
}

// Adds the LUN's written ranges to `ranges`. Returns false if the LUN cannot
// report them.
Task<Result<bool>> fetch_written_ranges(ClusterAccess& access, uint64_t address,
                                        RangeSet& ranges) {
  proto::LunScrubRequest request;
  request.set_lun_id(to_integer(get_lun_id(address)));
  while (address > request.list_written_from_address()) {
    request.set_list_written_from_address(address);
    const Result<proto::LunScrubResponse> page =
        co_await access.call_lun(request);
    if (page.has_error(ErrorCode::kNotSupported)) co_return false;
    if (page.has_error()) {
      co_return make_error(page.get_error().code,
                           "cannot list the written ranges of LUN {}: {}",
                           request.lun_id(), page.get_error().message);
    }
    for (const proto::Range& range : page.get_value().written_ranges()) {
      ranges.insert(range.address(), range.length());
    }
    address = page.get_value().next_address();
  }
  co_return true;
}

// The extent may also have been freed and discarded since the checkpoint.
Task<Result<void>> verify_hole(ClusterAccess& access,
                               const metadata::State& state,
                               proto::Extent extent, CheckReport& report) {
  CO_ASSIGN_OR_RETURN(
      const ExtentVerdict verdict,
      co_await verify_extent(access, extent, /*stops_at_slow_error=*/true));
  if (verdict.damages.empty()) co_return {};
  proto::ScrubRequest request;
  *request.mutable_find_extent() = extent;
  CO_ASSIGN_OR_RETURN(const proto::ScrubResponse response,
                      co_await access.call_leader(request));
  if (response.batch().entries().empty()) co_return {};
  metadata::visit_extent_slices(
      state, extent.address(), {},
      [&](const metadata::SavedKey& slice, const metadata::SliceRow&) {
        report.violations.push_back(fmt::format(
            "LUN {} has lost data of the extent at address={:#x}, which {} "
            "references from offset={}",
            get_lun_id(extent.address()), extent.address(),
            metadata::describe_slice_path(state, slice), slice.position));
        return false;
      });
  co_return {};
}

Task<Result<void>> compare_luns(ClusterAccess& access,
                                const metadata::State& state,
                                const CheckOptions& options,
                                CheckReport& report) {
  RangeSet written_ranges;
  for (const auto& [lun_id, lun] : state.luns.get_rows()) {
    if (options.should_skip_lun && options.should_skip_lun(lun_id)) continue;
    const Result<bool> is_supported = co_await fetch_written_ranges(
        access, make_address(lun_id, lun.first_arena_offset), written_ranges);
    if (!options.should_verify_holes) continue;
    if (is_supported.has_error()) co_return is_supported.get_error();
    if (!is_supported.get_value()) continue;
    const std::vector<proto::Extent> extents = find_unwritten_extents(
        state, lun_id, written_ranges, kMaxHoleCountPerLun);
    for (const proto::Extent& extent : extents) {
      CO_RETURN_IF_ERROR(co_await verify_hole(access, state, extent, report));
    }
  }
  const auto compare = [&] {
    report.orphans = find_orphans(state, written_ranges);
  };
  co_await access.runtime.run_unlocked(kLongComputationSize, compare);
  co_return {};
}

Task<Result<void>> load_chunk(metadata::SnapshotLoader* loader,
                              std::string chunk) {
  co_return loader->add_chunk(chunk);
}

void inspect_state(const metadata::StateMachine& state_machine,
                   CheckReport& report) {
  const metadata::State& state = *state_machine.get_state();
  report.inode_count = state.inodes.get_rows().size();
  report.extent_count = state.extents.get_rows().size();
  report.data_finding_count = metadata::count_findings(state) -
                              state.scrub_violations.get_rows().size();
  for (std::string& message : state_machine.check_invariants()) {
    report.violations.push_back(std::move(message));
  }
}

}  // namespace

Task<Result<CheckReport>> check_metadata(ClusterAccess& access,
                                         CheckOptions options) {
  CO_ASSIGN_OR_RETURN(const uint64_t log_index,
                      co_await open_checkpoint(access, /*is_backup=*/false));
  metadata::SnapshotLoader loader;
  const ChunkConsumer consume_chunk = std::bind_front(load_chunk, &loader);
  CO_ASSIGN_OR_RETURN(
      const Checkpoint checkpoint,
      co_await read_checkpoint(access, log_index, consume_chunk));
  CheckReport report{.log_index = checkpoint.log_index};
  compare_digests(checkpoint, report);

  // The long steps run unlocked, so that a scrubber keeps renewing its lease.
  Result<metadata::StateMachine> loaded = metadata::StateMachine();
  const auto inspect = [&] {
    loaded = loader.finish_loading();
    if (!loaded.has_error()) inspect_state(loaded.get_value(), report);
  };
  co_await access.runtime.run_unlocked(kLongComputationSize, inspect);
  if (loaded.has_error()) co_return loaded.get_error();

  const metadata::State& state = *loaded.get_value().get_state();
  const Result<void> result =
      co_await compare_luns(access, state, options, report);
  const auto free_state = [&] { loaded = metadata::StateMachine(); };
  co_await access.runtime.run_unlocked(kLongComputationSize, free_state);
  if (result.has_error()) co_return result.get_error();
  co_await check_replica_files(access, checkpoint, report);
  co_return std::move(report);
}

}  // namespace arenafs::scrubber
