#pragma once

#include <functional>
#include <string>

#include "net/server.h"
#include "protocol/block.pb.h"
#include "raft/witness/watermark_message.h"

namespace arenafs::metadata_server {

// The watermark requests of a block server, served from memory.
class WatermarkServer {
 public:
  WatermarkServer(Runtime& runtime, const Key& cluster_key,
                  std::string volume_id, const std::string& address,
                  uint64_t uuid = 1)
      : server_(runtime, cluster_key, std::move(volume_id)), uuid_(uuid) {
    server_.add_service<proto::BlockRequest, proto::BlockResponse>(
        ServiceId::kBlock,
        std::bind_front(&WatermarkServer::handle_request, this));
    server_.listen(address).get_value();
  }

  // While it is set, no raise becomes durable.
  bool is_stalled = false;

 private:
  Task<Result<Reply<proto::BlockResponse>>> handle_request(
      const Principal& /*principal*/, proto::BlockRequest request,
      Buffer /*payload*/) {
    if (!request.has_raise_watermark() &&
        request.raise_witness().uuid() != uuid_ &&
        request.read_witness_uuid() != uuid_ &&
        !request.has_store_retired_names()) {
      co_return Error{ErrorCode::kNotFound, "no LUN has that uuid"};
    }
    watermark_ = raft::merge_watermarks(
        watermark_,
        raft::decode_watermark(request.raise_witness().watermark()));
    if (!is_stalled) durable_watermark_ = watermark_;
    Reply<proto::BlockResponse> reply;
    proto::WitnessState& state = *reply.message.add_witnesses();
    state.set_uuid(uuid_);
    *state.mutable_watermark() = raft::encode_watermark(watermark_);
    *state.mutable_durable_watermark() =
        raft::encode_watermark(durable_watermark_);
    co_return reply;
  }

  Server server_;
  const uint64_t uuid_;
  raft::Watermark watermark_;
  raft::Watermark durable_watermark_;
};

}  // namespace arenafs::metadata_server
