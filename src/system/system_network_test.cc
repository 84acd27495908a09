#include <gtest/gtest.h>
#include <netinet/in.h>
#include <sys/resource.h>
#include <sys/socket.h>

#include "base/counter.h"
#include "runtime/stream_set.h"
#include "system/descriptor.h"
#include "system/system_runtime.h"

namespace arenafs {
namespace {

class SystemNetworkTest : public testing::Test {
 protected:
  // The bound socket reserves the port without listening on it.
  void SetUp() override {
    const int enable = 1;
    setsockopt(reservation_.get(), SOL_SOCKET, SO_REUSEADDR, &enable,
               sizeof(enable));
    sockaddr_in local{.sin_family = AF_INET,
                      .sin_addr = {htonl(INADDR_LOOPBACK)}};
    auto* generic = reinterpret_cast<sockaddr*>(&local);
    socklen_t length = sizeof(local);
    ASSERT_EQ(bind(reservation_.get(), generic, length), 0);
    ASSERT_EQ(getsockname(reservation_.get(), generic, &length), 0);
    address_ = fmt::format("127.0.0.1:{}", ntohs(local.sin_port));
  }

  Result<std::unique_ptr<Stream>> connect_stream() {
    return runtime_.run(runtime_.get_network().connect(address_, kNoDeadline));
  }

  void open_streams() {
    listener_ = runtime_.get_network().listen(address_).get_value();
    caller_ = connect_stream().get_value();
    accepted_ = runtime_.run(listener_->accept()).get_value();
  }

