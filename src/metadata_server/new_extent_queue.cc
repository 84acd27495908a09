#include "metadata_server/new_extent_queue.h"

#include "base/counter.h"
#include "metadata/scrub_queries.h"

namespace arenafs::metadata_server {
namespace {

// Applies to the reported and to the new extents separately.
constexpr size_t kMaxQueueLength = 65536;

}  // namespace

void NewExtentQueue::record_mutation(const proto::Mutation& mutation,
                                     TimePoint now) {
  if (mutation.has_report_damage() &&
      reported_addresses_.size() < kMaxQueueLength) {
    reported_addresses_.insert(mutation.report_damage().extent().address());
  }
  for (const proto::Slice& slice : mutation.commit().slices()) {
    const proto::Extent& extent = slice.extent();
    if (!slice.has_extent() || (!new_extents_.empty() &&
                                new_extents_.back().nonce == extent.nonce())) {
      continue;
    }
    last_commit_time_ = now;
    if (new_extents_.size() == kMaxQueueLength) {
      COUNT_EVENT("metadata_server.new_extent_dropped");
      new_extents_.pop_front();
    }
    new_extents_.push_back({extent.address(), extent.nonce()});
  }
}

proto::ExtentBatch NewExtentQueue::take_extents(const metadata::State& state,
                                                uint64_t max_bytes) {
  proto::ExtentBatch batch;
  uint64_t byte_count = 0;
  while (!empty() && byte_count < max_bytes &&
         batch.entries_size() < metadata::kMaxBatchExtentCount) {
    const bool is_reported = !reported_addresses_.empty();
    const NewExtent next = is_reported ? NewExtent{*reported_addresses_.begin()}
                                       : new_extents_.front();
    if (is_reported) {
      reported_addresses_.erase(next.address);
    } else {
      new_extents_.pop_front();
    }
    const metadata::ExtentRow* row = state.extents.find_row(next.address);
    if (row != nullptr && (is_reported || row->nonce == next.nonce)) {
      byte_count += metadata::append_extent(state, next.address, batch);
    }
  }
  return batch;
}

}  // namespace arenafs::metadata_server
