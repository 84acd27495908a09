#include "simulation/simulation.h"

#include <gtest/gtest.h>

#include <set>

namespace arenafs {
namespace {

Task<void> receive_text(Listener& listener, std::string& text) {
  const auto stream = (co_await listener.accept()).get_value();
  const Buffer buffer = Buffer::allocate(100);
  while (true) {
    const Result<size_t> size = co_await stream->read_some(buffer.get_span());
    if (size.has_error()) co_return;
    text += to_string_view(buffer.get_span().first(size.get_value()));
  }
}

class NetworkFixture {
 public:
  explicit NetworkFixture(SimulationOptions options) : simulation(options) {
    auto& listener = server.create_object<std::unique_ptr<Listener>>(
        server.get_network().listen("server:1").get_value());
    end_of_stream =
        simulation.start_task(server, receive_text(*listener, text));
    stream =
        client.create_object<std::unique_ptr<Stream>>(connect().get_value())
            .get();
  }

  Result<std::unique_ptr<Stream>> connect() {
    return simulation.run_task(client, client.get_network().connect(
                                           "server:1", client.get_time() + 1s));
  }
  Result<void> send_text(std::string_view message) {
    const BufferList buffers = {Buffer::copy_from(to_bytes(message))};
    return simulation.run_task(client, stream->write_all(buffers));
  }

