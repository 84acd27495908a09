#include "tests/simulation/scrub_checks.h"

#include "metadata/extent_map.h"
#include "metadata/findings.h"
#include "protocol/extent_format.h"

namespace arenafs {
namespace {

bool is_extent_intact(Cluster& cluster, const proto::Extent& extent) {
  const Buffer contents = Buffer::allocate(get_footprint(extent.data_length()));
  cluster.find_lun_file(get_lun_id(extent.address()))
      ->read(get_lun_offset(extent.address()), contents.get_span());
  const Result<ExtentTable> table = parse_checksum_table(
      extent, contents.get_span().last(get_table_range(extent).length()));
  return !table.has_error() &&
         table.get_value().checksums ==
             compute_table_entries(
                 table.get_value().format, extent.nonce(),
                 contents.get_span().first(extent.data_length()));
}

}  // namespace

const metadata::State& get_reference_tables(Cluster& cluster) {
  return *cluster.get_checkers().log.get_reference_state().get_state();
}

void run_passes_continuously(Cluster& cluster, uint64_t bytes_per_second) {
  proto::ControlScrub control;
  control.set_interval_seconds(0);
  control.set_bytes_per_second(bytes_per_second);
  const metadata::ScrubRow& scrub = get_reference_tables(cluster).globals.scrub;
  CHECK(cluster.poll_until([&] {
    if (scrub.interval_seconds == 0 &&
        scrub.bytes_per_second == bytes_per_second) {
      return true;
    }
    cluster.control_scrub(control);
    return false;
  }));
}

bool wait_for_passes(Cluster& cluster, uint64_t pass_count) {
  const metadata::ScrubRow& scrub = get_reference_tables(cluster).globals.scrub;
  // One pass may be in progress.
  const uint64_t expected_count = scrub.completed_pass_count + pass_count + 1;
  return cluster.wait_until(
      [&] { return scrub.completed_pass_count >= expected_count; },
      Cluster::kProgressTimeout);
}

Result<void> check_final_findings(Cluster& cluster) {
  if (cluster.get_nodes(Role::kScrubber).empty()) return {};
  if (!wait_for_passes(cluster, /*pass_count=*/1)) {
    return make_error(ErrorCode::kTimeout, "no scrub pass completes");
  }
  const metadata::State& state = get_reference_tables(cluster);
  for (const auto& [address, row] : state.extents.get_rows()) {
    proto::Extent extent;
    metadata::store_extent(address, row, extent);
    const bool is_intact = is_extent_intact(cluster, extent);
    if (is_intact != metadata::get_extent_findings(state, address).empty()) {
      cluster.get_checkers().violations.report(
          "P4: the findings of the extent at address={:#x} contradict "
          "is_intact={}",
          address, is_intact);
    }
  }
  return {};
}

}  // namespace arenafs
