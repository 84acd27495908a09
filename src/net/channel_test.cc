#include "net/channel.h"

#include <gmock/gmock.h>

#include "net/connection_group.h"
#include "net/handshake.h"
#include "net/server.h"
#include "protocol/types.pb.h"
#include "simulation/simulation.h"

namespace arenafs {
namespace {

using testing::HasSubstr;

// The request's `name` selects the behaviour of the handler.
using Message = proto::ExtendedAttribute;
using CallResult = Result<Reply<Message>>;

constexpr Key kClusterKey{1, 2, 3};
constexpr const char* kAddress = "server:1";

Credentials make_credentials(const Key& cluster_key = kClusterKey,
                             std::string volume_id = "volume") {
  return derive_credentials(cluster_key, std::move(volume_id),
                            {Role::kMount, "render1"});
}

Message make_message(const std::string& action, const std::string& value = "") {
  Message message;
  message.set_name(action);
  message.set_value(value);
  return message;
}

EncodedFrame encode_request(const std::string& action) {
  return encode_frame({.service_id = 1},
                      serialize_message(make_message(action)).get_span());
}

Task<CallResult> handle_request(Runtime& runtime,
                                std::vector<std::string>& received_values,
                                const Principal& principal, Message request,
                                Buffer payload) {
  received_values.push_back(request.value());
  if (request.name() == "fail") co_return make_error(ErrorCode::kBusy, "busy");
  if (request.name() == "wait") co_await runtime.sleep_for(1h);
  if (request.name() == "delay") {
    co_await runtime.sleep_for(1s * std::stoi(request.value()));
  }
  if (request.name() == "large") payload = Buffer::allocate_zeroed(kMiB);
  if (request.name() == "oversized") {
    payload = Buffer::allocate_zeroed(kMaxPayloadSize + 1);
  }
  request.set_name(principal.name);
  co_return Reply<Message>{std::move(request), std::move(payload)};
}

Task<CallResult> call_server(Runtime& runtime, Channel& channel,
                             Message request, BufferList payload,
                             Duration timeout) {
  co_return co_await channel.call<Message>(
      ServiceId::kRaft, request, runtime.get_time() + timeout, payload);
}

// The parameter tells whether the server groups its connections.
class ChannelTest : public testing::TestWithParam<bool> {
 protected:
  uint64_t max_request_bytes_ = UINT64_MAX;

  ChannelTest() {
    start_server();
    use_credentials(make_credentials());
  }

  void start_server() {
    server_ = &simulation_.start_process("server");
    auto& server =
        server_->create_object<Server>(*server_, kClusterKey, "volume");
    server.add_service<Message, Message>(
        ServiceId::kRaft, std::bind_front(handle_request, std::ref(*server_),
                                          std::ref(received_values_)));
    server.set_filter(ServiceId::kRaft, [](ServerCall call) {
      if (call.get_principal().name == "bulk") {
        call.get_connection().mark_as_bulk();
      }
      std::move(call).run_handler();
    });
    server.limit_request_bytes(max_request_bytes_);
    if (GetParam()) server.group_connections(Role::kMount);
    ASSERT_FALSE(server.listen(kAddress).has_error());
  }

  void use_credentials(const Credentials& credentials) {
    channel_ = &caller_.create_object<Channel>(caller_, credentials, kAddress);
  }

  Task<CallResult> make_call(Message request, BufferList payload = {},
                             Duration timeout = 10s) {
    return call_server(caller_, *channel_, std::move(request),
                       std::move(payload), timeout);
  }

  CallResult call(const std::string& action, BufferList payload = {},
                  Duration timeout = 10s) {
    return simulation_.run_task(
        caller_, make_call(make_message(action), std::move(payload), timeout));
  }

  void open_raw_stream(bool is_authenticated) {
    stream_ = caller_
                  .create_object<std::unique_ptr<Stream>>(
                      simulation_
                          .run_task(caller_, caller_.get_network().connect(
                                                 kAddress, kNoDeadline))
                          .get_value())
                  .get();
    reader_ = &caller_.create_object<FrameReader>(caller_, *stream_);
    if (!is_authenticated) return;
    ASSERT_FALSE(
        simulation_
            .run_task(caller_, authenticate_server(caller_, *stream_, *reader_,
                                                   make_credentials()))
            .has_error());
  }

  void write_raw_bytes(const BufferList& buffers) {
    ASSERT_FALSE(
        simulation_.run_task(caller_, stream_->write_all(buffers)).has_error());
  }

  Result<ReceivedFrame> read_raw_frame(Duration timeout = 1s) {
    return simulation_.run_task(caller_, reader_->read_frame(), timeout);
  }

