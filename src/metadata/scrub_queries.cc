#include "metadata/scrub_queries.h"

#include <algorithm>
#include <cmath>
#include <optional>

#include "metadata/extent_map.h"
#include "metadata/findings.h"
#include "metadata/inodes.h"
#include "protocol/extent_format.h"
#include "protocol/limits.h"

namespace arenafs::metadata {
namespace {

// Bounds the work of one listing, which skips the extents newer than the pass.
constexpr uint64_t kMaxScannedExtentCount = 16384;
// On a busy array a pass ends within a week, although new extents take half of
// the rate. See journal/scrubber.md.
constexpr std::chrono::seconds kBusyPassDuration = std::chrono::days(3);
constexpr uint64_t kMinBusyRate = 32 * kMiB;
constexpr uint64_t kMinStallSeconds = 5;

double get_seconds_since(const Time& time, int64_t wall_time_ns) {
  return static_cast<double>(wall_time_ns - time.nanoseconds) / 1e9 -
         static_cast<double>(time.seconds);
}

std::optional<double> estimate_remaining_seconds(const State& state,
                                                 int64_t wall_time_ns) {
  const ScrubRow& scrub = state.globals.scrub;
  if (scrub.is_paused || scrub.pass_id == scrub.completed_pass_id) {
    return std::nullopt;
  }
  if (list_pending_luns(state).empty()) return 0;
  const double seconds = get_seconds_since(scrub.rate_start_time, wall_time_ns);
  const uint64_t byte_count = scrub.verified_bytes - scrub.rate_start_bytes;
  const double rate = byte_count > 0 && seconds > 0
                          ? static_cast<double>(byte_count) / seconds
                          : static_cast<double>(scrub.bytes_per_second);
  if (rate == 0) return std::nullopt;
  const uint64_t remaining_bytes =
      scrub.total_bytes - std::min(scrub.total_bytes, scrub.verified_bytes);
  return static_cast<double>(remaining_bytes) / rate;
}

}  // namespace

proto::ScrubStatus get_scrub_status(const State& state, int64_t wall_time_ns) {
  const ScrubRow& scrub = state.globals.scrub;
  proto::ScrubStatus status;
  status.set_is_paused(scrub.is_paused);
  status.set_bytes_per_second(scrub.bytes_per_second);
  status.set_interval_seconds(scrub.interval_seconds);
  status.set_pass_id(scrub.pass_id);
  status.set_completed_pass_id(scrub.completed_pass_id);
  status.set_completed_pass_count(scrub.completed_pass_count);
  if (scrub.pass_id != 0) {
    store_time(scrub.start_time, *status.mutable_start_time());
  }
  if (scrub.completed_pass_id != 0) {
    store_time(scrub.end_time, *status.mutable_end_time());
  }
  status.set_total_bytes(scrub.total_bytes);
  status.set_verified_bytes(scrub.verified_bytes);
  for (const LunId lun_id : list_pending_luns(state)) {
    status.add_pending_lun_ids(to_integer(lun_id));
  }
  status.set_is_check_pending(scrub.is_check_pending);
  status.set_reclaimed_bytes(scrub.reclaimed_bytes);
  status.set_finding_count(estimate_finding_count(state));
  status.set_is_finding_table_full(state.findings.get_rows().size() +
                                       kMaxExtentDataLength /
                                           kChecksumBlockSize >
                                   kMaxFindingCount);
  if (const auto seconds = estimate_remaining_seconds(state, wall_time_ns)) {
    status.set_remaining_seconds(*seconds);
  }
  return status;
}

bool is_pass_due(const State& state, int64_t wall_time_ns) {
  const ScrubRow& scrub = state.globals.scrub;
  if (scrub.pass_id == 0) return true;
  // The absolute value bounds the delay after the clock has been set back.
  return scrub.pass_id == scrub.completed_pass_id &&
         std::abs(get_seconds_since(scrub.end_time, wall_time_ns)) >=
             static_cast<double>(scrub.interval_seconds);
}

bool is_round_due(const State& state, int64_t wall_time_ns) {
  const ScrubRow& scrub = state.globals.scrub;
  const bool has_finished_part =
      !scrub.is_check_pending ||
      state.scrub_cursors.get_rows().size() < state.luns.get_rows().size();
  return scrub.pass_id != scrub.completed_pass_id && has_finished_part &&
         std::abs(get_seconds_since(scrub.progress_time, wall_time_ns)) >=
             static_cast<double>(
                 std::max(scrub.interval_seconds, kMinStallSeconds));
}

std::vector<LunId> list_pending_luns(const State& state) {
  std::vector<LunId> lun_ids;
  for (const auto& [lun_id, cursor] : state.scrub_cursors.get_rows()) {
    if (!cursor.is_repetition) lun_ids.push_back(lun_id);
  }
  return lun_ids;
}

uint64_t get_busy_rate(const State& state) {
  const uint64_t cap = state.globals.scrub.bytes_per_second;
  const uint64_t rate = std::max<uint64_t>(
      kMinBusyRate, state.globals.used_bytes / kBusyPassDuration.count());
  return cap == 0 ? rate : std::min(cap, rate);
}

proto::ExtentBatch list_pass_extents(
    const State& state, const proto::ScrubRequest::ListPassExtents& request) {
  const LunId lun_id{request.lun_id()};
  const uint64_t pass_id = state.globals.scrub.pass_id;
  const ScrubCursorRow* cursor = state.scrub_cursors.find_row(lun_id);
  proto::ExtentBatch batch;
  if (cursor == nullptr || request.pass_id() != pass_id) return batch;

  // The range ends at the end of the LUN, or at the origin after wrapping.
  const uint64_t start_offset =
      get_lun_offset(cursor->origin_offset + cursor->position);
  uint64_t length = kLunOffsetLimit - std::max(start_offset, cursor->position);
  const uint64_t start = make_address(lun_id, start_offset);
  const uint64_t end_index =
      cursor->is_repetition ? get_round_id(state.globals.scrub) : pass_id;
  uint64_t byte_count = 0;
  uint64_t scanned_count = 0;
  for (const auto& [address, extent] :
       state.extents.get_range(start, start + (length - 1))) {
    if (byte_count >= std::max<uint64_t>(request.max_bytes(), 1) ||
        batch.entries_size() == kMaxBatchExtentCount ||
        ++scanned_count > kMaxScannedExtentCount) {
      length = address - start;
      break;
    }
    if (extent.commit_index < end_index) {
      byte_count += append_extent(state, address, batch);
    }
  }
  batch.set_log_index(state.globals.applied_index);
  batch.set_position(cursor->position);
  batch.set_next_position(cursor->position + length);
  return batch;
}

uint64_t append_extent(const State& state, uint64_t address,
                       proto::ExtentBatch& batch) {
  const ExtentRow& extent = state.extents.get_row(address);
  batch.set_log_index(state.globals.applied_index);
  proto::ExtentBatch::Entry& entry = *batch.add_entries();
  store_extent(address, extent, *entry.mutable_extent());
  entry.set_has_findings(!get_extent_findings(state, address).empty());
  return get_footprint(extent.data_length);
}

}  // namespace arenafs::metadata
