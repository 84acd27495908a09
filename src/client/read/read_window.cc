#include "client/read/read_window.h"

#include <algorithm>

#include "base/counter.h"
#include "base/transfer_pool.h"

namespace arenafs {
namespace {

constexpr uint64_t kMaxPieceSize = ChunkCache::kChunkSize;
constexpr uint64_t kMaxReadahead = 8 * kMiB;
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

const proto::Slice* find_slice(const proto::ExtentMap& map, uint64_t offset) {
  const auto slice =
      std::partition_point(map.slices().begin(), map.slices().end(),
                           [offset](const proto::Slice& candidate) {
                             return get_file_end(candidate) <= offset;
                           });
  return slice == map.slices().end() ? nullptr : &*slice;
}

ReadWindow::PieceList ReadWindow::start_read(
    Operation operation, const proto::Attributes& attributes,
    const proto::ExtentMap& map, uint64_t start, uint64_t end) {
  const bool is_in_window = attributes.data_version() == data_version_ &&
                            !pieces_.empty() && start < end_ &&
                            start >= pieces_.front()->slice.file_offset();
  if (!is_in_window) {
    pieces_.clear();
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
  const uint64_t share = is_streaming ? claim_readahead_share() : 0;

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
  const uint64_t readahead =
      is_sequential ? std::min(2 * sequential_length_, share) : 0;
  // Only whole chunks are cached.
  const bool reads_whole_chunks =
      readahead >= kMaxPieceSize && budget_.transfers.has_room() &&
      budget_.memory.get_used_size() + TransferPool::kSlotSize < budget_.limit;
  while (end_ < end) {
    add_piece(operation,
              cut_piece(map, end_, reads_whole_chunks ? limit : end, limit),
              should_cache ? CachePolicy::kBlocks : policy);
  }
  // Refilling only at half of the target keeps the requests large.
  if (readahead > 0 && end_ - end <= readahead / 2) {
    const uint64_t target = std::min(end + readahead, limit);
    while (end_ < target && pieces_.size() < kMaxPieceCount &&
           !budget_.memory.is_exhausted() && budget_.transfers.has_room()) {
      add_piece(
          operation,
          cut_piece(map, end_, reads_whole_chunks ? limit : target, limit),
          policy);
    }
  }

  PieceList pieces;
  for (const auto& piece : pieces_) {
    if (piece->slice.file_offset() >= end) break;
    if (get_file_end(piece->slice) > start) pieces.push_back(piece);
  }
  while (!pieces_.empty() && get_file_end(pieces_.front()->slice) <= end) {
    pieces_.pop_front();
  }
  // The rest of a partly read piece is in the cache, or is readahead that the
  // budget did not admit.
  if (((should_cache && !is_in_window) || budget_.memory.is_exhausted()) &&
      pieces_.size() == 1 && pieces_.front()->slice.file_offset() < end) {
    pieces_.clear();
  }
  update_holders();
  return pieces;
}

void ReadWindow::clear() {
  pieces_.clear();
  next_offset_ = UINT64_MAX;
  update_holders();
}

uint64_t ReadWindow::claim_readahead_share() {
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
  return std::min(get_share(), kMaxReadahead);
}

void ReadWindow::update_holders() {
  if (holder_position_) budget_.holders.erase(*holder_position_);
  holder_position_.reset();
  if (pieces_.empty()) return;
  holder_position_ = budget_.holders.insert(budget_.holders.end(), this);
}

void ReadWindow::add_piece(Operation operation, const proto::Slice& slice,
                           CachePolicy policy) {
  const bool is_hole = !slice.has_extent();
  uint64_t size = is_hole ? 0 : slice.length() + kChecksumBlockSize;
  if (TransferPool::is_pooled(size)) size = TransferPool::kSlotSize;
  auto piece = std::make_shared<Piece>(runtime_, budget_.memory, slice, size);
  if (is_hole) {
    piece->result = BufferList{get_zeros(slice.length())};
  } else {
    runtime_.spawn(fetch(reader_, operation, piece, policy, budget_.transfers,
                         budget_.transfers.start_transfer(slice.length())));
  }
  pieces_.push_back(std::move(piece));
  end_ = get_file_end(slice);
}

Task<void> ReadWindow::fetch(ExtentReader& reader, Operation operation,
                             std::shared_ptr<Piece> piece, CachePolicy policy,
                             TransferWindow& transfers,
                             TransferWindow::Position transfer) {
  const proto::Slice& slice = piece->slice;
  piece->result = co_await reader.read(
      operation, slice.extent(), slice.extent_offset(), slice.length(), policy);
  transfers.end_transfer(transfer, piece->result->has_error()
                                       ? TransferWindow::Outcome::kFailed
                                       : TransferWindow::Outcome::kTransferred);
  if (!piece->result->has_error() && slice.length() <= kMaxCopiedPieceSize) {
    for (Buffer& buffer : piece->result->get_value()) {
      buffer = Buffer::copy_from(buffer.get_span());
    }
  }
  piece->completed.notify_all();
}

}  // namespace arenafs
