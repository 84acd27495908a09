#include "client/read/prefetcher.h"

#include <algorithm>

#include "base/counter.h"
#include "base/transfer_pool.h"
#include "client/read/slices.h"

namespace arenafs {
namespace {

// The CPU time of fetching a chunk is about that of this many short reads.
constexpr uint32_t kShortReadsPerChunkFetch = 5;
constexpr uint64_t kRegionSize = 8 * kMiB;
// Fewer misses do not tell a popular region from a random one.
constexpr uint32_t kMinRegionMissCount = 5;
// Bounds the search of a fragmented region.
constexpr int kMaxRegionSliceCount = 32;
constexpr size_t kMaxQueueLength = 512;
constexpr size_t kMaxIdleQueueLength = 64;
// Each can take a disk as long as a chunk does.
constexpr uint64_t kMaxShortRequestCount = 32;
// The chunks in flight take about this long at most.
constexpr double kMaxBacklogSeconds = 0.03;

}  // namespace

void Prefetcher::record_miss(const proto::QueryResult& file,
                             const proto::Slice& piece,
                             bool is_cached_externally) {
  const proto::Extent& extent = piece.extent();
  const uint64_t chunk_start =
      round_down(piece.extent_offset(), ChunkCache::kChunkSize);
  const uint64_t chunk_size = ChunkCache::get_chunk_size(extent, chunk_start);
  if (chunk_size == 0) return;
  if (!is_cached_externally &&
      chunks_.record_miss({get_extent_key(extent), chunk_start},
                          kShortReadsPerChunkFetch)) {
    add_request({extent, chunk_start, chunk_size, /*is_chunk=*/true});
  }

  const uint64_t miss_cost = extents_.get_estimator().get_miss_cost();
  if (miss_cost == 0) return;
  const uint64_t start = round_down(piece.file_offset(), kRegionSize);
  const uint64_t end = std::min(start + kRegionSize, file.attributes().size());
  // The counts of regions age with those of chunks. No chunk has an odd offset.
  const ChunkCache::Key region_key{{file.attributes().inode_id(), 0},
                                   start + 1};
  const uint32_t miss_count = chunks_.count_read(region_key);
  if (miss_count < kMinRegionMissCount) return;
  std::vector<Request> requests =
      list_missing_chunks(file.extent_map(), start, end);
  if (requests.empty() ||
      miss_count * miss_cost < requests.size() * ChunkCache::kChunkSize ||
      !chunks_.should_admit(requests.size() + idle_queue_.size(),
                            miss_count / requests.size())) {
    return;
  }
  COUNT_EVENT("client.region_prefetched");
  chunks_.reset_read_count(region_key);
  idle_queue_.insert(idle_queue_.begin(), requests.begin(), requests.end());
  idle_queue_.resize(std::min(idle_queue_.size(), kMaxIdleQueueLength));
  start_requests();
}

bool Prefetcher::add_slice(const proto::Slice& slice) {
  const proto::Extent& extent = slice.extent();
  const uint64_t start = round_down(slice.extent_offset(), kChecksumBlockSize);
  const uint64_t end =
      get_block_end(extent, slice.extent_offset() + slice.length());
  return !extents_.has_block(extent, start) &&
         add_request({extent, start, end - start, /*is_chunk=*/false});
}

std::vector<Prefetcher::Request> Prefetcher::list_missing_chunks(
    const proto::ExtentMap& map, uint64_t start, uint64_t end) const {
  std::vector<Request> requests;
  for (int index = 0; index < kMaxRegionSliceCount && start < end; ++index) {
    const proto::Slice* slice = find_slice(map, start);
    if (slice == nullptr || slice->file_offset() >= end) break;
    start = std::max(start, slice->file_offset());
    const uint64_t length = std::min(end, get_file_end(*slice)) - start;
    const uint64_t offset =
        slice->extent_offset() + start - slice->file_offset();
    start += length;
    for (uint64_t chunk_start = round_down(offset, ChunkCache::kChunkSize);
         chunk_start < offset + length; chunk_start += ChunkCache::kChunkSize) {
      const uint64_t size =
          ChunkCache::get_chunk_size(slice->extent(), chunk_start);
      const uint64_t overlap_start = std::max(chunk_start, offset);
      const uint64_t overlap_end =
          std::min(chunk_start + size, offset + length);
      const ChunkCache::Key key(get_extent_key(slice->extent()), chunk_start);
      // The rest of the chunk is in another region, or has been overwritten.
      if (size > 0 && overlap_end >= overlap_start + size / 2 &&
          !chunks_.has_chunk(key) && !pending_keys_.contains(key)) {
        requests.push_back(
            {slice->extent(), chunk_start, size, /*is_chunk=*/true});
      }
    }
  }
  return requests;
}

bool Prefetcher::add_request(Request request) {
  if (queue_.size() >= kMaxQueueLength ||
      !pending_keys_.emplace(get_extent_key(request.extent), request.start)
           .second) {
    return false;
  }
  // Short requests are needed sooner, and delay no chunk noticeably.
  const auto position = request.is_chunk
                            ? queue_.end()
                            : std::ranges::find_if(queue_, &Request::is_chunk);
  queue_.insert(position, std::move(request));
  start_requests();
  return true;
}

void Prefetcher::start_requests() {
  const LatencyEstimator& estimator = extents_.get_estimator();
  const uint64_t max_size =
      std::min(static_cast<uint64_t>(estimator.get_rate() * kMaxBacklogSeconds),
               memory_.get_limit() / 4);
  const uint64_t max_short_count = std::clamp<uint64_t>(
      memory_.get_limit() / 8 / LatencyEstimator::kBulkSize, 1,
      kMaxShortRequestCount);
  const auto has_room = [&](const Request& request) {
    return request.is_chunk
               ? in_flight_chunk_count_ * ChunkCache::kChunkSize <= max_size
               : in_flight_short_count_ < max_short_count;
  };
  for (; !queue_.empty() && has_room(queue_.front()); queue_.pop_front()) {
    start_request(std::move(queue_.front()));
  }
  if (estimator.get_bulk_request_count() > in_flight_chunk_count_) return;
  for (; !idle_queue_.empty() && has_room(idle_queue_.front());
       idle_queue_.pop_front()) {
    Request& request = idle_queue_.front();
    if (pending_keys_.emplace(get_extent_key(request.extent), request.start)
            .second) {
      start_request(std::move(request));
    }
  }
}

void Prefetcher::start_request(Request request) {
  ++(request.is_chunk ? in_flight_chunk_count_ : in_flight_short_count_);
  MemoryBudget::Charge charge(memory_, TransferPool::is_pooled(request.size)
                                           ? TransferPool::kSlotSize
                                           : request.size);
  runtime_.spawn(run_request(std::move(request), std::move(charge)));
}

Task<void> Prefetcher::run_request(Request request,
                                   MemoryBudget::Charge /*charge*/) {
  const ChunkCache::Key key(get_extent_key(request.extent), request.start);
  const Result<Operation> operation = membership_.begin_operation();
  const bool is_cached =
      request.is_chunk ? chunks_.has_chunk(key)
                       : extents_.has_block(request.extent, request.start);
  if (!operation.has_error() && !is_cached) {
    COUNT_EVENT("client.prefetch");
    Task<Result<Buffer>> load =
        request.is_chunk
            ? extents_.load_chunk(operation.get_value(), request.extent,
                                  request.start)
            : extents_.load_blocks(operation.get_value(), request.extent,
                                   request.start, request.start + request.size);
    const Result<Buffer> data = co_await load;
    // Without a count, the next candidate would replace the chunk.
    if (request.is_chunk && !data.has_error()) chunks_.count_read(key);
  }
  pending_keys_.erase(key);
  --(request.is_chunk ? in_flight_chunk_count_ : in_flight_short_count_);
  start_requests();
}

}  // namespace arenafs
