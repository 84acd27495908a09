#include "metadata_server/pipeline/query_batcher.h"

#include "base/counter.h"
#include "base/prefetch.h"
#include "metadata_server/requests/requests.h"

namespace arenafs::metadata_server {
namespace {

constexpr size_t kMaxBatchSize = 128;
// Further batches stay on the calling thread, which then reads fewer requests.
constexpr size_t kMaxParallelBatchCount = 24;
// The time to parse one query and to read the state.
constexpr Duration kReadDuration = 4us;
constexpr size_t kPrefetchCount = 16;

// A query that has read the state.
struct ExecutedQuery final : DeferredReply {
  ExecutedQuery(const metadata::StateMachine& state, proto::Query query)
      : request(std::move(query)),
        outcome(state.run_query(request)),
        digests(compute_digests(outcome.read_keys)) {}

  EncodedFrame encode_reply(uint64_t request_id) override {
    Response response = make_query_response(std::move(outcome));
    if (!response.has_error())
      response.get_value().set_group_version(group_version);
    return encode_result(request_id, response);
  }

  const proto::Query request;
  metadata::QueryOutcome outcome;
  const KeyDigestList digests;
  uint64_t group_version = 0;
};

// Needs no lock while no command is applied. Returns null for a query that
// needs the handler.
std::unique_ptr<ExecutedQuery> execute_query(
    const metadata::StateMachine& state, const ServerCall& call) {
  proto::MetadataRequest request;
  if (parse_message(call.get_message(), request).has_error() ||
      !request.query().has_cache_lease() || request.query().has_test_lock() ||
      request.query().prefetched_keys_size() > 0) {
    return nullptr;
  }
  return std::make_unique<ExecutedQuery>(state,
                                         std::move(*request.mutable_query()));
}

// Loads what record_result() reads. The cache misses of each stage overlap.
void prefetch_queries(const LeaderTerm& term,
                      std::span<const std::unique_ptr<ExecutedQuery>> queries) {
  for (const auto& query : queries) {
    prefetch_bytes(query.get(), sizeof(ExecutedQuery));
  }
  absl::InlinedVector<KeyDigest, 2 * kPrefetchCount> keys;
  for (const auto& query : queries) {
    if (query == nullptr || query->outcome.result.has_error()) continue;
    keys.insert(keys.end(), query->digests.begin(), query->digests.end());
    prefetch_bytes(&query->request.get_inode(), kCacheLineSize);
    prefetch_bytes(&query->outcome.result.get_value().attributes(),
                   sizeof(proto::Attributes));
  }
  for (const KeyDigest& key : keys) term.sessions.prefetch_key(key);
  for (const KeyDigest& key : keys) term.sessions.prefetch_holders(key);
}

// Returns false, and changes nothing, unless the result can be sent at once.
bool record_result(LeaderTerm& term, const Principal& principal,
                   ExecutedQuery& query) {
  const proto::Query& request = query.request;
  if (!is_admissible(term, principal, Generation{request.generation()}) ||
      needs_confirmation(term, request) || is_open_refused(term, request) ||
      term.coherence.has_barrier(query.digests)) {
    return false;
  }
  record_query_outcome(term, request, query.outcome, query.digests);
  query.group_version = term.replica.get_configuration().version();
  return true;
}

}  // namespace

struct QueryBatcher::Batch {
  void execute_queries() {
    queries.reserve(calls.size());
    for (const ServerCall& call : calls) {
      queries.push_back(execute_query(term->state, call));
    }
  }

  void answer_calls() {
    queries.resize(calls.size());
    for (size_t first = 0; first < calls.size(); first += kPrefetchCount) {
      const size_t count = std::min(kPrefetchCount, calls.size() - first);
      prefetch_queries(*term, std::span(queries).subspan(first, count));
      answer_calls(first, count);
    }
  }

  void answer_calls(size_t first_index, size_t count) {
    for (size_t index = first_index; index < first_index + count; ++index) {
      ServerCall& call = calls[index];
      if (queries[index] != nullptr &&
          record_result(*term, call.get_principal(), *queries[index])) {
        std::move(call).send_reply(std::move(queries[index]));
      } else {
        std::move(call).run_handler();
      }
    }
  }

  std::shared_ptr<LeaderTerm> term;
  std::vector<ServerCall> calls;
  // One element per call.
  std::vector<std::unique_ptr<ExecutedQuery>> queries;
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
      open_batch_->calls.size() == kMaxBatchSize) {
    auto batch = std::make_unique<Batch>();
    batch->calls.reserve(kMaxBatchSize);
    batch->term = term;
    open_batch_ = batch.get();
    runtime_.spawn(run_batch(std::move(batch)));
  }
  open_batch_->calls.push_back(std::move(call));
}

Task<void> QueryBatcher::wait_for_readers() {
  ++waiting_writer_count_;
  while (has_readers()) co_await readers_finished_.wait();
  if (--waiting_writer_count_ == 0) writers_finished_.notify_all();
}

Task<void> QueryBatcher::run_batch(std::unique_ptr<Batch> batch) {
  if (open_batch_ == batch.get()) open_batch_ = nullptr;
  const auto execute_queries = [&] { batch->execute_queries(); };
  const bool is_parallel = batch->calls.size() >= min_parallel_count_ &&
                           parallel_batch_count_ < kMaxParallelBatchCount;
  if (is_parallel) {
    COUNT_EVENT("metadata_server.parallel_query_batch");
    ++parallel_batch_count_;
    while (waiting_writer_count_ > 0) co_await writers_finished_.wait();
  }
  if (!batch->term->is_active()) {
    // The state may be in the middle of a restore.
  } else if (is_parallel) {
    ++reader_count_;
    co_await runtime_.run_in_parallel(kReadDuration * batch->calls.size(),
                                      execute_queries);
    if (--reader_count_ == 0) readers_finished_.notify_all();
  } else {
    execute_queries();
  }
  if (is_parallel) --parallel_batch_count_;
  batch->answer_calls();
}

}  // namespace arenafs::metadata_server
