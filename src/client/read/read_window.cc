#include "client/read/read_window.h"

#include <algorithm>

#include "base/counter.h"
#include "base/transfer_pool.h"

namespace arenafs {
namespace {

constexpr uint64_t kMaxPieceSize = ChunkCache::kChunkSize;
// Readahead is a multiple of the bytes read in sequence, up to a maximum. The
// deep values apply if latency dominates. Otherwise the CPU does, and they
// would only displace data from its caches.
constexpr uint64_t kGrowthFactor = 2;
constexpr uint64_t kMaxReadahead = 8 * kMiB;
constexpr uint64_t kDeepGrowthFactor = 16;
constexpr uint64_t kMaxDeepReadahead = 32 * kMiB;
constexpr int64_t kMinCredit = -16 * int64_t{kMiB};
constexpr int64_t kMaxCredit = 128 * kMiB;
// A window that is not read for this long can lose its pieces to other windows.
constexpr Duration kIdleTimeout = 200ms;
// Bounds the requests of one readahead in a fragmented file.
constexpr size_t kMaxPieceCount = 64;
// Shorter random reads, such as texture tiles, are worth caching.
constexpr uint64_t kStreamingReadSize = 256 * kKiB;
// One read can span thousands of short pieces. Uncopied, each would keep a
// whole checksum block in memory.
constexpr uint64_t kMaxCopiedPieceSize = kChecksumBlockSize / 8;

Buffer get_zeros(uint64_t length) {
  static const Buffer zeros = Buffer::allocate_zeroed(kMaxPieceSize);
  return zeros.get_slice(0, length);
}

BufferList copy_short_piece(const proto::Slice& slice, BufferList buffers) {
  if (slice.length() > kMaxCopiedPieceSize) return buffers;
  for (Buffer& buffer : buffers) buffer = Buffer::copy_from(buffer.get_span());
  return buffers;
}

// Returns the piece that starts at `start`. It ends at `end`, extended to the
// end of its checksum block but not past `limit`, unless a boundary is nearer.
proto::Slice cut_piece(const proto::ExtentMap& map, uint64_t start,
                       uint64_t end, uint64_t limit) {
  proto::Slice piece;
  piece.set_file_offset(start);
  const proto::Slice* slice = find_slice(map, start);
  if (slice == nullptr || slice->file_offset() > start) {
    if (slice != nullptr) end = std::min(end, slice->file_offset());
    piece.set_length(std::min(end - start, kMaxPieceSize));
    return piece;
  }
  const uint64_t offset = slice->extent_offset() + start - slice->file_offset();
  const uint64_t block_end =
      std::min(round_up(offset + end - start, kChecksumBlockSize),
               round_down(offset, kMaxPieceSize) + kMaxPieceSize);
  piece.set_length(std::min(
      {block_end - offset, get_file_end(*slice) - start, limit - start}));
  *piece.mutable_extent() = slice->extent();
  piece.set_extent_offset(static_cast<uint32_t>(offset));
  return piece;
}

}  // namespace

void ReadaheadBudget::add_credit(int64_t amount) {
  credit = std::clamp(credit + amount, kMinCredit, kMaxCredit);
}

ReadWindow::PieceList ReadWindow::start_read(Operation operation,
                                             const SharedQueryResult& file,
                                             uint64_t start, uint64_t end) {
  const proto::Attributes& attributes = file->attributes();
  const proto::ExtentMap& map = file->extent_map();
  const bool is_in_window = attributes.data_version() == data_version_ &&
                            !pieces_.empty() && start < end_ &&
                            start >= pieces_.front()->slice.file_offset();
  if (!is_in_window) {
    discard_pieces();
    end_ = start;
    data_version_ = attributes.data_version();
  }
  const bool is_sequential = start == next_offset_ || is_in_window;
  if (!is_sequential) sequential_length_ = 0;
  const bool is_streaming =
      sequential_length_ + end - start >= kStreamingReadSize;
  sequential_length_ += end - start;
  next_offset_ = end;

  last_read_time_ = runtime_.get_time();
  const LatencyEstimator& estimator = reader_.get_estimator();
  const bool is_small_file = attributes.size() < kStreamingReadSize;
  const uint64_t readahead =
      is_sequential && !is_small_file
          ? choose_readahead(attributes.size(), end - start)
          : 0;

  const uint64_t limit = std::min(attributes.size(), map.end_offset());
  const bool is_load =
      has_external_cache_ && start % kChecksumBlockSize == 0 &&
      (end % kChecksumBlockSize == 0 || end == attributes.size());
  const CachePolicy policy =
      is_load ? CachePolicy::kNone : CachePolicy::kChunks;
  // Without readahead, short reads would fetch each block repeatedly.
  const bool should_cache =
      !is_load && (!is_streaming || (budget_.memory.is_exhausted() &&
                                     end - start < kChecksumBlockSize));
  // Only whole chunks are cached.
  const bool reads_whole_chunks =
      readahead >= std::min(kMaxPieceSize, attributes.size()) &&
      budget_.transfers.has_room() &&
      budget_.memory.get_used_size() + TransferPool::kSlotSize < budget_.limit;
  const bool reads_to_limit =
      is_small_file ? is_sequential && estimator.get_miss_cost() > 0
                    : reads_whole_chunks && is_streaming;
  const Access access{operation, should_cache ? CachePolicy::kBlocks : policy,
                      is_streaming || readahead > 0 ? nullptr : file};
  while (end_ < end) {
    add_piece(access,
              cut_piece(map, end_, reads_to_limit ? limit : end, limit));
  }
  stop_readahead();
  // Refilling only at half of the target keeps the requests large.
  if (readahead > 0 && (end_ - end <= readahead / 2 ||
                        (reads_whole_chunks && estimator.is_latency_high()))) {
    const uint64_t target = std::min(end + readahead, limit);
    readahead_ = {{operation, policy, nullptr},
                  file,
                  target,
                  reads_whole_chunks ? limit : target};
    continue_readahead();
  }

  PieceList pieces = take_pieces(start, end);
  // The rest of a partly read piece is in the cache, or is readahead that the
  // budget did not admit.
  if (((should_cache && !is_in_window) || budget_.memory.is_exhausted()) &&
      pieces_.size() == 1 && pieces_.front()->slice.file_offset() < end) {
    pieces_.clear();
  }
  update_holders();
  return pieces;
}

void ReadWindow::continue_readahead() {
  if (!readahead_) return;
  const proto::ExtentMap& map = readahead_->file->extent_map();
  const uint64_t limit =
      std::min(readahead_->file->attributes().size(), map.end_offset());
  uint64_t free_size =
      budget_.has_priority
          ? UINT64_MAX
          : reader_.get_estimator().get_free_size(runtime_.get_time());
  while (end_ < readahead_->target && pieces_.size() < kMaxPieceCount &&
         !budget_.memory.is_exhausted() && budget_.transfers.has_room() &&
         free_size > 0) {
    Piece& piece = add_piece(readahead_->access,
                             cut_piece(map, end_, readahead_->limit, limit));
    piece.is_speculative = !piece.result;
    if (!piece.result) free_size -= std::min(free_size, piece.slice.length());
  }
  if (!holder_position_) update_holders();
  if (end_ >= readahead_->target) stop_readahead();
}

void ReadWindow::clear() {
  stop_readahead();
  discard_pieces();
  next_offset_ = UINT64_MAX;
  update_holders();
}

uint64_t ReadWindow::choose_readahead(uint64_t file_size, uint64_t read_size) {
  const bool is_streaming = sequential_length_ >= kStreamingReadSize;
  if (reader_.get_estimator().is_latency_high() && budget_.credit > 0) {
    const uint64_t miss_cost = reader_.get_estimator().get_miss_cost();
    // One short read can be that of a header, and two can be of adjacent tiles.
    const bool is_from_start = sequential_length_ == next_offset_;
    if (!is_streaming && (!is_from_start || (sequential_length_ == read_size &&
                                             file_size > miss_cost))) {
      return 0;
    }
    const uint64_t length = std::max(kDeepGrowthFactor * sequential_length_,
                                     std::min(file_size, miss_cost));
    return std::min(length, claim_readahead_share(kMaxDeepReadahead));
  }
  if (!is_streaming) return 0;
  return std::min(kGrowthFactor * sequential_length_,
                  claim_readahead_share(kMaxReadahead));
}

uint64_t ReadWindow::claim_readahead_share(uint64_t max_length) {
  // The rest is for the pieces that are being read, and for rounding.
  const auto get_share = [this] {
    return budget_.limit / 4 * 3 /
           (budget_.holders.size() + (holder_position_ ? 0 : 1));
  };
  update_holders();
  while (!budget_.holders.empty() &&
         (get_share() < kMaxReadahead || budget_.memory.is_exhausted())) {
    ReadWindow& oldest = *budget_.holders.front();
    if (last_read_time_ - oldest.last_read_time_ < kIdleTimeout) break;
    // Its reader probably waits for a slow array, and would fetch them again.
    if (std::ranges::any_of(oldest.pieces_,
                            [](const auto& piece) { return !piece->result; })) {
      oldest.last_read_time_ = last_read_time_;
      oldest.update_holders();
      continue;
    }
    COUNT_EVENT("client.readahead_discarded");
    oldest.clear();
  }
  return std::min(get_share(), max_length);
}

ReadWindow::PieceList ReadWindow::take_pieces(uint64_t start, uint64_t end) {
  PieceList pieces;
  for (const auto& piece : pieces_) {
    if (piece->slice.file_offset() >= end) break;
    const bool is_used = get_file_end(piece->slice) > start;
    if (is_used) pieces.push_back(piece);
    if (std::exchange(piece->is_speculative, false)) {
      const auto length = static_cast<int64_t>(piece->slice.length());
      budget_.add_credit(is_used ? length / 4 : -length);
    }
  }
  while (!pieces_.empty() && get_file_end(pieces_.front()->slice) <= end) {
    pieces_.pop_front();
  }
  return pieces;
}

void ReadWindow::discard_pieces() {
  std::ignore = take_pieces(UINT64_MAX, UINT64_MAX);
}

void ReadWindow::update_holders() {
  if (holder_position_) budget_.holders.erase(*holder_position_);
  holder_position_.reset();
  if (pieces_.empty()) return;
  holder_position_ = budget_.holders.insert(budget_.holders.end(), this);
}

ReadWindow::Piece& ReadWindow::add_piece(const Access& access,
                                         const proto::Slice& slice) {
  const bool is_hole = !slice.has_extent();
  uint64_t size = is_hole ? 0 : slice.length() + kChecksumBlockSize;
  if (TransferPool::is_pooled(size)) size = TransferPool::kSlotSize;
  auto piece = std::make_shared<Piece>(runtime_, budget_.memory, slice, size);
  if (is_hole) {
    piece->result = BufferList{get_zeros(slice.length())};
  } else if (std::optional<BufferList> cached = reader_.find_cached_range(
                 slice.extent(), slice.extent_offset(), slice.length())) {
    piece->result = copy_short_piece(slice, std::move(*cached));
  } else {
    runtime_.spawn(fetch(reader_, prefetcher_, access, piece, budget_.transfers,
                         budget_.transfers.start_transfer(slice.length())));
  }
  end_ = get_file_end(slice);
  return *pieces_.emplace_back(std::move(piece));
}

Task<void> ReadWindow::fetch(ExtentReader& reader, Prefetcher& prefetcher,
                             Access access, std::shared_ptr<Piece> piece,
                             TransferWindow& transfers,
                             TransferWindow::Position transfer) {
  const proto::Slice& slice = piece->slice;
  if (access.file && !reader.is_pending(slice.extent(), slice.extent_offset(),
                                        slice.length())) {
    prefetcher.record_miss(*access.file, slice,
                           access.policy == CachePolicy::kNone);
  }
  piece->result = co_await reader.read(access.operation, slice.extent(),
                                       slice.extent_offset(), slice.length(),
                                       access.policy);
  transfers.end_transfer(transfer, piece->result->has_error()
                                       ? TransferWindow::Outcome::kFailed
                                       : TransferWindow::Outcome::kTransferred);
  if (!piece->result->has_error()) {
    piece->result =
        copy_short_piece(slice, std::move(piece->result->get_value()));
  }
  piece->completed.notify_all();
  prefetcher.start_requests();
}

}  // namespace arenafs