  SystemRuntime runtime_;
  Descriptor reservation_{socket(AF_INET, SOCK_STREAM, 0)};
  std::string address_;
  std::unique_ptr<Listener> listener_;
  std::unique_ptr<Stream> caller_;
  std::unique_ptr<Stream> accepted_;
};

Task<void> write_and_close(Stream& stream, const BufferList& buffers) {
  const Result<void> result = co_await stream.write_all(buffers);
  EXPECT_FALSE(result.has_error());
  stream.close();
}

Task<std::string> read_to_end(Stream& stream) {
  std::string received;
  const Buffer buffer = Buffer::allocate(256 * kKiB);
  while (true) {
    const Result<size_t> size = co_await stream.read_some(buffer.get_span());
    if (size.has_error()) co_return received;
    received += to_string_view(buffer.get_span().first(size.get_value()));
  }
}

// Appends 30 MB of random bytes to `buffers`, and returns them.
std::string add_random_buffers(Runtime& runtime, BufferList& buffers) {
  std::string expected;
  for (size_t index = 0; index < 3000; ++index) {
    buffers.push_back(Buffer::allocate(index * 7));
    runtime.fill_random(buffers.back().get_span());
    expected += to_string_view(buffers.back().get_span());
  }
  return expected;
}

TEST_F(SystemNetworkTest, TransfersMoreThanTheSocketBuffersHold) {
  open_streams();
  BufferList buffers;
  const std::string expected = add_random_buffers(runtime_, buffers);
  runtime_.spawn(write_and_close(*caller_, buffers));
  EXPECT_TRUE(runtime_.run(read_to_end(*accepted_)) == expected);
}

Task<void> write_by_reference_and_close(Stream& stream,
                                        const BufferList& payload) {
  BufferList prefix(1, Buffer::copy_from(to_bytes("prefix")));
  const Result<void> result =
      co_await stream.write_by_reference(prefix, payload);
  EXPECT_FALSE(result.has_error());
  // The prefix is copied, so it can change now.
  *prefix.front().data() = std::byte{0};
  stream.close();
}

TEST_F(SystemNetworkTest, TransfersMoreByReferenceThanAPipeHolds) {
  open_streams();
  BufferList buffers;
  const std::string expected = "prefix" + add_random_buffers(runtime_, buffers);
  runtime_.spawn(write_by_reference_and_close(*caller_, buffers));
  EXPECT_TRUE(runtime_.run(read_to_end(*accepted_)) == expected);
}

Task<void> write_later(Scheduler& scheduler, Stream& stream, size_t size) {
  co_await scheduler.sleep_for(1ms);
  const BufferList buffers(1, Buffer::allocate_zeroed(size));
  const Result<void> result = co_await stream.write_all(buffers);
  EXPECT_FALSE(result.has_error());
}

TEST_F(SystemNetworkTest, BulkReadReturnsFewerBytesThanExpected) {
  open_streams();
  const Buffer buffer = Buffer::allocate(kMiB);
  // The second read finds the socket drained, and the third must not inherit
  // its low watermark.
  for (const size_t expected_size : {kMiB, kMiB, size_t{1}}) {
    runtime_.spawn(write_later(runtime_, *caller_, 100));
    EXPECT_EQ(
        runtime_.run(accepted_->read_bulk(buffer.get_span(), expected_size))
            .get_value(),
        100);
  }
}

Task<void> wait_for_delivery(Scheduler& scheduler, Stream& stream,
                             size_t size) {
  while (stream.get_delivered_size() < size) co_await scheduler.sleep_for(1ms);
}

TEST_F(SystemNetworkTest, DeliveredSizeCountsAcknowledgedBytes) {
  open_streams();
  EXPECT_EQ(caller_->get_delivered_size(), 0);
  runtime_.run(write_later(runtime_, *caller_, 100));
  runtime_.run(wait_for_delivery(runtime_, *caller_, 100));
  EXPECT_EQ(caller_->get_delivered_size(), 100);
}

TEST_F(SystemNetworkTest, EndOfStreamFollowsAShortRead) {
  open_streams();
  runtime_.run(write_and_close(*caller_, {Buffer::copy_from(to_bytes("ab"))}));
  EXPECT_EQ(runtime_.run(read_to_end(*accepted_)), "ab");
}

Task<void> write_through_set(StreamSet& set,
                             std::unique_ptr<NonBlockingStream> stream,
                             ByteSpan bytes) {
  while (!bytes.empty()) {
    co_await set.wait_for_event();
    for (const StreamEvent& event : set.take_events()) {
      EXPECT_EQ(event.stream_id, 7U);
      bytes = bytes.subspan(stream->try_write(bytes).get_value());
    }
  }
}

TEST_F(SystemNetworkTest, StreamSetAnnouncesThatABlockedWriteCanContinue) {
  open_streams();
  BufferList buffers;
  const std::string expected = add_random_buffers(runtime_, buffers);
  const auto set = runtime_.get_network().make_stream_set().get_value();
  runtime_.spawn(write_through_set(
      *set, set->add_stream(std::move(caller_), 7).get_value(),
      to_bytes(expected)));
  EXPECT_TRUE(runtime_.run(read_to_end(*accepted_)) == expected);
}

TEST_F(SystemNetworkTest, StreamSetReportsAHangUpBeforeTheLastBytes) {
  open_streams();
  const auto set = runtime_.get_network().make_stream_set().get_value();
  const auto stream = set->add_stream(std::move(accepted_), 7).get_value();
  const Buffer buffer = Buffer::allocate(8);
  EXPECT_EQ(stream->try_read(buffer.get_span()).get_value(), 0U);
  runtime_.run(write_and_close(*caller_, {Buffer::copy_from(to_bytes("ab"))}));
  while (std::ranges::none_of(set->take_events(), &StreamEvent::is_hung_up)) {
    runtime_.run(set->wait_for_event());
  }
  EXPECT_EQ(stream->try_read(buffer.get_span()).get_value(), 2U);
  EXPECT_TRUE(
      stream->try_read(buffer.get_span()).has_error(ErrorCode::kUnavailable));
}

Task<void> close_after_delay(Runtime& runtime, Stream& stream) {
  co_await runtime.sleep_for(20ms);
  stream.close();
}

TEST_F(SystemNetworkTest, CloseFailsABlockedWrite) {
  open_streams();
  const BufferList buffers(256, Buffer::allocate_zeroed(kMiB));
  runtime_.spawn(close_after_delay(runtime_, *caller_));
  EXPECT_TRUE(runtime_.run(caller_->write_all(buffers))
                  .has_error(ErrorCode::kUnavailable));
}

TEST_F(SystemNetworkTest, WriteToAClosedPeerFailsWithoutSigpipe) {
  open_streams();
  accepted_.reset();
  const BufferList buffers(256, Buffer::allocate_zeroed(kMiB));
  EXPECT_TRUE(runtime_.run(caller_->write_all(buffers))
                  .has_error(ErrorCode::kUnavailable));
}

TEST_F(SystemNetworkTest, ReportsUnusableAddresses) {
  EXPECT_TRUE(connect_stream().has_error(ErrorCode::kUnavailable));
  Network& network = runtime_.get_network();
  EXPECT_TRUE(network.listen("no-port").has_error(ErrorCode::kInvalidArgument));
  open_streams();
  EXPECT_TRUE(network.listen(address_).has_error(ErrorCode::kUnavailable));
}

Task<void> restore_limit_after_retry(Runtime& runtime, rlimit limit) {
  while (get_counter("system.accept_retried") == 0) {
    co_await runtime.sleep_for(1ms);
  }
  setrlimit(RLIMIT_NOFILE, &limit);
}

TEST_F(SystemNetworkTest, AcceptSurvivesDescriptorExhaustion) {
  open_streams();
  const std::unique_ptr<Stream> second_caller = connect_stream().get_value();
  rlimit limit{};
  getrlimit(RLIMIT_NOFILE, &limit);
  const rlimit exhausted_limit{0, limit.rlim_max};
  runtime_.spawn(restore_limit_after_retry(runtime_, limit));
  ASSERT_EQ(setrlimit(RLIMIT_NOFILE, &exhausted_limit), 0);
  EXPECT_FALSE(runtime_.run(listener_->accept()).has_error());
  EXPECT_GT(get_counter("system.accept_retried"), 0U);
}

}  // namespace
}  // namespace arenafs
