// Writes frames to a Server or a Channel, before or after the handshake.
#include "base/checksum.h"
#include "net/handshake.h"
#include "net/server.h"
#include "tests/fuzz/damage.h"
#include "tests/fuzz/harness.h"
#include "tests/fuzz/servers.h"

namespace arenafs::fuzz {
namespace {

using EchoReply = Result<Reply<proto::BlockRequest>>;

void recompute_frame_checksums(MutableByteSpan frame) {
  FrameHeader header;
  std::memcpy(&header, frame.data(), sizeof(header));
  const ByteSpan body = frame.subspan(sizeof(header));
  header.message_checksum = compute_checksum(
      body.first(std::min<size_t>(header.message_size, body.size())));
  header.header_checksum = compute_header_checksum(header);
  std::memcpy(frame.data(), &header, sizeof(header));
}

Buffer encode_input_frame(const Frame& frame) {
  const auto* field =
      Frame::descriptor()->FindFieldByNumber(frame.message_case());
  const Buffer message =
      field == nullptr
          ? Buffer()
          : serialize_message(Frame::GetReflection()->GetMessage(frame, field));
  const EncodedFrame encoded = encode_frame(
      {.service_id = static_cast<uint16_t>(frame.service_id()),
       .error_code = frame.error_code(),
       .request_id = frame.request_id()},
      message.get_span(), {Buffer::copy_from(to_bytes(frame.payload()))});
  const std::string bytes =
      std::string(to_string_view(encoded.prefix.get_span())) + frame.payload();
  return apply_damage(frame.damage(), Buffer::copy_from(to_bytes(bytes)),
                      recompute_frame_checksums);
}

// Both ends of the connection under test, and the peer that sends the input.
class StreamRun {
 public:
  StreamRun(const StreamInput& input, bool is_authenticated)
      : input_(input), is_authenticated_(is_authenticated) {}

  // Returns whether the first frame that the input provokes is not an error.
  bool run_input() { return input_.is_server() ? run_channel() : run_server(); }

 private:
  bool run_server() {
    auto& server = server_process_.create_object<Server>(
        server_process_, kClusterKey, kVolumeId);
    server.add_service<proto::BlockRequest, proto::BlockRequest>(
        ServiceId::kBlock, std::bind_front(&StreamRun::echo_request, this));
    server.listen(kBlockServerAddress).get_value();
    simulation_.start_task(caller_process_, connect_peer());
    simulation_.advance_clock(10ms);
    CHECK(is_authenticated_ || request_count_ == 0,
          "a request of an unauthenticated peer reached its handler");
    CHECK(!call_server().has_error(), "the input broke another connection");
    return is_accepted_;
  }

  bool run_channel() {
    const std::unique_ptr<Listener> listener =
        server_process_.get_network().listen(kBlockServerAddress).get_value();
    simulation_.start_task(server_process_, accept_peer(*listener));
    const EchoReply reply = call_server();
    simulation_.advance_clock(10ms);
    server_process_.crash();
    CHECK(is_authenticated_ || reply.has_error(),
          "a reply of an unauthenticated server reached the caller");
    return is_authenticated_ ? !reply.has_error() : is_accepted_;
  }

  EchoReply call_server() {
    auto& channel = caller_process_.create_object<Channel>(
        caller_process_, credentials_, kBlockServerAddress);
    return simulation_.run_task(caller_process_,
                                channel.call<proto::BlockRequest>(
                                    ServiceId::kBlock, proto::BlockRequest(),
                                    caller_process_.get_time() + 1s));
  }

  Task<EchoReply> echo_request(const Principal& /*principal*/,
                               proto::BlockRequest request, Buffer payload) {
    ++request_count_;
    co_return Reply<proto::BlockRequest>{std::move(request),
                                         std::move(payload)};
  }

  Task<Result<void>> connect_peer() {
    CO_ASSIGN_OR_RETURN(const std::unique_ptr<Stream> stream,
                        co_await caller_process_.get_network().connect(
                            kBlockServerAddress, kNoDeadline));
    FrameReader reader(caller_process_, *stream);
    if (is_authenticated_) {
      CO_RETURN_IF_ERROR(co_await authenticate_server(caller_process_, *stream,
                                                      reader, credentials_));
    }
    co_return co_await exchange_frames(*stream, reader);
  }

  Task<Result<void>> accept_peer(Listener& listener) {
    CO_ASSIGN_OR_RETURN(const std::unique_ptr<Stream> stream,
                        co_await listener.accept());
    FrameReader reader(server_process_, *stream);
    if (is_authenticated_) {
      CO_RETURN_IF_ERROR(co_await authenticate_caller(server_process_, *stream,
                                                      reader, kClusterKey,
                                                      credentials_.volume_id));
    }
    // The request or the hello.
    CO_RETURN_IF_ERROR(co_await reader.read_frame());
    co_return co_await exchange_frames(*stream, reader);
  }

  Task<Result<void>> exchange_frames(Stream& stream, FrameReader& reader) {
    BufferList buffers;
    for (const Frame& frame : input_.frames()) {
      buffers.push_back(encode_input_frame(frame));
    }
    CO_RETURN_IF_ERROR(co_await stream.write_all(buffers));
    CO_ASSIGN_OR_RETURN(const ReceivedFrame frame,
                        co_await reader.read_frame());
    is_accepted_ = frame.header.error_code == 0;
    while (true) CO_RETURN_IF_ERROR(co_await reader.read_frame());
  }

  const StreamInput& input_;
  const bool is_authenticated_;
  const Credentials credentials_ = get_credentials({Role::kMount, "node"});
  uint64_t request_count_ = 0;
  bool is_accepted_ = false;
  Simulation simulation_;
  SimulatedProcess& server_process_ = simulation_.start_process("block");
  SimulatedProcess& caller_process_ = simulation_.start_process("caller");
};

template <bool kIsAuthenticated>
bool run_stream(const StreamInput& input) {
  return StreamRun(input, kIsAuthenticated).run_input();
}

}  // namespace

std::vector<Harness> make_stream_harnesses() {
  const std::string request =
      "frames <service_id: 3 request_id: 1 payload: 'data'"
      "        request <read <ranges <length: 1>>>"
      "        damage <edits <offset: 8>>>";
  const std::string proof(32, 'p');
  return {
      make_harness("frames", run_stream<true>,
                   {request + request, "is_server: true " + request}),
      make_harness(
          "handshake", run_stream<false>,
          {fmt::format("frames <hello <volume_id: '{0}' role: 4 name: 'node'"
                       "               caller_nonce: '{1}'> damage <edits <>>>"
                       "frames <response <caller_proof: '{1}'>> {2}",
                       kVolumeId, proof, request),
           fmt::format("is_server: true frames <damage <edits <>> challenge <"
                       "  server_nonce: '{0}' server_proof: '{0}'>> {1}",
                       proof, request)})};
}

}  // namespace arenafs::fuzz
