#include "metadata/findings.h"

#include <algorithm>
#include <vector>

#include "base/counter.h"
#include "metadata/operations/operations.h"
#include "protocol/extent_format.h"
#include "protocol/limits.h"

namespace arenafs::metadata {
namespace {

using Verification = proto::ScrubMutation::RecordVerification;

constexpr uint64_t kMaxDamagesPerExtent =
    kMaxExtentDataLength / kChecksumBlockSize;

Result<void> check_damage_range(const ExtentRow& extent, uint64_t offset,
                                uint64_t length) {
  if (length > 0 && offset + length <= extent.data_length) return {};
  return make_error(
      ErrorCode::kInvalidArgument,
      "extent_offset={} length={} is empty or exceeds data_length={}", offset,
      length, extent.data_length);
}

Result<void> check_damages(const ExtentRow& extent,
                           const Verification& request) {
  uint64_t previous_end = 0;
  for (const proto::Damage& damage : request.damages()) {
    RETURN_IF_ERROR(
        check_damage_range(extent, damage.extent_offset(), damage.length()));
    if (damage.extent_offset() < previous_end ||
        !proto::DamageKind_IsValid(damage.kind()) ||
        static_cast<uint64_t>(request.damages_size()) > kMaxDamagesPerExtent) {
      return make_error(ErrorCode::kInvalidArgument,
                        "the damage at extent_offset={} is out of order, has "
                        "an unknown kind or is one of more than {}",
                        damage.extent_offset(), kMaxDamagesPerExtent);
    }
    previous_end = damage.extent_offset() + damage.length();
  }
  return {};
}

Result<void> check_finding_count(uint64_t finding_count) {
  if (finding_count <= kMaxFindingCount) return {};
  return make_error(ErrorCode::kNoSpace, "at most {} findings can be open",
                    kMaxFindingCount);
}

// A full table still takes one finding per extent, so that every damaged file
// is listed. The number of extents bounds the excess.
proto::Damage merge_damages(const Verification& request) {
  proto::Damage merged = request.damages(0);
  const proto::Damage& last = *request.damages().rbegin();
  merged.set_length(last.extent_offset() + last.length() -
                    merged.extent_offset());
  return merged;
}

bool has_overlap(const FindingKey& key, const FindingRow& finding,
                 uint64_t offset, uint64_t length) {
  return key.extent_offset < offset + length &&
         offset < uint64_t{key.extent_offset} + finding.length;
}

// The finding keeps the time of the oldest one that it replaces.
FindingRow make_confirmed_finding(const Context& context, uint64_t address,
                                  const proto::Damage& damage) {
  FindingRow row{.length = damage.length(),
                 .time = context.time,
                 .kind = static_cast<uint32_t>(damage.kind()),
                 .report_index = context.log_index,
                 .is_confirmed = true};
  for (const auto& [key, old] : get_extent_findings(context.state, address)) {
    if (has_overlap(key, old, damage.extent_offset(), damage.length()) &&
        old.report_index < row.report_index) {
      row.time = old.time;
      row.report_index = old.report_index;
    }
  }
  return row;
}

}  // namespace

MutationOutcome apply_report_damage(Context& context,
                                    const proto::ReportDamage& request) {
  State& state = context.state;
  const ExtentRow* extent = find_referenced_extent(state, request.extent());
  if (extent == nullptr) return proto::MutationResult();
  RETURN_IF_ERROR(
      check_damage_range(*extent, request.extent_offset(), request.length()));
  const FindingKey new_key{request.extent().address(), request.extent_offset()};
  for (const auto& [key, finding] :
       get_extent_findings(state, new_key.extent_address)) {
    if (finding.is_confirmed &&
        has_overlap(key, finding, request.extent_offset(), request.length())) {
      return proto::MutationResult();
    }
  }

  if (state.findings.find_row(new_key) != nullptr) {
    FindingRow& finding = state.findings.edit_row(new_key);
    finding.length = std::max(finding.length, request.length());
    return proto::MutationResult();
  }
  if (context.rules_version == 0 ||
      !get_extent_findings(state, new_key.extent_address).empty()) {
    RETURN_IF_ERROR(check_finding_count(state.findings.get_rows().size() + 1));
  }
  const proto::DamageKind kind =
      request.is_read_error() ? proto::READ_ERROR : proto::CHECKSUM_MISMATCH;
  state.findings.put_row(new_key, {.length = request.length(),
                                   .time = context.time,
                                   .kind = static_cast<uint32_t>(kind),
                                   .report_index = context.log_index});
  return proto::MutationResult();
}

MutationOutcome apply_record_verification(Context& context,
                                          const Verification& request) {
  State& state = context.state;
  const uint64_t address = request.extent().address();
  const ExtentRow* extent = find_referenced_extent(state, request.extent());
  if (extent == nullptr) {
    COUNT_EVENT("metadata.stale_verification_refused");
    return make_error(ErrorCode::kNotFound,
                      "the extent at address={:#x} has been freed", address);
  }
  RETURN_IF_ERROR(check_damages(*extent, request));
  uint64_t finding_count =
      state.findings.get_rows().size() + request.damages_size();
  for (const auto& [key, finding] : get_extent_findings(state, address)) {
    if (finding.report_index > request.log_index()) {
      return proto::MutationResult();
    }
    --finding_count;
  }
  std::vector<proto::Damage> damages(request.damages().begin(),
                                     request.damages().end());
  if (context.rules_version == 0) {
    RETURN_IF_ERROR(check_finding_count(finding_count));
  } else if (finding_count > kMaxFindingCount && !damages.empty()) {
    damages = {merge_damages(request)};
  }

  std::vector<std::pair<FindingKey, FindingRow>> rows;
  rows.reserve(damages.size());
  for (const proto::Damage& damage : damages) {
    rows.emplace_back(FindingKey{address, damage.extent_offset()},
                      make_confirmed_finding(context, address, damage));
  }
  state.findings.erase_range({address, 0}, {address, UINT32_MAX});
  for (const auto& [key, row] : rows) state.findings.put_row(key, row);
  return proto::MutationResult();
}

}  // namespace arenafs::metadata
