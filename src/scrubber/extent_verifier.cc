#include "scrubber/extent_verifier.h"

#include <algorithm>
#include <map>

#include "base/counter.h"
#include "protocol/extent_format.h"

namespace arenafs::scrubber {
namespace {

constexpr int kMaxRereadCount = 2;
constexpr Duration kRereadDelay = 20ms;

// By the index of the checksum block.
using DamagedBlocks = std::map<uint32_t, proto::DamageKind>;

// Without its table, no block of the extent can be verified.
DamagedBlocks mark_all_blocks(const proto::LunScrubResponse& response,
                              proto::DamageKind kind) {
  DamagedBlocks blocks;
  for (int index = 0; index < response.checksums_size(); ++index) {
    blocks[index] = kind;
  }
  return blocks;
}

DamagedBlocks find_damaged_blocks(const proto::Extent& extent,
                                  const proto::LunScrubResponse& response) {
  if (response.table_range_contents().empty()) {
    return mark_all_blocks(response, proto::READ_ERROR);
  }
  const ChecksumTable actual(response.checksums().begin(),
                             response.checksums().end());
  const Result<ExtentTable> expected =
      parse_checksum_table(extent, to_bytes(response.table_range_contents()));
  if (expected.has_error()) {
    const bool is_data_intact = find_extent_format(extent, actual).has_value();
    return mark_all_blocks(response, is_data_intact
                                         ? proto::DAMAGED_CHECKSUM_TABLE
                                         : proto::CHECKSUM_MISMATCH);
  }
  DamagedBlocks blocks;
  for (uint32_t index = 0; index < actual.size(); ++index) {
    if (actual[index] != expected.get_value().checksums[index]) {
      blocks[index] = proto::CHECKSUM_MISMATCH;
    }
  }
  for (const uint32_t index : response.unreadable_block_indexes()) {
    if (index < actual.size()) blocks[index] = proto::READ_ERROR;
  }
  return blocks;
}

Task<Result<proto::LunScrubResponse>> read_extent(ClusterAccess& access,
                                                  const proto::Extent& extent,
                                                  bool stops_at_slow_error) {
  proto::LunScrubRequest request;
  request.set_stops_at_slow_error(stops_at_slow_error);
  request.set_lun_id(to_integer(get_lun_id(extent.address())));
  *request.mutable_checksum_extent() = extent;
  CO_ASSIGN_OR_RETURN(proto::LunScrubResponse response,
                      co_await access.call_lun(request));
  const uint64_t table_range_size = response.table_range_contents().size();
  const uint64_t table_size = get_table_size(extent.data_length());
  const uint64_t received_size = response.checksums_size() * sizeof(uint64_t);
  if ((response.is_incomplete() ? received_size > table_size
                                : received_size != table_size) ||
      (table_range_size != 0 &&
       table_range_size != get_table_range(extent).length())) {
    co_return make_error(ErrorCode::kInvalidArgument,
                         "malformed checksums for the extent at address={:#x}",
                         extent.address());
  }
  co_return std::move(response);
}

std::vector<proto::Damage> merge_blocks(const DamagedBlocks& blocks,
                                        uint64_t data_length) {
  std::vector<proto::Damage> damages;
  uint64_t end = 0;
  for (const auto& [index, kind] : blocks) {
    const uint64_t start = index * kChecksumBlockSize;
    if (damages.empty() || start != end || damages.back().kind() != kind) {
      damages.emplace_back().set_extent_offset(start);
      damages.back().set_kind(kind);
    }
    end = std::min(start + kChecksumBlockSize, data_length);
    damages.back().set_length(end - damages.back().extent_offset());
  }
  return damages;
}

}  // namespace

Task<Result<ExtentVerdict>> verify_extent(ClusterAccess& access,
                                          proto::Extent extent,
                                          bool stops_at_slow_error) {
  CO_ASSIGN_OR_RETURN(
      proto::LunScrubResponse response,
      co_await read_extent(access, extent, stops_at_slow_error));
  DamagedBlocks blocks = find_damaged_blocks(extent, response);
  if (response.is_incomplete()) {
    // The block server has read these twice, and the others only once.
    std::erase_if(blocks, [](const auto& block) {
      return block.second != proto::READ_ERROR;
    });
    co_return ExtentVerdict{merge_blocks(blocks, extent.data_length()), true};
  }
  for (int count = 0; count < kMaxRereadCount && !blocks.empty(); ++count) {
    COUNT_EVENT("scrubber.extent_reread");
    co_await access.runtime.sleep_for(kRereadDelay);
    CO_ASSIGN_OR_RETURN(
        response,
        co_await read_extent(access, extent, /*stops_at_slow_error=*/false));
    DamagedBlocks reread_blocks = find_damaged_blocks(extent, response);
    std::erase_if(reread_blocks, [&](const auto& block) {
      return !blocks.contains(block.first);
    });
    blocks = std::move(reread_blocks);
  }
  co_return ExtentVerdict{merge_blocks(blocks, extent.data_length())};
}

}  // namespace arenafs::scrubber
