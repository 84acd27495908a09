#include "client/read/block_fetcher.h"

#include <algorithm>

#include "base/checksum.h"
#include "base/counter.h"

namespace arenafs {

struct BlockFetcher::Fetch {
  Fetch(Scheduler& scheduler, uint64_t range_start, uint64_t range_end)
      : start(range_start), end(range_end), completed(scheduler) {}

  bool is_bulk() const { return end - start >= LatencyEstimator::kBulkSize; }

  const uint64_t start;
  const uint64_t end;
  Condition completed;
  bool is_complete = false;
  bool requests_table = false;
  TablePointer table;
  // Stays empty after a failure.
  Buffer data;
};

Task<Result<Buffer>> BlockFetcher::fetch_blocks(Operation operation,
                                                const proto::Extent& extent,
                                                uint64_t start, uint64_t end) {
  const ExtentKey key = get_extent_key(extent);
  const FetchPointer shared = find_fetch(key, start, end);
  if (shared) {
    COUNT_EVENT("client.read_merged");
    while (!shared->is_complete) {
      CO_RETURN_IF_ERROR(co_await wait_for_fetch(operation, extent, *shared));
    }
    if (!shared->data.empty())
      co_return shared->data.get_slice(start - shared->start, end - start);
  }

  const auto fetch = std::make_shared<Fetch>(runtime_, start, end);
  FetchPointer table_source = shared ? nullptr : find_table_source(key, *fetch);
  fetches_[key].push_back(fetch);
  const LatencyEstimator::Position request =
      estimator_.start_request(end - start, runtime_.get_time());
  Result<Buffer> data = co_await request_blocks(operation, extent, *fetch,
                                                std::move(table_source),
                                                /*bypasses_cache=*/false);
  estimator_.end_request(request, !data.has_error(), runtime_.get_time());
  if (data.has_error(ErrorCode::kChecksumMismatch)) {
    data = co_await request_blocks(operation, extent, *fetch, nullptr,
                                   /*bypasses_cache=*/true);
    // The caller counts the repetitions after a failure.
    if (!data.has_error()) COUNT_EVENT("client.read_repeated");
  }

  auto& extent_fetches = fetches_.at(key);
  extent_fetches.erase(std::ranges::find(extent_fetches, fetch));
  if (extent_fetches.empty()) fetches_.erase(key);
  if (!data.has_error()) fetch->data = data.get_value();
  fetch->is_complete = true;
  fetch->completed.notify_all();
  co_return std::move(data);
}

Task<Result<void>> BlockFetcher::wait_for_fetch(Operation& operation,
                                                const proto::Extent& extent,
                                                Fetch& fetch) {
  co_await fetch.completed.wait(membership_.get_wait_deadline(operation));
  extend_deadline(operation, extent);
  co_return membership_.check_operation(operation);
}

BlockFetcher::FetchPointer BlockFetcher::find_fetch(const ExtentKey& key,
                                                    uint64_t start,
                                                    uint64_t end) const {
  const auto entry = fetches_.find(key);
  if (entry == fetches_.end()) return nullptr;
  for (const FetchPointer& fetch : entry->second) {
    if (fetch->start <= start && end <= fetch->end &&
        (!fetch->is_bulk() || end - start >= LatencyEstimator::kBulkSize)) {
      return fetch;
    }
  }
  return nullptr;
}

BlockFetcher::FetchPointer BlockFetcher::find_table_source(
    const ExtentKey& key, const Fetch& fetch) const {
  const auto entry = fetches_.find(key);
  if (entry == fetches_.end()) return nullptr;
  for (const FetchPointer& other : entry->second) {
    if (other->requests_table && (fetch.is_bulk() || !other->is_bulk()))
      return other;
  }
  return nullptr;
}

Task<Result<Buffer>> BlockFetcher::request_blocks(Operation operation,
                                                  const proto::Extent& extent,
                                                  Fetch& fetch,
                                                  FetchPointer table_source,
                                                  bool bypasses_cache) {
  COUNT_EVENT("client.array_read");
  const ExtentKey key = get_extent_key(extent);
  if (const TablePointer* table = tables_.find(key)) fetch.table = *table;
  // The table follows the last block, so it then needs no second range.
  const bool is_last = fetch.end == extent.data_length();
  fetch.requests_table = !fetch.table && (!table_source || is_last);

  proto::ReadBlocks request;
  request.set_bypasses_cache(bypasses_cache);
  proto::Range& data_range = *request.add_ranges();
  data_range.set_address(extent.address() + fetch.start);
  data_range.set_length(round_up(fetch.end, kBlockSize) - fetch.start);
  const proto::Range table_range = get_table_range(extent);
  if (fetch.requests_table && is_last) {
    data_range.set_length(get_footprint(fetch.end) - fetch.start);
  } else if (fetch.requests_table) {
    *request.add_ranges() = table_range;
  }
  CO_ASSIGN_OR_RETURN(
      const Buffer contents,
      co_await array_.read_blocks(operation, std::move(request)));
  if (fetch.requests_table) {
    CO_ASSIGN_OR_RETURN(
        ExtentTable parsed,
        parse_checksum_table(extent,
                             contents.get_span().last(table_range.length())));
    fetch.table = std::make_shared<ExtentTable>(std::move(parsed));
    tables_.insert(key, fetch.table, 64 + get_table_size(extent.data_length()));
  } else if (!fetch.table) {
    COUNT_EVENT("client.table_read_merged");
    while (!table_source->table && !table_source->is_complete) {
      CO_RETURN_IF_ERROR(
          co_await wait_for_fetch(operation, extent, *table_source));
    }
    fetch.table = table_source->table;
    if (!fetch.table) {
      co_return co_await request_blocks(operation, extent, fetch, nullptr,
                                        bypasses_cache);
    }
  }
  co_return co_await verify_blocks(
      extent, fetch.table, fetch.start,
      contents.get_slice(0, fetch.end - fetch.start));
}

Task<Result<Buffer>> BlockFetcher::verify_blocks(const proto::Extent& extent,
                                                 TablePointer table,
                                                 uint64_t start, Buffer data) {
  ChecksumTable checksums;
  const auto compute_checksums = [&] {
    checksums =
        compute_table_entries(table->format, extent.nonce(), data.get_span());
  };
  co_await runtime_.run_unlocked(data.size(), compute_checksums);
  const auto expected =
      std::span(table->checksums).subspan(start / kChecksumBlockSize);
  if (!std::equal(checksums.begin(), checksums.end(), expected.begin())) {
    co_return make_error(ErrorCode::kChecksumMismatch,
                         "checksum mismatch in bytes [{}, {}) of the extent at "
                         "address={:#x}: actual={:#x}",
                         start, start + data.size(), extent.address(),
                         compute_checksum(data.get_span()));
  }
  co_return std::move(data);
}

}  // namespace arenafs
