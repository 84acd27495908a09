#pragma once

#include <google/protobuf/arena.h>

#include <array>

#include "net/server_call.h"
#include "protocol/metadata.pb.h"

namespace arenafs::metadata_server {

// Holds the messages of a typical request, so that parsing allocates nothing.
class RequestArena {
 public:
  template <typename Message>
  Message& create_message() {
    return *google::protobuf::Arena::CreateMessage<Message>(&arena_);
  }

  // Returns null if the request is malformed.
  proto::MetadataRequest* parse_request(const ServerCall& call) {
    auto& request = create_message<proto::MetadataRequest>();
    return parse_message(call.get_message(), request).has_error() ? nullptr
                                                                  : &request;
  }

 private:
  alignas(std::max_align_t) std::array<char, 2 * kKiB> block_;
  google::protobuf::Arena arena_{block_.data(), block_.size()};
};

}  // namespace arenafs::metadata_server