  std::vector<std::string> received_values_;
  Simulation simulation_;
  SimulatedProcess& caller_ = simulation_.start_process("caller");
  SimulatedProcess* server_ = nullptr;
  Channel* channel_ = nullptr;
  Stream* stream_ = nullptr;
  FrameReader* reader_ = nullptr;
};

using GroupedChannelTest = ChannelTest;

TEST_P(ChannelTest, PayloadsOfAllConnectionsAreBounded) {
  server_->crash();
  max_request_bytes_ = 4 * kMiB;
  start_server();
  for (int connection = 0; connection < 4; ++connection) {
    use_credentials(make_credentials());
    for (int index = 0; index < 8; ++index) {
      simulation_.start_task(caller_,
                             make_call(make_message("delay", "2"),
                                       {Buffer::allocate_zeroed(kMiB)}, 100s));
    }
  }
  simulation_.advance_clock(1s);
  // Each connection can exceed the limit by one request.
  if (!GetParam()) {
    EXPECT_LE(received_values_.size(), 4 + 4);
  }
  use_credentials(make_credentials());
  EXPECT_FALSE(call("echo", {}, 100ms).has_error());
  simulation_.advance_clock(30s);
  EXPECT_EQ(received_values_.size(), 4 * 8 + 1);
}

INSTANTIATE_TEST_SUITE_P(, ChannelTest, testing::Bool());
INSTANTIATE_TEST_SUITE_P(, GroupedChannelTest, testing::Values(true));

TEST_P(ChannelTest, ReplyToEarlierPayloadRestartsTimeoutUpToALimit) {
  // Returns how many calls succeed, with a timeout of 1.4 s each.
  const auto count_successes = [&](const std::vector<int>& delay_seconds,
                                   const BufferList& payload) {
    std::vector<Task<CallResult>> calls;
    calls.reserve(delay_seconds.size());
    for (const int delay : delay_seconds) {
      calls.push_back(make_call(make_message("delay", std::to_string(delay)),
                                payload, 1400ms));
    }
    return std::ranges::count(
        simulation_.run_task(caller_, collect_all(caller_, std::move(calls))),
        false, [](const CallResult& result) { return result.has_error(); });
  };
  const BufferList payload = {Buffer::allocate_zeroed(1)};
  EXPECT_EQ(count_successes({1, 2, 3}, payload), 3);
  EXPECT_EQ(count_successes({1, 2, 3}, {}), 1);
  EXPECT_EQ(count_successes({1, 3}, payload), 1);
  EXPECT_EQ(count_successes({2, 1}, payload), 1);
  EXPECT_EQ(
      count_successes({1, 2, 3, 4, 5, 6, 7, 8, 9, 10, 11, 12, 13}, payload),
      11);
}

TEST_P(ChannelTest, TransfersPayloadsOfAnySize) {
  simulation_.get_network().get_options().fragment_probability = 0.7;
  for (const uint64_t size :
       {0UL, 1UL, 8 * kKiB - 1, 8 * kKiB, kMiB + 3, kMaxPayloadSize}) {
    const Buffer data = Buffer::allocate(size);
    caller_.fill_random(data.get_span());
    const Reply<Message> reply =
        call("echo", {data.get_slice(0, size / 2),
                      data.get_slice(size / 2, size - size / 2)})
            .get_value();
    EXPECT_EQ(reply.message.name(), "render1");
    EXPECT_TRUE(to_string_view(reply.payload.get_span()) ==
                to_string_view(data.get_span()));
  }
}

TEST_P(ChannelTest, ReturnsTheErrorOfTheHandler) {
  const CallResult result = call("fail");
  ASSERT_TRUE(result.has_error(ErrorCode::kBusy));
  EXPECT_EQ(result.get_error().message, "busy");
  // A lost connection also gives kUnavailable.
  const CallResult refusal = simulation_.run_task(
      caller_,
      channel_->call<Message>(ServiceId::kBlock, Message(), kNoDeadline));
  ASSERT_TRUE(refusal.has_error(ErrorCode::kUnavailable));
  EXPECT_TRUE(
      refusal.get_error().message.starts_with("the server has no service_id="));
}

TEST_P(ChannelTest, WaitingRequestsKeepTheirOrderAndBlockNoOther) {
  std::vector<std::string> expected_values;
  for (int index = 0; index < 2000; ++index) {
    expected_values.push_back(std::to_string(index));
    simulation_.start_task(
        caller_, make_call(make_message("wait", expected_values.back())));
  }
  expected_values.emplace_back();
  EXPECT_FALSE(call("echo", {}, 1s).has_error());
  EXPECT_EQ(received_values_, expected_values);
}

TEST_P(ChannelTest, RefusesWrongCredentials) {
  Credentials other_role = make_credentials();
  other_role.principal.role = Role::kAdministrator;
  Credentials other_name = make_credentials();
  other_name.principal.name = "render2";
  for (const Credentials& credentials :
       {make_credentials(Key{9}), other_role, other_name}) {
    use_credentials(credentials);
    EXPECT_TRUE(call("echo").has_error(ErrorCode::kUnauthenticated));
  }
  use_credentials(make_credentials(kClusterKey, "other"));
  const CallResult result = call("echo");
  ASSERT_TRUE(result.has_error(ErrorCode::kUnauthenticated));
  EXPECT_THAT(result.get_error().message, HasSubstr("volume_id=\"other\""));
  EXPECT_TRUE(received_values_.empty());
}

TEST_P(ChannelTest, ServerRunsNoRequestAfterAWrongProof) {
  open_raw_stream(/*is_authenticated=*/false);
  ASSERT_TRUE(
      simulation_
          .run_task(caller_, authenticate_server(caller_, *stream_, *reader_,
                                                 make_credentials(Key{9})))
          .has_error(ErrorCode::kUnauthenticated));
  write_raw_bytes({encode_request("echo").prefix});
  EXPECT_TRUE(read_raw_frame().has_error(ErrorCode::kUnavailable));
  EXPECT_TRUE(received_values_.empty());
}

TEST_P(ChannelTest, ServerReportsAnotherWireVersion) {
  open_raw_stream(/*is_authenticated=*/false);
  write_raw_bytes({encode_frame({.version = kWireVersion + 1}, {}).prefix});
  const auto reply = decode_reply(read_raw_frame().get_value());
  ASSERT_TRUE(reply.has_error(ErrorCode::kUnauthenticated));
  EXPECT_THAT(reply.get_error().message, HasSubstr("wire version"));
}

TEST_P(ChannelTest, SenderRefusesAnOversizedFrame) {
  EXPECT_TRUE(call("echo", {Buffer::allocate(kMaxPayloadSize + 1)})
                  .has_error(ErrorCode::kInvalidArgument));
  EXPECT_TRUE(call("oversized").has_error(ErrorCode::kInvalidArgument));
  EXPECT_FALSE(call("echo").has_error());
}

TEST_P(ChannelTest, ReceiverClosesOnAnOversizedFrame) {
  for (const bool is_authenticated : {false, true}) {
    open_raw_stream(is_authenticated);
    const Buffer payload =
        Buffer::allocate(is_authenticated ? kMaxPayloadSize + 1 : 1);
    write_raw_bytes({encode_frame({}, {}, {payload}).prefix});
    EXPECT_TRUE(read_raw_frame().has_error(ErrorCode::kUnavailable));
  }
}

TEST_P(ChannelTest, ReceiverClosesOnACorruptFrame) {
  for (const size_t offset :
       {offsetof(FrameHeader, message_size) + 1,
        offsetof(FrameHeader, request_id), sizeof(FrameHeader) + 3}) {
    open_raw_stream(/*is_authenticated=*/true);
    const Buffer bytes = encode_request("echo").prefix;
    bytes.data()[offset] ^= std::byte{1};
    write_raw_bytes({bytes});
    EXPECT_TRUE(read_raw_frame().has_error(ErrorCode::kUnavailable));
  }
  EXPECT_TRUE(received_values_.empty());
}

TEST_P(ChannelTest, ServerClosesASilentUnauthenticatedConnection) {
  open_raw_stream(/*is_authenticated=*/false);
  EXPECT_FALSE(call("echo", {}, 100ms).has_error());
  EXPECT_TRUE(read_raw_frame(6s).has_error(ErrorCode::kUnavailable));
}

TEST_P(ChannelTest, PeerThatReadsNoRepliesIsThrottledAlone) {
  constexpr size_t kRequestCount = 300;
  open_raw_stream(/*is_authenticated=*/true);
  write_raw_bytes(BufferList(kRequestCount, encode_request("large").prefix));
  simulation_.advance_clock(1s);
  EXPECT_LT(received_values_.size(), 100U);
  EXPECT_FALSE(call("echo", {}, 100ms).has_error());
  for (size_t index = 0; index < kRequestCount; ++index) {
    ASSERT_EQ(read_raw_frame().get_value().payload.size(), kMiB);
  }
}

TEST_P(ChannelTest, DeadlineEndsABlockedWriteAndTheSilentConnection) {
  ASSERT_FALSE(call("echo").has_error());
  server_->pause();
  const auto other_call =
      simulation_.start_task(caller_, make_call(make_message("echo"), {}, 1h));
  const Duration start_time = simulation_.get_time();
  EXPECT_TRUE(call("echo", {Buffer::allocate_zeroed(kMaxPayloadSize)}, 1s)
                  .has_error(ErrorCode::kTimeout));
  ASSERT_TRUE(
      simulation_.wait_until([&] { return other_call->has_value(); }, 1ms));
  EXPECT_LT(simulation_.get_time() - start_time, 1010ms);
  EXPECT_TRUE((*other_call)->has_error(ErrorCode::kUnavailable));
  server_->resume();
  EXPECT_FALSE(call("echo").has_error());
}

TEST_P(ChannelTest, TimeoutKeepsAResponsiveConnection) {
  ASSERT_FALSE(call("echo").has_error());
  const auto long_call =
      simulation_.start_task(caller_, make_call(make_message("wait"), {}, 2h));
  const auto short_call =
      simulation_.start_task(caller_, make_call(make_message("wait"), {}, 1s));
  ASSERT_FALSE(call("echo").has_error());
  ASSERT_TRUE(
      simulation_.wait_until([&] { return long_call->has_value(); }, 2h));
  EXPECT_TRUE((*short_call)->has_error(ErrorCode::kTimeout));
  EXPECT_FALSE((*long_call)->has_error());
}

TEST_P(ChannelTest, DisconnectEndsABlockedConnect) {
  simulation_.get_network().partition("caller", "server");
  const auto result =
      simulation_.start_task(caller_, make_call(make_message("echo")));
  simulation_.advance_clock(100ms);
  channel_->disconnect();
  ASSERT_TRUE(simulation_.wait_until([&] { return result->has_value(); }, 1ms));
  EXPECT_TRUE((*result)->has_error(ErrorCode::kUnavailable));
  simulation_.get_network().heal();
  EXPECT_FALSE(call("echo").has_error());
  EXPECT_EQ(received_values_.size(), 1U);
}

TEST_P(GroupedChannelTest, BulkConnectionsTakeTurnsAndDelayAnotherByOnePass) {
  constexpr size_t kConnectionCount = 256;
  constexpr size_t kCallsPerTurn = ConnectionGroup::kMaxRequestsPerTurn;
  constexpr size_t kCallsPerConnection = 3 * kCallsPerTurn;
  const auto start_calls = [&](Channel& channel, const std::string& value,
                               size_t call_count) {
    for (size_t index = 0; index < call_count; ++index) {
      simulation_.start_task(
          caller_,
          call_server(caller_, channel, make_message("echo", value), {}, 1h));
    }
  };
  std::vector<Channel*> channels;
  for (size_t index = 0; index < kConnectionCount; ++index) {
    channels.push_back(&caller_.create_object<Channel>(
        caller_,
        derive_credentials(kClusterKey, "volume", {Role::kMount, "bulk"}),
        kAddress));
    start_calls(*channels.back(), "", 1);
  }
  ASSERT_FALSE(call("echo").has_error());
  simulation_.advance_clock(1s);
  received_values_.clear();

  server_->pause();
  for (size_t index = 0; index < kConnectionCount; ++index) {
    start_calls(*channels[index], std::to_string(index), kCallsPerConnection);
  }
  simulation_.advance_clock(1s);
  start_calls(*channel_, "renewal", 1);
  simulation_.advance_clock(1s);
  server_->resume();
  simulation_.advance_clock(10s);

  ASSERT_EQ(received_values_.size(),
            kConnectionCount * kCallsPerConnection + 1);
  const auto get_first_index = [&](const std::string& value) -> size_t {
    return std::ranges::find(received_values_, value) -
           received_values_.begin();
  };
  constexpr size_t kCallsPerPass =
      Server::kGroupCount * ConnectionGroup::kBulkRequestLimit;
  EXPECT_LE(get_first_index("renewal"), kCallsPerPass);
  // Groups run independently, so a few second turns precede the last first one.
  for (size_t index = 0; index < kConnectionCount; ++index) {
    EXPECT_LE(get_first_index(std::to_string(index)),
              kConnectionCount * kCallsPerTurn + kCallsPerPass);
  }
}

TEST_P(ChannelTest, ReconnectsAfterARestart) {
  ASSERT_FALSE(call("echo").has_error());
  server_->crash();
  EXPECT_TRUE(call("echo").has_error(ErrorCode::kUnavailable));
  start_server();
  EXPECT_FALSE(call("echo").has_error());
}

}  // namespace
}  // namespace arenafs
