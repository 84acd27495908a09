// The requests of scrubbers and of fsck.
#include <algorithm>

#include "base/counter.h"
#include "block_server/data/lun.h"
#include "protocol/extent_format.h"

namespace arenafs::block {
namespace {

using Response = Result<proto::LunScrubResponse>;

// Bounds the time for which one read occupies a permit of the disk.
constexpr uint64_t kReadSize = kMiB;
// The total duration of failed reads after which a scan can stop.
constexpr Duration kMaxFailureDuration = 2s;
constexpr size_t kWrittenRangesPerPage = 1024;

// Reads and checksums data through one buffer.
class DataScanner {
 public:
  DataScanner(Runtime& runtime, Disk& disk, const proto::Extent& extent,
              bool stops_at_slow_error, proto::LunScrubResponse& response)
      : runtime_(runtime),
        disk_(disk),
        extent_(extent),
        stops_at_slow_error_(stops_at_slow_error),
        response_(response),
        buffer_(Buffer::allocate(round_up(
            std::min<uint64_t>(extent.data_length(), kReadSize), kBlockSize))) {
  }

  // Replaces the checksums of the response with those of `format`.
  Task<Result<void>> scan_extent(ExtentFormat format) {
    format_ = format;
    response_.clear_checksums();
    response_.clear_unreadable_block_indexes();
    const uint64_t length = extent_.data_length();
    for (uint64_t start = 0; start < length && !response_.is_incomplete();
         start += kReadSize) {
      CO_RETURN_IF_ERROR(
          co_await scan_range(get_lun_offset(extent_.address()) + start,
                              std::min(kReadSize, length - start)));
    }
    co_return {};
  }

 private:
  // Appends the checksums of at most kReadSize bytes to the response. After a
  // read error, it reads each checksum block separately.
  Task<Result<void>> scan_range(uint64_t offset, uint64_t length) {
    Result<void> result = co_await append_checksums(offset, length);
    if (!result.has_error(ErrorCode::kIoError)) co_return result;
    COUNT_EVENT("block.scrub_read_failed");
    for (uint64_t start = 0; start < length; start += kChecksumBlockSize) {
      result = co_await append_checksums(
          offset + start, std::min(kChecksumBlockSize, length - start));
      if (result.has_error(ErrorCode::kIoError)) {
        response_.add_unreadable_block_indexes(response_.checksums_size());
        response_.add_checksums(0);
        if (stops_at_slow_error_ && failure_duration_ >= kMaxFailureDuration) {
          response_.set_is_incomplete(true);
          break;
        }
      } else if (result.has_error()) {
        co_return result;
      }
    }
    co_return {};
  }

  Task<Result<void>> append_checksums(uint64_t offset, uint64_t length) {
    const MutableByteSpan blocks =
        buffer_.get_span().first(round_up(length, kBlockSize));
    const TimePoint start_time = runtime_.get_time();
    const Result<void> result = co_await disk_.read_uncached(offset, blocks);
    if (result.has_error()) {
      failure_duration_ += runtime_.get_time() - start_time;
      co_return result;
    }
    ChecksumTable checksums;
    const auto compute = [&] {
      checksums =
          compute_table_entries(format_, extent_.nonce(), blocks.first(length));
    };
    co_await runtime_.run_unlocked(length, compute);
    response_.mutable_checksums()->Add(checksums.begin(), checksums.end());
    co_return {};
  }

