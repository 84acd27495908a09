#include "metadata_server/query_batcher.h"

#include "base/counter.h"
#include "metadata_server/requests.h"

namespace arenafs::metadata_server {
namespace {

constexpr size_t kMaxBatchSize = 16;
// Further batches stay on the calling thread, which then reads fewer requests.
constexpr size_t kMaxParallelBatchCount = 64;

struct BatchedQuery {
  explicit BatchedQuery(ServerCall received) : call(std::move(received)) {}

  // Empty once the handler has taken it.
  std::optional<ServerCall> call;
  proto::MetadataRequest request;
  // Empty unless the query was run.
  std::optional<metadata::QueryOutcome> outcome;
  absl::InlinedVector<KeyDigest, 2> digests;
  EncodedFrame reply;
};

// Needs no lock while no command is applied.
void read_state(const metadata::StateMachine& state, BatchedQuery& query) {
  const proto::MetadataRequest& request = query.request;
  if (parse_message(query.call->get_message(), query.request).has_error() ||
      !request.query().has_cache_lease() || request.query().has_test_lock() ||
      request.query().prefetched_keys_size() > 0) {
    return;
  }
  query.outcome = state.run_query(request.query());
  for (const metadata::CacheKey& key : query.outcome->read_keys) {
    query.digests.emplace_back(key);
  }
}

// Returns false, and changes nothing, unless the result can be sent at once.
bool record_result(LeaderTerm& term, BatchedQuery& query) {
  const proto::Query& request = query.request.query();
  const Generation generation{request.generation()};
  if (!query.outcome ||
      !is_admissible(term, query.call->get_principal(), generation) ||
      needs_confirmation(term, request) || is_open_refused(term, request) ||
      term.coherence.get_barrier(query.outcome->read_keys) != nullptr) {
    return false;
  }
  record_query_outcome(term, request, *query.outcome);
  return true;
}

// Needs no lock. Also frees the query's memory.
void encode_reply(BatchedQuery& query) {
  if (!query.call) return;
  query.reply = encode_result(query.call->get_request_id(),
                              make_query_response(std::move(*query.outcome)));
  query.outcome.reset();
  query.request.Clear();
  query.call->discard_message();
}

}  // namespace

struct QueryBatcher::Batch {
  std::shared_ptr<LeaderTerm> term;
  absl::InlinedVector<BatchedQuery, kMaxBatchSize> queries;
};

QueryBatcher::QueryBatcher(Runtime& runtime, size_t min_parallel_count)
    : runtime_(runtime),
      min_parallel_count_(min_parallel_count),
      readers_finished_(runtime),
      writers_finished_(runtime) {}

QueryBatcher::~QueryBatcher() = default;

void QueryBatcher::add_call(const std::shared_ptr<LeaderTerm>& term,
                            ServerCall call) {
  if (open_batch_ == nullptr || open_batch_->term != term ||
      open_batch_->queries.size() == kMaxBatchSize) {
    auto batch = std::make_unique_for_overwrite<Batch>();
    batch->term = term;
    open_batch_ = batch.get();
    runtime_.spawn(run_batch(std::move(batch)));
  }
  open_batch_->queries.emplace_back(std::move(call));
}

Task<void> QueryBatcher::wait_for_readers() {
  ++waiting_writer_count_;
  while (has_readers()) co_await readers_finished_.wait();
  if (--waiting_writer_count_ == 0) writers_finished_.notify_all();
}

Task<void> QueryBatcher::run_batch(std::unique_ptr<Batch> batch) {
  if (open_batch_ == batch.get()) open_batch_ = nullptr;
  LeaderTerm& term = *batch->term;
  auto& queries = batch->queries;
  const auto read_batch = [&] {
    for (BatchedQuery& query : queries) read_state(term.state, query);
  };
  const auto encode_batch = [&] {
    for (BatchedQuery& query : queries) encode_reply(query);
  };

  const bool is_parallel = queries.size() >= min_parallel_count_ &&
                           parallel_batch_count_ < kMaxParallelBatchCount;
  if (is_parallel) {
    COUNT_EVENT("metadata_server.parallel_query_batch");
    ++parallel_batch_count_;
    while (waiting_writer_count_ > 0) co_await writers_finished_.wait();
  }
  if (!term.is_active()) {
    // The state may be in the middle of a restore.
  } else if (is_parallel) {
    ++reader_count_;
    co_await runtime_.run_in_parallel(read_batch);
    if (--reader_count_ == 0) readers_finished_.notify_all();
  } else {
    read_batch();
  }

  for (const BatchedQuery& query : queries) {
    for (const KeyDigest& key : query.digests) term.sessions.prefetch_key(key);
  }
  for (BatchedQuery& query : queries) {
    if (record_result(term, query)) continue;
    std::move(*query.call).run_handler();
    query.call.reset();
  }

  if (is_parallel) {
    co_await runtime_.run_in_parallel(encode_batch);
    --parallel_batch_count_;
  } else {
    encode_batch();
  }
  for (BatchedQuery& query : queries) {
    if (query.call) std::move(*query.call).send_reply(std::move(query.reply));
  }
}

}  // namespace arenafs::metadata_server
