#include "client/read/chunk_cache.h"

#include <algorithm>

#include "base/transfer_pool.h"

namespace arenafs {
namespace {

constexpr uint64_t kMinCachedChunkSize = 256 * kKiB;
// A cache that followed every write burst would refetch its chunks after each.
constexpr Duration kUsagePeriod = 5s;
// The reads between two halvings of the counts, per chunk of capacity.
constexpr uint64_t kSampleLengthPerChunk = 32;
// Covers the transfers that are charged before their buffers are allocated. A
// `memory_limit` below the default gets a sixteenth of itself.
constexpr uint64_t kMaxPoolSlack = 32 * kMiB;
constexpr uint64_t kPoolSlackDivisor = 7;

}  // namespace

uint64_t ChunkCache::get_chunk_size(const proto::Extent& extent,
                                    uint64_t chunk_start) {
  const uint64_t size =
      std::min(kChunkSize, extent.data_length() - chunk_start);
  return size < kMinCachedChunkSize ? 0 : size;
}

ChunkCache::ChunkCache(Scheduler& scheduler, uint64_t limit)
    : scheduler_(scheduler), limit_(limit), chunks_(limit) {}

const Buffer* ChunkCache::find_chunk(const Key& key) {
  const Buffer* chunk = chunks_.find(key);
  if (chunk != nullptr) count_read(key);
  return chunk;
}

bool ChunkCache::record_miss(const Key& key, uint32_t min_read_count) {
  const uint32_t read_count = count_read(key);
  return read_count >= min_read_count &&
         should_admit(/*chunk_count=*/1, read_count);
}

bool ChunkCache::should_admit(uint64_t chunk_count, uint64_t read_count) const {
  if (chunks_.get_free_size() >
      chunk_count * (TransferPool::kSlotSize + kBlockSize))
    return true;
  const Key* victim = chunks_.find_oldest_key();
  if (victim == nullptr) return false;
  const auto victim_count = read_counts_.find(*victim);
  // The margin keeps equally popular chunks from replacing each other.
  return read_count >
         2 * (victim_count == read_counts_.end() ? 0 : victim_count->second) +
             1;
}

void ChunkCache::insert_chunk(const Key& key, Buffer chunk) {
  const uint64_t size = chunk.get_storage_size();
  chunks_.insert(key, std::move(chunk), size);
}

void ChunkCache::set_borrowed_size(uint64_t size) {
  size = round_down(size, kChunkSize);
  if (std::exchange(borrowed_size_, size) != size) record_other_usage(0);
}

void ChunkCache::record_other_usage(uint64_t used_size) {
  const int64_t period_index =
      scheduler_.get_time().time_since_epoch() / kUsagePeriod;
  if (period_index != period_index_) {
    peak_usages_ = {0, period_index == period_index_ + 1 ? peak_usages_[0] : 0};
    period_index_ = period_index;
  }
  peak_usages_[0] = std::max(peak_usages_[0], used_size);
  const uint64_t limit = get_total_limit();
  chunks_.set_capacity(limit - std::min(limit, std::ranges::max(peak_usages_)));
  // Small buffers cannot reuse the slots that evictions and commits have freed.
  const uint64_t total_size = used_size + chunks_.get_total_size();
  TransferPool::get_instance().limit_free_memory(
      limit - std::min(limit, total_size) +
      std::min(kMaxPoolSlack, limit_ / kPoolSlackDivisor));
}

uint32_t ChunkCache::count_read(const Key& key) {
  if (++reads_since_halving_ >
      kSampleLengthPerChunk * (get_total_limit() / kChunkSize)) {
    reads_since_halving_ = 0;
    for (auto& [chunk_key, read_count] : read_counts_) read_count /= 2;
    absl::erase_if(read_counts_,
                   [](const auto& entry) { return entry.second == 0; });
  }
  return ++read_counts_[key];
}

}  // namespace arenafs
