#include "client/read/file_reader.h"

#include <absl/cleanup/cleanup.h>
#include <spdlog/spdlog.h>

#include <algorithm>

#include "base/counter.h"

namespace arenafs {
namespace {

constexpr Duration kMinReadaheadInterval = 5ms;
constexpr int kMaxUnstableAttemptCount = 16;
// After these, a seek continues in the newer version of a changing file. Each
// offset that it skips then had the other kind at some time during the call.
constexpr int kMaxSeekRestartCount = 2;

// The network can corrupt a reply too, so a checksum mismatch must repeat more
// often than a disk error before it counts as damage.
int get_max_attempt_count(const Error& error) {
  return error.code == ErrorCode::kChecksumMismatch ? 4 : 2;
}

// Returns where to start the page for a read at `offset`, which `mapping` does
// not cover. The first page is shared, so it is preferred if the density of
// `mapping` suggests that it reaches that far.
uint64_t choose_page_offset(const proto::QueryResult& mapping,
                            uint64_t offset) {
  constexpr uint64_t kFirstPageSliceCount = 512;
  const proto::ExtentMap& map = mapping.extent_map();
  const bool is_near =
      map.start_offset() == 0 && map.slices_size() > 0 &&
      static_cast<uint64_t>(map.slices_size()) < kFirstPageSliceCount &&
      offset / kFirstPageSliceCount < map.end_offset() / map.slices_size();
  return is_near ? 0 : offset;
}

// Appends the part of `source`, which starts at `position`, in [start, end).
void append_range(const BufferList& source, uint64_t position, uint64_t start,
                  uint64_t end, BufferList& buffers) {
  for (const Buffer& buffer : source) {
    const uint64_t first = std::max(start, position);
    const uint64_t last = std::min(end, position + buffer.size());
    if (first < last) {
      buffers.push_back(buffer.get_slice(first - position, last - first));
    }
    position += buffer.size();
  }
}

}  // namespace

Task<Result<BufferList>> FileReader::read(
    Operation operation, uint64_t offset, uint64_t length,
    const std::function<bool()>& is_interrupted) {
  const uint64_t requested_end = offset + length;
  BufferList buffers;
  // The extent of the previous attempt's failure.
  std::optional<uint64_t> suspect_nonce;
  std::string last_message;
  int attempt_count = 0;
  while (offset < requested_end) {
    CO_ASSIGN_OR_RETURN(const SharedQueryResult mapping,
                        co_await get_mapping(operation, offset, requested_end,
                                             suspect_nonce.has_value()));
    max_write_version_ =
        std::max(max_write_version_, mapping->attributes().write_version());
    const uint64_t size = mapping->attributes().size();
    if (offset >= size) break;
    const uint64_t end =
        std::min({requested_end, size, mapping->extent_map().end_offset()});
    CO_ASSIGN_OR_RETURN(const auto failed_piece,
                        co_await read_pieces(operation, mapping, offset, end,
                                             buffers, is_interrupted));
    if (!failed_piece) {
      if (end == size) break;
      offset = end;
      suspect_nonce.reset();
      continue;
    }

    // The failure may be in readahead, or the extent may have been freed. It is
    // damage if it repeats on an extent that the file referenced both before
    // and after the first attempt.
    COUNT_EVENT("client.read_repeated");
    CO_RETURN_IF_ERROR(context_.membership.check_operation(operation));
    window_.clear();
    const proto::Slice& slice = failed_piece->slice;
    const Error& error = failed_piece->result->get_error();
    if (suspect_nonce != slice.extent().nonce()) attempt_count = 0;
    // Damage on the array gives the same error each time. A mismatch with
    // changing checksums more likely comes from the network.
    const bool is_stable =
        std::exchange(last_message, error.message) == error.message;
    if (++attempt_count >= get_max_attempt_count(error) &&
        (is_stable || attempt_count >= kMaxUnstableAttemptCount)) {
      report_damage(slice, error);
      co_return error;
    }
    suspect_nonce = slice.extent().nonce();
  }
  co_return std::move(buffers);
}

Task<Result<uint64_t>> FileReader::seek(Operation operation, uint64_t start,
                                        bool is_hole) {
  SharedQueryResult mapping;
  uint64_t offset = start;
  int restart_count = 0;
  while (true) {
    if (!mapping || !covers_range(*mapping, offset, offset + 1)) {
      CO_ASSIGN_OR_RETURN(const SharedQueryResult page,
                          co_await get_mapping(operation, offset, offset + 1,
                                               /*bypass_cache=*/false));
      if (mapping &&
          page->attributes().data_version() !=
              mapping->attributes().data_version() &&
          restart_count++ < kMaxSeekRestartCount) {
        offset = start;
      }
      mapping = page;
      continue;
    }
    const uint64_t size = mapping->attributes().size();
    if (offset >= size) {
      if (is_hole && size > start) co_return size;
      co_return make_error(ErrorCode::kPastEndOfFile, "offset={} size={}",
                           offset, size);
    }
    const proto::Slice* slice = find_slice(mapping->extent_map(), offset);
    const bool is_in_data = slice != nullptr && slice->file_offset() <= offset;
    if (is_in_data != is_hole) co_return offset;
    if (slice == nullptr) {
      offset = mapping->extent_map().end_offset();
    } else {
      offset = is_hole ? get_file_end(*slice) : slice->file_offset();
    }
  }
}

Task<Result<SharedQueryResult>> FileReader::get_mapping(Operation operation,
                                                        uint64_t offset,
                                                        uint64_t end,
                                                        bool bypass_cache) {
  MapPageCache& pages = context_.map_pages;
  if (!bypass_cache) {
    const proto::Query query = make_inode_query(inode_id_);
    CO_ASSIGN_OR_RETURN(const SharedQueryResult inode,
                        co_await context_.session.read(operation, query));
    SharedQueryResult page =
        pages.find_page(operation, id_, inode, offset, end);
    if (page) co_return std::move(page);
    const uint64_t map_end = inode->extent_map().end_offset();
    const bool has_first_page =
        pages.find_page(operation, id_, inode, map_end, map_end + 1) != nullptr;
    if (offset > 0 && !has_first_page &&
        choose_page_offset(*inode, offset) == 0) {
      CO_ASSIGN_OR_RETURN(
          page, co_await pages.fetch_page(operation, id_, inode_id_, 0));
      if (covers_range(*page, offset, end)) co_return std::move(page);
    }
  }
  co_return co_await pages.fetch_page(operation, id_, inode_id_, offset,
                                      bypass_cache);
}

void FileReader::prefetch_mapping(Operation operation,
                                  const proto::QueryResult& mapping,
                                  uint64_t offset) {
  const uint64_t map_end = mapping.extent_map().end_offset();
  if (map_end < mapping.attributes().size() && window_.get_end() == map_end &&
      offset < map_end && std::exchange(reached_map_end_, map_end) != map_end) {
    context_.map_pages.prefetch_page(operation, id_, inode_id_,
                                     choose_page_offset(mapping, offset));
  }
}

Task<Result<std::shared_ptr<ReadWindow::Piece>>> FileReader::read_pieces(
    Operation& operation, const SharedQueryResult& mapping, uint64_t start,
    uint64_t end, BufferList& buffers,
    const std::function<bool()>& is_interrupted) {
  const ReadWindow::PieceList pieces =
      window_.start_read(operation, mapping, start, end);
  prefetch_mapping(operation, *mapping, end);
  if (start == 0) {
    context_.small_files.record_first_read(*mapping,
                                           /*is_miss=*/!pieces[0]->result);
  }
  // A read from the caches does not wait, but obtaining `mapping` can have.
  CO_RETURN_IF_ERROR(context_.membership.check_operation(operation));
  const absl::Cleanup stop_readahead = [this] { window_.stop_readahead(); };
  const TimePoint start_time = context_.runtime.get_time();
  for (const auto& piece : pieces) {
    while (!piece->result.has_value()) {
      const TimePoint now = context_.runtime.get_time();
      TimePoint deadline = context_.membership.get_wait_deadline(operation);
      if (is_interrupted)
        deadline = std::min(deadline, now + kKillPollInterval);
      // One slow server must not keep the others from their part of the file.
      if (window_.has_unrequested_readahead()) {
        deadline = std::min(
            deadline, now + kMinReadaheadInterval + (now - start_time) / 4);
      }
      const bool is_notified = co_await piece->completed.wait(deadline);
      context_.extents.extend_deadline(operation, piece->slice.extent());
      CO_RETURN_IF_ERROR(context_.membership.check_operation(operation));
      if (is_notified) continue;
      if (is_interrupted &&
          context_.runtime.get_time() >= start_time + kKillPollInterval &&
          is_interrupted()) {
        co_return make_error(ErrorCode::kInterrupted, "the reader was killed");
      }
      window_.continue_readahead();
      prefetch_mapping(operation, *mapping, end);
    }
    if (piece->result->has_error()) co_return piece;
  }
  for (const auto& piece : pieces) {
    append_range(piece->result->get_value(), piece->slice.file_offset(), start,
                 end, buffers);
  }
  co_return nullptr;
}

void FileReader::report_damage(const proto::Slice& slice, const Error& error) {
  if (error.code != ErrorCode::kChecksumMismatch &&
      error.code != ErrorCode::kIoError) {
    return;
  }
  COUNT_EVENT("client.damage_found");
  spdlog::error("cannot read inode_id={} at offset={}: {}", inode_id_,
                slice.file_offset(), error.message);
  proto::Mutation mutation;
  proto::ReportDamage& report = *mutation.mutable_report_damage();
  *report.mutable_extent() = slice.extent();
  report.set_extent_offset(slice.extent_offset());
  report.set_length(static_cast<uint32_t>(slice.length()));
  report.set_is_read_error(error.code == ErrorCode::kIoError);
  context_.metadata.spawn_mutation(std::move(mutation));
}

}  // namespace arenafs
