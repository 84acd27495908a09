#include "metadata_server/pipeline/request_batcher.h"

#include "base/counter.h"
#include "base/metrics.h"
#include "base/prefetch.h"
#include "metadata_server/coherence/early_recall.h"
#include "metadata_server/pipeline/request_arena.h"
#include "metadata_server/requests/requests.h"

namespace arenafs::metadata_server {
namespace {

// Bounds the time for which a reader delays the next command.
constexpr size_t kMaxBatchSize = 96;
// The same for speculative results. Later queries move to the next batch.
constexpr size_t kMaxBatchPrefetchCost = 512;
// Further batches stay on the calling thread, which then reads fewer requests.
constexpr size_t kMaxBatchCount = 256;
// The time of one call's step.
constexpr Duration kStepDuration = 4us;
constexpr size_t kConnectionPrefetchDistance = 6;

// Lets the thread that sends the frame free it.
struct EncodedReply final : DeferredReply {
  explicit EncodedReply(EncodedFrame frame) : frame(std::move(frame)) {}

  EncodedFrame encode_reply(uint64_t /*request_id*/) override {
    return std::move(frame);
  }

  EncodedFrame frame;
};

struct QueryStep {
  ServerCall call;
  // Null if the call needs the handler.
  std::unique_ptr<DeferredReply> reply;
};

struct ReplyStep {
  ServerCall call;
  PendingUpdate update;
  // The size of the response, in Batch::responses.
  size_t size = 0;
  std::unique_ptr<DeferredReply> reply;
};

struct ProposalStep {
  ServerCall call;
  // Empty if the call needs the handler.
  std::optional<PreparedMutation> mutation;
};

template <typename Step>
void send_replies(std::vector<Step>& steps) {
  for (size_t index = 0; index < steps.size(); ++index) {
    if (index + kConnectionPrefetchDistance < steps.size()) {
      const Step& later = steps[index + kConnectionPrefetchDistance];
      prefetch_bytes(&later.call.get_connection(), 2 * kCacheLineSize);
    }
    Step& step = steps[index];
    if (step.reply == nullptr) {
      std::move(step.call).run_handler();
    } else {
      std::move(step.call).send_reply(std::move(step.reply));
    }
  }
}

}  // namespace

struct RequestBatcher::Batch {
  size_t get_size() const {
    return queries.size() + proposals.size() + replies.size();
  }

  // Copies what the steps cannot read without the lock.
  void capture_term() {
    group_version = term->replica.get_configuration().version();
    should_recall_early = has_short_proposal_queue(*term);
  }

  // Needs no lock while no command is applied.
  void run_steps() {
    for (ProposalStep& step : proposals) {
      step.mutation = prepare_mutation(*term, step.call, should_recall_early);
    }
    std::string_view remaining = responses;
    for (ReplyStep& step : replies) {
      encode_mutation_reply(step, remaining.substr(0, step.size));
      remaining.remove_prefix(step.size);
    }
    while (attempted_query_count < queries.size() &&
           prefetch_cost < kMaxBatchPrefetchCost) {
      answer_query(queries[attempted_query_count++]);
    }
  }

  void answer_query(QueryStep& step) {
    RequestArena arena;
    const proto::MetadataRequest* request = arena.parse_request(step.call);
    if (request == nullptr) return;
    std::optional<Response> response =
        try_serve_query(*term, step.call.get_principal(), request->query());
    if (!response) return;
    if (!response->has_error()) {
      response->get_value().set_group_version(group_version);
      prefetch_cost += response->get_value().query_result().prefetch_cost();
    }
    step.reply = std::make_unique<EncodedReply>(
        encode_result(step.call.get_request_id(), *response));
  }

  void encode_mutation_reply(ReplyStep& step, std::string_view result) const {
    const PendingUpdate update = std::move(step.update);
    proto::MetadataResponse rest;
    rest.set_group_version(group_version);
    if (term->is_active()) {
      prefetch_updated_keys(*term, update, *rest.mutable_prefetched_keys());
    }
    // A parser merges concatenated messages.
    std::string message(result);
    rest.AppendToString(&message);
    step.reply = std::make_unique<EncodedReply>(encode_frame(
        {.request_id = step.call.get_request_id()}, to_bytes(message)));
  }

  void finish_steps() {
    for (const ProposalStep& step : proposals) {
      if (step.mutation) prefetch_command(step.mutation->command);
    }
    for (ProposalStep& step : proposals) {
      if (!step.mutation || !term->direct_mutations.try_propose(
                                step.call, *step.mutation, start_time)) {
        std::move(step.call).run_handler();
      }
    }
    send_replies(replies);
    for (QueryStep& step : std::span(queries).subspan(attempted_query_count)) {
      term->requests.add_query(std::move(step.call));
    }
    while (queries.size() > attempted_query_count) queries.pop_back();
    send_replies(queries);
  }

  std::shared_ptr<LeaderTerm> term;
  TimePoint start_time;
  std::vector<QueryStep> queries;
  size_t attempted_query_count = 0;
  size_t prefetch_cost = 0;
  std::vector<ProposalStep> proposals;
  std::vector<ReplyStep> replies;
  std::string responses;
  uint64_t group_version = 0;
  bool should_recall_early = false;
};

void RequestBatcher::add_query(ServerCall&& call) {
  std::vector<QueryStep>& queries = get_open_batch().queries;
  queries.reserve(kMaxBatchSize);
  queries.push_back({std::move(call)});
}

void RequestBatcher::add_mutation(ServerCall&& call) {
  std::vector<ProposalStep>& proposals = get_open_batch().proposals;
  proposals.reserve(kMaxBatchSize / 2);
  proposals.push_back({std::move(call)});
}

void RequestBatcher::add_reply(ServerCall&& call, PendingUpdate&& update,
                               const proto::MetadataResponse& response) {
  Batch& batch = get_open_batch();
  const size_t offset = batch.responses.size();
  response.AppendToString(&batch.responses);
  batch.replies.reserve(kMaxBatchSize);
  batch.replies.push_back(
      {std::move(call), std::move(update), batch.responses.size() - offset});
}

RequestBatcher::Batch& RequestBatcher::get_open_batch() {
  if (open_batch_ == nullptr || open_batch_->get_size() == kMaxBatchSize) {
    auto batch = std::make_unique<Batch>();
    batch->term = term_.shared_from_this();
    batch->start_time = term_.runtime.get_time();
    open_batch_ = batch.get();
    term_.runtime.spawn(run_batch(std::move(batch)));
  }
  return *open_batch_;
}

Task<void> RequestBatcher::run_batch(std::unique_ptr<Batch> batch) {
  const auto close_batch = [&] {
    if (open_batch_ == batch.get()) open_batch_ = nullptr;
    batch->capture_term();
    return kStepDuration * static_cast<int64_t>(batch->get_size());
  };
  const auto run_steps = [&] { batch->run_steps(); };
  if (batch->get_size() >= min_parallel_count_ &&
      batch_count_ < kMaxBatchCount) {
    COUNT_EVENT("metadata_server.parallel_query_batch");
    ++batch_count_;
    co_await readers_.read_state(close_batch, run_steps);
    --batch_count_;
  } else {
    close_batch();
    run_steps();
  }
  process_metrics.mutation_stages.batch.record_duration(
      term_.runtime.get_time() - batch->start_time, batch->get_size());
  batch->finish_steps();
}

}  // namespace arenafs::metadata_server
