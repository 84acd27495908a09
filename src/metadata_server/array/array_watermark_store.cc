#include "metadata_server/array/array_watermark_store.h"

#include "base/counter.h"
#include "base/store_epoch.h"
#include "raft/witness/watermark_message.h"
#include "runtime/synchronization.h"

namespace arenafs::metadata_server {
namespace {

// Bounds the calls that accumulate on a block server that does not answer.
constexpr size_t kMaxPendingRaiseCount = 16;
// After an answer of a server with a slow array, a raise waits this long for a
// durable copy on another.
constexpr Duration kDurableCopyWait = 50ms;
// A leaving witness is often dead.
constexpr Duration kLeavingWitnessWait = 250ms;

Error add_server_name(const std::string& name, const Error& error) {
  return make_error(error.code, "block server {}: {}", name, error.message);
}

}  // namespace

struct ArrayWatermarkStore::Raise {
  explicit Raise(Scheduler& scheduler) : finished(scheduler) {}

  proto::BlockRequest request;
  TimePoint deadline;
  size_t pending_count = 0;
  bool is_received = false;
  // A server has failed the raise, and holds it in memory.
  bool has_write_failure = false;
  // Success once any server has succeeded.
  Result<void> result =
      make_error(ErrorCode::kUnavailable, "no block server is answering");
  Condition finished;
};

ArrayWatermarkStore::ArrayWatermarkStore(
    Runtime& runtime, Credentials credentials,
    const std::vector<BlockServerConfig>& servers)
    : runtime_(runtime),
      credentials_(std::move(credentials)),
      addresses_(servers) {}

ArrayWatermarkStore::BlockServer& ArrayWatermarkStore::get_server(
    const raft::GroupMember& witness) {
  addresses_.forget_addresses(witness.name, witness.former_addresses);
  const std::string& address =
      addresses_.resolve_address(witness.name, witness.address);
  BlockServer& server = servers_[{witness.name, address}];
  if (server.channel == nullptr) {
    server = {witness.name,
              std::make_unique<Channel>(runtime_, credentials_, address)};
  }
  return server;
}

Task<Result<void>> ArrayWatermarkStore::raise_watermark(
    raft::Watermark watermark, std::vector<raft::GroupMember> witnesses,
    TimePoint deadline) {
  const auto raise = std::make_shared<Raise>(runtime_);
  *raise->request.mutable_raise_watermark() = raft::encode_watermark(watermark);
  raise->request.set_allows_pending_raise(true);
  raise->request.set_sender_address(own_address_);
  raise->deadline = deadline;
  for (const raft::GroupMember& witness : witnesses) {
    BlockServer& server = get_server(witness);
    if (server.pending_raise_count == kMaxPendingRaiseCount) continue;
    ++server.pending_raise_count;
    ++raise->pending_count;
    runtime_.spawn(raise_on_server(server, raise));
  }
  if (raise->pending_count > 0) co_await raise->finished.wait();
  const TimePoint end_time =
      std::min(deadline, runtime_.get_time() + kDurableCopyWait);
  while (raise->result.has_error() && raise->pending_count > 0 &&
         runtime_.get_time() < end_time) {
    co_await raise->finished.wait(end_time);
  }
  if (raise->result.has_error() && raise->is_received) {
    co_return Error{ErrorCode::kWouldBlock,
                    "the array is still writing the watermark"};
  }
  co_return raise->result;
}

Task<Result<raft::Watermark>> ArrayWatermarkStore::read_watermark(
    std::vector<raft::GroupMember> witnesses, TimePoint deadline) {
  std::vector<Task<Result<raft::Watermark>>> reads;
  reads.reserve(witnesses.size());
  for (const raft::GroupMember& witness : witnesses) {
    BlockServer& server = get_server(witness);
    const TimePoint leaving_deadline =
        std::min(deadline, runtime_.get_time() + kLeavingWitnessWait);
    reads.push_back(read_from_server(
        server, witness.is_leaving ? leaving_deadline : deadline));
  }
  const std::vector<Result<raft::Watermark>> answers =
      co_await collect_all(runtime_, std::move(reads));
  raft::Watermark watermark;
  for (size_t index = 0; index < answers.size(); ++index) {
    const Result<raft::Watermark>& answer = answers[index];
    // The servers that have taken over its LUNs answer for it.
    if (answer.has_error() && witnesses[index].is_leaving) continue;
    if (answer.has_error()) co_return answer;
    watermark = raft::merge_watermarks(watermark, answer.get_value());
  }
  co_return watermark;
}

void ArrayWatermarkStore::record_answer(const proto::Watermark& watermark) {
  observations_.highest =
      raft::merge_watermarks(observations_.highest.value_or(raft::Watermark()),
                             raft::decode_watermark(watermark));
}

Task<void> ArrayWatermarkStore::raise_on_server(BlockServer& server,
                                                std::shared_ptr<Raise> raise) {
  const TimePoint start_time = runtime_.get_time();
  const auto reply = co_await server.channel->call<proto::BlockResponse>(
      ServiceId::kBlock, raise->request, raise->deadline);
  const raft::Watermark requested =
      raft::decode_watermark(raise->request.raise_watermark());
  bool is_epoch_confirmed = !reply.has_error();
  // The server's watermark tells whether a restore has ended this store epoch,
  // or its LUNs only fail to write.
  if (reply.has_error()) {
    const auto stored = co_await read_from_server(server, raise->deadline);
    is_epoch_confirmed = !stored.has_error() &&
                         get_store_epoch(stored.get_value().claimed_term) <=
                             get_store_epoch(requested.claimed_term);
    raise->has_write_failure |=
        is_epoch_confirmed &&
        raft::covers_watermark(stored.get_value(), requested);
  }
  if (is_epoch_confirmed) {
    epoch_confirmation_time_ = std::max(epoch_confirmation_time_, start_time);
  }
  --server.pending_raise_count;
  --raise->pending_count;
  if (!reply.has_error()) {
    const proto::BlockResponse& response = reply.get_value().message;
    record_answer(response.watermark());
    const raft::Watermark durable =
        raft::decode_watermark(response.durable_watermark());
    observations_.durable =
        raft::merge_watermarks(observations_.durable, durable);
    raise->is_received = true;
    if (raft::covers_watermark(durable, requested)) raise->result = {};
  } else if (raise->result.has_error()) {
    COUNT_EVENT("metadata_server.watermark_raise_failed");
    raise->result = add_server_name(server.name, reply.get_error());
  }
  if (raise->pending_count == 0 && raise->has_write_failure &&
      !raise->is_received) {
    write_failure_time_ = std::max(write_failure_time_, start_time);
  }
  if (raise->is_received || raise->pending_count == 0) {
    raise->finished.notify_all();
  }
}

Task<Result<raft::Watermark>> ArrayWatermarkStore::read_from_server(
    BlockServer& server, TimePoint deadline) {
  proto::BlockRequest request;
  request.mutable_get_watermark();
  const auto reply = co_await server.channel->call<proto::BlockResponse>(
      ServiceId::kBlock, request, deadline);
  if (reply.has_error()) {
    co_return add_server_name(server.name, reply.get_error());
  }
  const proto::Watermark& watermark = reply.get_value().message.watermark();
  record_answer(watermark);
  co_return raft::decode_watermark(watermark);
}

}  // namespace arenafs::metadata_server
