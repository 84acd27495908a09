// Tests the callers of a server that has another wire version.
#include <gmock/gmock.h>

#include "net/channel.h"
#include "net/frame_reader.h"
#include "net/replica_probe.h"
#include "protocol/types.pb.h"
#include "simulation/simulation.h"

namespace arenafs {
namespace {

constexpr const char* kAddress = "server:1";

Task<void> answer_handshakes(SimulatedProcess& process, Buffer reply) {
  const std::unique_ptr<Listener> listener =
      process.get_network().listen(kAddress).get_value();
  while (true) {
    const std::unique_ptr<Stream> stream =
        (co_await listener->accept()).get_value();
    FrameReader reader(process, *stream);
    BufferList buffers;
    buffers.push_back(reply);
    while (!(co_await reader.read_frame()).has_error()) {
      std::ignore = co_await stream->write_all(buffers);
    }
  }
}

// The parameter is the server's wire version.
class WireVersionTest : public testing::TestWithParam<uint16_t> {
 protected:
  void start_server(bool has_valid_checksum) {
    Buffer reply = encode_frame({.version = GetParam()}, {}).prefix;
    if (!has_valid_checksum) reply.data()[reply.size() - 1] ^= std::byte{1};
    SimulatedProcess& server = simulation_.start_process("server");
    server.spawn(answer_handshakes(server, std::move(reply)));
    simulation_.advance_clock(1ms);
  }

  Result<void> check_server_stopped() {
    return simulation_.run_task(
        caller_,
        check_replicas_stopped(caller_, credentials_,
                               {{.name = "server", .address = kAddress}}));
  }

  Simulation simulation_;
  SimulatedProcess& caller_ = simulation_.start_process("caller");
  const Credentials credentials_ =
      derive_credentials(Key{1}, "volume", {Role::kAdministrator, "admin"});
};

INSTANTIATE_TEST_SUITE_P(, WireVersionTest,
                         testing::Values(kWireVersion - 1, kWireVersion + 1));

TEST_P(WireVersionTest, CallerRefusesServerAndNamesBothVersions) {
  start_server(/*has_valid_checksum=*/true);
  auto& channel =
      caller_.create_object<Channel>(caller_, credentials_, kAddress);
  const proto::Empty request;
  const auto reply = simulation_.run_task(
      caller_, channel.call<proto::Empty>(ServiceId::kMetadata, request,
                                          caller_.get_time() + 10s));
  ASSERT_TRUE(reply.has_error(ErrorCode::kUnauthenticated));
  EXPECT_THAT(reply.get_error().message,
              testing::HasSubstr(
                  fmt::format("wire version mismatch: expected={} actual={}",
                              kWireVersion, GetParam())));
}

TEST_P(WireVersionTest, ReplicaCountsAsRunning) {
  start_server(/*has_valid_checksum=*/true);
  EXPECT_TRUE(check_server_stopped().has_error(ErrorCode::kBusy));
}

TEST_P(WireVersionTest, ServerOfAnotherProtocolIsNoReplica) {
  start_server(/*has_valid_checksum=*/false);
  EXPECT_FALSE(check_server_stopped().has_error());
}

}  // namespace
}  // namespace arenafs