  Runtime& runtime_;
  Disk& disk_;
  const proto::Extent& extent_;
  const bool stops_at_slow_error_;
  Duration failure_duration_{};
  ExtentFormat format_ = ExtentFormat::kKeyed;
  proto::LunScrubResponse& response_;
  Buffer buffer_;
};

}  // namespace

Task<Response> Lun::serve_scrub_request(const Principal& principal,
                                        const proto::LunScrubRequest& request) {
  const Claim claim{principal.name, Generation{request.generation()}};
  const bool is_member = principal.role == Role::kScrubber;
  if (request.has_discard()) {
    if (!is_member) {
      co_return make_error(ErrorCode::kAccessDenied,
                           "only a scrubber may discard blocks");
    }
    Response response = co_await discard_blocks(claim, request.discard());
    if (response.has_error()) COUNT_EVENT("block.discard_rejected");
    co_return std::move(response);
  }
  if (is_member) {
    CO_RETURN_IF_ERROR(co_await follower_.check_claim(claim));
  } else if (!is_open()) {
    co_return make_error(ErrorCode::kUnavailable, "LUN {} is closed",
                         config_.id);
  }
  if (request.has_checksum_extent()) {
    co_return co_await checksum_extent(request.checksum_extent(),
                                       request.stops_at_slow_error());
  }
  co_return co_await list_written_ranges(request.list_written_from_address());
}

Task<Response> Lun::checksum_extent(const proto::Extent& extent,
                                    bool stops_at_slow_error) {
  const uint64_t length = extent.data_length();
  if (length > kMaxExtentDataLength) {
    co_return make_error(ErrorCode::kInvalidArgument,
                         "data_length={} exceeds the limit of {} bytes", length,
                         kMaxExtentDataLength);
  }
  CO_RETURN_IF_ERROR(check_range(extent.address(), get_footprint(length)));
  proto::LunScrubResponse response;
  const proto::Range table_range = get_table_range(extent);
  const Buffer contents = Buffer::allocate(table_range.length());
  const uint64_t table_offset = get_lun_offset(table_range.address());
  Result<void> result =
      co_await disk_.read_uncached(table_offset, contents.get_span());
  // The path can have returned between the read and its classification.
  if (result.has_error(ErrorCode::kIoError))
    result = co_await disk_.read_uncached(table_offset, contents.get_span());
  if (!result.has_error()) {
    response.set_table_range_contents(contents.data(), contents.size());
  } else if (!result.has_error(ErrorCode::kIoError)) {
    co_return result.get_error();
  }
  const Result<ExtentTable> table =
      result.has_error() ? result.get_error()
                         : parse_checksum_table(extent, contents.get_span());
  DataScanner scanner(context_.runtime, disk_, extent, stops_at_slow_error,
                      response);
  CO_RETURN_IF_ERROR(co_await scanner.scan_extent(
      table.has_error() ? ExtentFormat::kKeyed : table.get_value().format));
  // Beside a damaged table, only intact data shows the format.
  if (table.has_error(ErrorCode::kChecksumMismatch) &&
      response.unreadable_block_indexes().empty() &&
      !find_extent_format(extent,
                          {response.checksums().data(),
                           static_cast<size_t>(response.checksums_size())})) {
    CO_RETURN_IF_ERROR(co_await scanner.scan_extent(ExtentFormat::kCrc));
  }
  response.set_is_lun_busy(load_meter_.is_busy());
  co_return std::move(response);
}

Task<Response> Lun::list_written_ranges(uint64_t address) {
  CO_RETURN_IF_ERROR(check_range(address, kBlockSize));
  CO_ASSIGN_OR_RETURN(const RangeSet ranges,
                      co_await disk_.list_written_ranges(
                          get_lun_offset(address), kWrittenRangesPerPage));
  const proto::LunLabel& label = reserved_area_.get_label();
  const uint64_t arena_end =
      label.first_arena_offset() + label.arena_count() * label.arena_size();
  proto::LunScrubResponse response;
  uint64_t end = 0;
  for (const auto& [written_start, written_end] : ranges.get_ranges()) {
    const uint64_t start = round_down(written_start, kBlockSize);
    if (start >= arena_end) break;
    end = std::min(round_up(written_end, kBlockSize), arena_end);
    proto::Range& range = *response.add_written_ranges();
    range.set_address(make_address(config_.id, start));
    range.set_length(end - start);
  }
  if (response.written_ranges_size() == kWrittenRangesPerPage &&
      end < arena_end) {
    response.set_next_address(make_address(config_.id, end));
  }
  co_return std::move(response);
}

Task<Response> Lun::discard_blocks(
    Claim claim, const proto::LunScrubRequest::DiscardBlocks& request) {
  const proto::Range& range = request.range();
  claim.write = WriteTarget{GrantEpoch{request.grant_epoch()}, range.address(),
                            range.length()};
  CO_RETURN_IF_ERROR(check_range(range.address(), range.length()));
  CO_RETURN_IF_ERROR(co_await follower_.check_claim(claim));
  CO_ASSIGN_OR_RETURN(const auto permit, co_await disk_.acquire_permit(
                                             TrafficClass::kScrub, /*size=*/0));
  CO_ASSIGN_OR_RETURN(const auto admission, follower_.admit_request(claim));
  COUNT_EVENT("block.discard");
  CO_RETURN_IF_ERROR(
      co_await disk_.discard(get_lun_offset(range.address()), range.length()));
  co_return proto::LunScrubResponse();
}

}  // namespace arenafs::block
