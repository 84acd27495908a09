// A replica's calls to a witness of a TestCluster.
#pragma once

#include "block_server/test_cluster.h"
#include "raft/witness/watermark_message.h"

namespace arenafs::block {

inline uint64_t read_lun_uuid(TestCluster& cluster) {
  return decode_label(to_bytes(cluster.read_medium(kLabelOffset)))
      .get_value()
      .uuid();
}

inline TestCluster::PendingCall start_witness_raise(
    TestCluster& cluster, const raft::Watermark& watermark) {
  proto::BlockRequest request;
  request.mutable_raise_witness()->set_uuid(read_lun_uuid(cluster));
  *request.mutable_raise_witness()->mutable_watermark() =
      raft::encode_watermark(watermark);
  return cluster.start_call(request, {}, {Role::kMetadataServer, "store"});
}

inline raft::Watermark get_durable_value(
    const TestCluster::CallResult& result) {
  if (result.has_error()) return {};
  return raft::decode_watermark(
      result.get_value().message.witnesses(0).durable_watermark());
}

// Returns whether the first LUN has stored `watermark`.
inline bool raise_witness(TestCluster& cluster,
                          const raft::Watermark& watermark) {
  return raft::covers_watermark(get_durable_value(cluster.finish_call(
                                    start_witness_raise(cluster, watermark))),
                                watermark);
}

inline proto::Watermark read_witness(TestCluster& cluster) {
  proto::BlockRequest request;
  request.set_read_witness_uuid(read_lun_uuid(cluster));
  return cluster.run_call(request, {}, {Role::kMetadataServer, "store"})
      .get_value()
      .message.witnesses(0)
      .watermark();
}

}  // namespace arenafs::block
