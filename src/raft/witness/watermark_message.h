// Converts a Watermark to and from the message of the block protocol.
#pragma once

#include "protocol/block.pb.h"
#include "raft/witness/watermark.h"

namespace arenafs::raft {

inline Watermark decode_watermark(const proto::Watermark& message) {
  return {message.claimed_term(),
          {message.term(), message.index()},
          message.may_lag()};
}

inline proto::Watermark encode_watermark(const Watermark& watermark) {
  proto::Watermark message;
  message.set_claimed_term(watermark.claimed_term);
  message.set_term(watermark.position.term);
  message.set_index(watermark.position.index);
  message.set_may_lag(watermark.may_lag);
  return message;
}

}  // namespace arenafs::raft
