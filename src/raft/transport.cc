#include "raft/transport.h"

#include <spdlog/spdlog.h>

#include "base/counter.h"
#include "raft/storage/snapshot_file.h"

namespace arenafs::raft {
namespace {

Duration get_call_timeout(const wire::Request& request, const Timing& timing) {
  if (request.has_append()) return 2 * timing.stall_timeout;
  if (request.has_snapshot()) return 5 * timing.stall_timeout;
  return timing.election_timeout;
}

}  // namespace

Transport::Transport(ReplicaContext& context, const Key& cluster_key,
                     WatermarkStore& watermark_store)
    : context_(context),
      watermark_store_(watermark_store),
      credentials_(
          derive_credentials(cluster_key, context.options.volume_id,
                             {Role::kMetadataServer, context.options.name})),
      addresses_(context.options.members) {}

Transport::Peer& Transport::get_peer(const PeerRequest& request) {
  const std::string& address =
      addresses_.resolve_replica_address(request.get_member());
  Peer& peer = peers_[address];
  if (peer.control_channel == nullptr) {
    peer.control_channel =
        std::make_unique<Channel>(context_.runtime, credentials_, address);
    peer.data_channel =
        std::make_unique<Channel>(context_.runtime, credentials_, address);
  }
  return peer;
}

void Transport::send_requests(Outbox outbox) {
  for (PeerRequest& request : outbox.peer_requests) {
    context_.runtime.spawn(run_peer_request(std::move(request)));
  }
  for (const WatermarkRequest& request : outbox.watermark_requests) {
    context_.runtime.spawn(run_watermark_request(request));
  }
}

// An expiry on the follower's clock does not grow with the delay of the
// message.
void Transport::attach_epoch_lease(PeerRequest& request) {
  const Peer& peer = get_peer(request);
  const TimePoint expiry = watermark_store_.get_epoch_expiry();
  if (peer.incarnation == 0 || expiry <= peer.local_time) return;
  const Duration duration = expiry - peer.local_time;
  // The two clock rates differ by under 3%.
  const TimePoint remote_expiry = peer.remote_time + duration - duration / 32;
  wire::EpochLease& lease =
      *request.message.mutable_heartbeat()->mutable_epoch_lease();
  lease.set_follower_incarnation(peer.incarnation);
  lease.set_expiry_ns(remote_expiry.time_since_epoch().count());
}

Task<void> Transport::run_peer_request(PeerRequest request) {
  request.message.set_format_id(context_.format.get_id());
  if (request.message.has_heartbeat()) attach_epoch_lease(request);
  Task<Result<wire::Response>> task =
      request.message.has_snapshot() ? send_snapshot(request)
      : request.load_limit != 0      ? send_stored_entries(request)
                                     : call_peer(request);
  const Result<wire::Response> response = co_await task;
  if (request.message.has_heartbeat() || request.message.has_vote()) {
    state_size_limits_[request.get_member().name()] =
        response.has_error() ? 0 : response.get_value().state_size_limit();
  }
  if (request.message.has_heartbeat() && !response.has_error()) {
    // After the peer's power loss, calls on the old connection only time out.
    Peer& peer = get_peer(request);
    peer.remote_time = TimePoint(Duration(response.get_value().time_ns()));
    peer.local_time = context_.runtime.get_time();
    const uint64_t incarnation = response.get_value().incarnation();
    const uint64_t old_incarnation =
        std::exchange(peer.incarnation, incarnation);
    if (old_incarnation != 0 && old_incarnation != incarnation) {
      peer.data_channel->disconnect();
    }
  }
  if (response.has_error(ErrorCode::kNotPermitted)) {
    if (exclusion_message_.empty())
      spdlog::warn("{}", response.get_error().message);
    exclusion_message_ = response.get_error().message;
  }
  context_.update_core().handle_response(
      request, response.has_error() ? nullptr : &response.get_value());
  if (request.message.has_append()) {
    context_.core->get_state().log.recycle_entries(
        *request.message.mutable_append());
  }
}

Task<Result<wire::Response>> Transport::call_peer(const PeerRequest& request) {
  const wire::Request& message = request.message;
  Peer& peer = get_peer(request);
  Channel& channel = message.has_append() || message.has_snapshot()
                         ? *peer.data_channel
                         : *peer.control_channel;
  const TimePoint deadline = context_.runtime.get_time() +
                             get_call_timeout(message, context_.options.timing);
  CO_ASSIGN_OR_RETURN(Reply<wire::Response> reply,
                      co_await channel.call<wire::Response>(ServiceId::kRaft,
                                                            message, deadline));
  if (!FormatIdentity::is_response_usable(message, reply.message)) {
    co_return make_error(ErrorCode::kNotPermitted,
                         "{} has no state, and has a term of a later store "
                         "epoch: unless a restore has run, restart it with an "
                         "empty directory",
                         request.get_member().name());
  }
  co_return std::move(reply.message);
}

Result<void> Transport::check_leadership(const PeerRequest& request) const {
  if (context_.core->get_leadership() != nullptr &&
      context_.core->get_state().activity_id == request.activity_id) {
    return {};
  }
  return make_error(ErrorCode::kNotLeader, "term={} has ended",
                    request.message.term());
}

Task<Result<wire::Response>> Transport::send_stored_entries(
    PeerRequest& request) {
  COUNT_EVENT("raft.stored_entries_sent");
  CO_RETURN_IF_ERROR(check_leadership(request));
  wire::EntryBatch& batch = *request.message.mutable_append();
  const Result<void> result =
      co_await context_.log_store.read_entries(request.load_limit, batch);
  // Another leader can have replaced the entries meanwhile.
  CO_RETURN_IF_ERROR(check_leadership(request));
  const TermMap& terms = context_.core->get_state().log.get_terms();
  if (result.has_error() &&
      batch.previous().index() >= terms.get_base().index) {
    context_.fail_storage(result.get_error());
  }
  if (result.has_error()) co_return result.get_error();
  co_return co_await call_peer(request);
}

Task<Result<wire::Response>> Transport::send_snapshot(PeerRequest& request) {
  COUNT_EVENT("raft.snapshot_transfer_started");
  SnapshotFileReader reader(context_.directory);
  wire::SnapshotChunk& chunk = *request.message.mutable_snapshot();
  while (true) {
    const Result<void> result = co_await reader.read_chunk(chunk);
    if (result.has_error()) context_.fail_storage(result.get_error());
    CO_RETURN_IF_ERROR(check_leadership(request));
    CO_ASSIGN_OR_RETURN(wire::Response response, co_await call_peer(request));
    if (!chunk.has_data() || response.outcome() != wire::Response::ACCEPTED) {
      co_return std::move(response);
    }
  }
}

Task<void> Transport::run_watermark_request(WatermarkRequest request) {
  const TimePoint deadline =
      context_.runtime.get_time() + context_.options.timing.stall_timeout;
  const WatermarkResponse response = co_await watermark_store_.call_witnesses(
      request.configuration, request.raised_value, request.must_reload,
      deadline);
  if (!response.quorum_value) COUNT_EVENT("raft.watermark_unavailable");
  context_.update_core().complete_watermark_request(request, response);
}

}  // namespace arenafs::raft