  std::string text;
  Simulation simulation;
  SimulatedProcess& server = simulation.start_process("server");
  SimulatedProcess& client = simulation.start_process("client");
  std::shared_ptr<std::optional<std::monostate>> end_of_stream;
  Stream* stream = nullptr;
};

uint64_t transfer_text(uint64_t seed) {
  NetworkFixture fixture({.seed = seed,
                          .network = {.buffer_size = 64,
                                      .fragment_probability = 0.5,
                                      .delay_probability = 0.01}});
  std::string expected_text;
  for (int index = 0; index < 500; ++index) {
    expected_text += std::to_string(index);
  }
  EXPECT_FALSE(fixture.send_text(expected_text).has_error());
  fixture.simulation.advance_clock(1s);
  EXPECT_EQ(fixture.text, expected_text);
  return fixture.simulation.get_trace_hash();
}

TEST(SimulatedNetworkTest, StreamKeepsOrderAndSeedDeterminesTrace) {
  EXPECT_EQ(transfer_text(1), transfer_text(1));
  EXPECT_NE(transfer_text(1), transfer_text(2));
}

TEST(SimulatedNetworkTest, HeldDataArrivesAfterSenderCrashed) {
  NetworkFixture fixture({});
  fixture.simulation.get_network().block_link("client", "server");
  ASSERT_FALSE(fixture.send_text("stale").has_error());
  EXPECT_TRUE(fixture.connect().has_error(ErrorCode::kUnavailable));
  fixture.client.crash();
  fixture.simulation.advance_clock(10s);
  EXPECT_EQ(fixture.text, "");
  fixture.simulation.get_network().heal();
  fixture.simulation.advance_clock(1s);
  EXPECT_EQ(fixture.text, "stale");
  EXPECT_TRUE(fixture.end_of_stream->has_value());
}

TEST(SimulatedNetworkTest, PowerLossIsSilentUntilPeerSends) {
  NetworkFixture fixture({});
  fixture.simulation.lose_power("server");
  fixture.simulation.advance_clock(1s);
  EXPECT_FALSE(fixture.send_text("first").has_error());
  fixture.simulation.advance_clock(1s);
  EXPECT_TRUE(fixture.send_text("second").has_error());
}

TEST(SimulatedProcessTest, PauseDelaysTasksButNotClock) {
  NetworkFixture fixture({});
  const TimePoint start_time = fixture.server.get_time();
  fixture.server.pause();
  ASSERT_FALSE(fixture.send_text("queued").has_error());
  fixture.simulation.advance_clock(10s);
  EXPECT_EQ(fixture.text, "");
  EXPECT_GT(fixture.server.get_time() - start_time, 9900ms);
  fixture.server.resume();
  fixture.simulation.advance_clock(1ms);
  EXPECT_EQ(fixture.text, "queued");
}

// Writes one synced and three unsynced sectors to /synced, and creates
// /unsynced without syncing its directory.
Task<Result<void>> write_sectors(Storage& storage) {
  const OpenOptions options{.create = true};
  CO_ASSIGN_OR_RETURN(const auto file,
                      co_await storage.open_file("/synced", options));
  const std::string data(4 * SimulatedFile::kSectorSize, 'x');
  const ByteSpan bytes = to_bytes(data);
  CO_RETURN_IF_ERROR(co_await storage.sync_directory("/"));
  CO_RETURN_IF_ERROR(co_await file->write(0, bytes.first(512)));
  CO_RETURN_IF_ERROR(co_await file->sync());
  CO_RETURN_IF_ERROR(co_await file->write(512, bytes.subspan(512)));
  CO_RETURN_IF_ERROR(co_await storage.open_file("/unsynced", options));
  co_return Result<void>();
}

// Returns the first byte of each of the four sectors.
std::string read_sectors(SimulatedDisk& disk) {
  std::string text(4, '?');
  for (size_t index = 0; index < text.size(); ++index) {
    disk.find_file("/synced")->read(
        index * SimulatedFile::kSectorSize,
        std::as_writable_bytes(std::span(text).subspan(index, 1)));
  }
  return text;
}

Result<void> write_sectors(Simulation& simulation) {
  SimulatedProcess& process = simulation.start_process("machine");
  return simulation.run_task(process, write_sectors(process.get_storage()));
}

TEST(SimulatedDiskTest, PowerLossKeepsEverySubsetOfUnsyncedChanges) {
  std::set<std::pair<std::string, size_t>> outcomes;
  for (uint64_t seed = 1; seed <= 1000; ++seed) {
    Simulation simulation({.seed = seed});
    ASSERT_FALSE(write_sectors(simulation).has_error());
    SimulatedDisk& disk = simulation.get_disk("machine");
    EXPECT_TRUE(disk.find_file("/synced")->is_durable(0, 512));
    EXPECT_FALSE(disk.find_file("/synced")->is_durable(0, 513));
    simulation.lose_power("machine");
    EXPECT_EQ(read_sectors(disk).front(), 'x');
    outcomes.emplace(read_sectors(disk), disk.get_file_paths().size());
  }
  EXPECT_EQ(outcomes.size(), 8U * 2U);
}

TEST(SimulatedDiskTest, FailedSyncIsNeverRepaired) {
  Simulation simulation({.disk = {.sync_error_probability = 1}});
  EXPECT_TRUE(write_sectors(simulation).has_error(ErrorCode::kIoError));
  SimulatedDisk& disk = simulation.get_disk("machine");
  SimulatedFile& file = *disk.find_file("/synced");
  file.sync(file.get_change_count());
  EXPECT_EQ(read_sectors(disk).front(), 'x');
  simulation.lose_power("machine");
  EXPECT_EQ(read_sectors(disk).front(), '\0');
}

TEST(SimulatedDiskTest, ImageIsIndependentOfLaterChanges) {
  Simulation simulation;
  ASSERT_FALSE(write_sectors(simulation).has_error());
  SimulatedDisk& disk = simulation.get_disk("machine");
  const SimulatedDisk::Image image = disk.copy_image();
  disk.find_file("/synced")->flip_bit(0);
  EXPECT_EQ(read_sectors(disk), "yxxx");
  disk.wipe();
  EXPECT_TRUE(disk.get_file_paths().empty());
  disk.restore_image(image);
  simulation.lose_power("machine");
  EXPECT_EQ(read_sectors(disk), "xxxx");
}

}  // namespace
}  // namespace arenafs
