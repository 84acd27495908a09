#include "block_server/ownership/copy_verifier.h"

#include <bit>

#include "base/counter.h"
#include "protocol/extent_format.h"
#include "protocol/limits.h"

namespace arenafs::block {
namespace {

// Returns whether inverting at most `max_count` bits of `table`, from
// `first_bit` on, yields the root checksum.
bool has_flipped_bits(const proto::Extent& extent, ChecksumTable& table,
                      int max_count, size_t first_bit = 0) {
  for (size_t bit = first_bit; bit < 64 * table.size(); ++bit) {
    const uint64_t mask = uint64_t{1} << bit % 64;
    table[bit / 64] ^= mask;
    const bool is_found =
        find_extent_format(extent, table) ||
        (max_count > 1 &&
         has_flipped_bits(extent, table, max_count - 1, bit + 1));
    table[bit / 64] ^= mask;
    if (is_found) return true;
  }
  return false;
}

// Under another nonce, an entry differs in about half of its bits. This holds
// by chance for one in 10^9 such entries.
bool has_correlated_entry(const ChecksumTable& stored,
                          const ChecksumTable& expected) {
  for (size_t index = 0; index < stored.size(); ++index) {
    const int distance = std::popcount(stored[index] ^ expected[index]);
    if (std::min(distance, 64 - distance) <= 8) return true;
  }
  return false;
}

bool has_equal_entry(const ChecksumTable& stored,
                     const ChecksumTable& expected) {
  for (size_t index = 0; index < stored.size(); ++index) {
    if (stored[index] == expected[index]) return true;
  }
  return false;
}

}  // namespace

Task<Result<void>> CopyVerifier::verify_extents() {
  finding_.reset();
  return verify_pages({});
}

Task<Result<void>> CopyVerifier::verify_before(
    proto::RegisterLun registration) {
  if (finding_) co_return *finding_;
  proto::MetadataRequest request;
  *request.mutable_list_recent_extents()->mutable_registration() =
      std::move(registration);
  co_return co_await verify_pages(std::move(request));
}

Task<Result<void>> CopyVerifier::read_table(proto::Extent extent) {
  if (extent.data_length() > kMaxExtentDataLength) {
    co_return make_error(ErrorCode::kInvalidArgument,
                         "data_length={} exceeds the limit",
                         extent.data_length());
  }
  const proto::Range range = get_table_range(extent);
  const Buffer contents = Buffer::allocate(range.length());
  CO_RETURN_IF_ERROR(co_await disk_.read_uncached(
      get_lun_offset(range.address()), contents.get_span()));
  const Result<ExtentTable> table =
      parse_checksum_table(extent, contents.get_span());
  if (!table.has_error()) co_return {};
  ChecksumTable entries = extract_table(extent, contents.get_span());
  // Either search computes at most 44,000 root checksums.
  const int max_flip_count = entries.size() == 1 ? 3 : 1;
  if (!has_flipped_bits(extent, entries, max_flip_count)) {
    CO_ASSIGN_OR_RETURN(const bool was_written,
                        co_await verify_data(extent, entries));
    if (!was_written) co_return table.get_error();
  }
  COUNT_EVENT("block.recent_table_damaged");
  co_return {};
}

Task<Result<bool>> CopyVerifier::verify_data(proto::Extent extent,
                                             ChecksumTable stored_table) {
  const Buffer contents =
      Buffer::allocate(round_up(extent.data_length(), kBlockSize));
  CO_RETURN_IF_ERROR(co_await disk_.read_uncached(
      get_lun_offset(extent.address()), contents.get_span()));
  const ByteSpan data = contents.get_span().first(extent.data_length());
  for (const ExtentFormat format : {ExtentFormat::kKeyed, ExtentFormat::kCrc}) {
    const ChecksumTable table =
        compute_table_entries(format, extent.nonce(), data);
    // An outdated copy can have the same data, from an earlier extent.
    if (find_extent_format(extent, table) == format)
      co_return has_correlated_entry(stored_table, table);
    // A keyed entry depends on the nonce, so only this extent's write can have
    // stored one that matches its block.
    if (format == ExtentFormat::kKeyed && has_equal_entry(stored_table, table))
      co_return true;
  }
  co_return false;
}

Task<Result<void>> CopyVerifier::verify_pages(proto::MetadataRequest request) {
  if (accepts_missing_extents_) co_return {};
  const uint32_t lun_id = reserved_area_.get_label().lun_id();
  proto::ListRecentExtents& listing = *request.mutable_list_recent_extents();
  listing.set_lun_id(lun_id);
  listing.set_after_index(reserved_area_.get_complete_index());
  do {
    CO_ASSIGN_OR_RETURN(const proto::MetadataResponse response,
                        co_await leader_.call(
                            request, runtime_.get_time() + 2 * kMaxServerWait));
    for (const proto::Extent& extent : response.recent_extents().extents()) {
      const Result<void> result = co_await read_table(extent);
      // The acceptance can arrive during the reads.
      if (accepts_missing_extents_) co_return {};
      if (result.has_error(ErrorCode::kUnavailable)) co_return result;
      if (!result.has_error()) continue;
      // A server keeps serving the readable part of its own LUN.
      if (result.has_error(ErrorCode::kIoError) &&
          !reserved_area_.get_ownership().has_other_owner()) {
        continue;
      }
      COUNT_EVENT("block.outdated_copy_refused");
      finding_ = make_error(
          ErrorCode::kFailedPrecondition,
          "the storage of LUN {} is an outdated copy or damaged, because it "
          "lacks "
          "data that was committed after its log_index={} ({}). Correct its "
          "path, or accept the loss with `arenafs lun move --accept-data-loss`",
          lun_id, listing.after_index(), result.get_error().message);
      co_return *finding_;
    }
    listing.set_start_offset(response.recent_extents().next_offset());
  } while (listing.start_offset() != 0);
  co_return {};
}

}  // namespace arenafs::block
