#include "client/read/small_file_prefetcher.h"

#include "base/counter.h"

namespace arenafs {
namespace {

// What a request costs besides its bytes.
constexpr uint64_t kRequestOverhead = 16 * kKiB;
// So prefetching continues if one in this many files is read.
constexpr uint64_t kCreditFactor = 6;
// Lets it try again after a period without credit.
constexpr uint64_t kCreditPerMiss = 8 * kKiB;
// A shorter wait costs less than the CPU time of unused requests.
constexpr Duration kMinLatency = 1ms;

bool is_small_file(const proto::QueryResult& file) {
  return file.attributes().size() < LatencyEstimator::kBulkSize;
}

}  // namespace

void SmallFilePrefetcher::record_first_read(const proto::QueryResult& file,
                                            bool is_miss) {
  if (!is_small_file(file)) return;
  const uint64_t inode_id = file.attributes().inode_id();
  if (const uint64_t* size = unread_sizes_.find(inode_id)) {
    COUNT_EVENT("client.prefetched_file_read");
    add_credit(kCreditFactor * (*size + kRequestOverhead));
    unread_sizes_.erase(inode_id);
    return;
  }
  const LatencyEstimator& estimator = extents_.get_estimator();
  if (!is_miss || estimator.get_latency() < kMinLatency ||
      estimator.is_congested()) {
    return;
  }
  add_credit(kCreditPerMiss);
  if (credit_ < LatencyEstimator::kBulkSize) return;

  const uint64_t max_size =
      std::max(kChecksumBlockSize, estimator.get_miss_cost() / 4);
  for (const SharedQueryResult& neighbor :
       session_.list_prefetched_files(InodeId{inode_id})) {
    const uint64_t size = neighbor->attributes().size();
    if (!is_small_file(*neighbor) || size > max_size ||
        size + kRequestOverhead > credit_ ||
        neighbor->extent_map().slices_size() != 1 ||
        !prefetcher_.add_slice(neighbor->extent_map().slices(0))) {
      continue;
    }
    credit_ -= size + kRequestOverhead;
    unread_sizes_.insert(neighbor->attributes().inode_id(), size,
                         /*heap_size=*/0);
  }
}

}  // namespace arenafs
