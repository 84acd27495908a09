// Measures the RPC transport between two runtimes over loopback TCP.
#include <CLI/CLI.hpp>
#include <deque>
#include <thread>

#include "base/checksum.h"
#include "net/channel.h"
#include "net/server.h"
#include "protocol/types.pb.h"
#include "system/system_runtime.h"

namespace arenafs {
namespace {

constexpr Key kClusterKey{};
constexpr const char* kVolumeId = "benchmark";
// Covers the handshakes, and the growth of the descriptor table.
constexpr Duration kWarmUpDuration = 300ms;
constexpr Duration kCaseDuration = 1s;

struct BenchmarkCase {
  uint64_t payload_size;
  size_t connection_count;
  size_t calls_per_connection;
};

// Checksums the payload, as a block server does.
Task<Result<Reply<proto::Extent>>> handle_request(
    Runtime& runtime, const Principal& /*principal*/, proto::Empty /*request*/,
    Buffer payload) {
  Reply<proto::Extent> reply;
  const auto compute = [&] {
    reply.message.set_root_checksum(compute_checksum(payload.get_span()));
  };
  if (!payload.empty()) co_await runtime.run_unlocked(payload.size(), compute);
  co_return reply;
}

Task<void> call_repeatedly(Runtime& runtime, Channel& channel,
                           BufferList payload, uint64_t expected_checksum,
                           std::vector<Duration>& latencies) {
  const proto::Empty request;
  const TimePoint warm_time = runtime.get_time() + kWarmUpDuration;
  const TimePoint end_time = warm_time + kCaseDuration;
  while (runtime.get_time() < end_time) {
    const TimePoint start_time = runtime.get_time();
    const auto reply = co_await channel.call<proto::Extent>(
        ServiceId::kBlock, request, start_time + 10s, payload);
    CHECK(reply.get_value().message.root_checksum() == expected_checksum);
    if (start_time >= warm_time)
      latencies.push_back(runtime.get_time() - start_time);
  }
}

void run_case(const std::string& address, BenchmarkCase benchmark_case) {
  SystemRuntime runtime;
  const Buffer payload = Buffer::allocate(benchmark_case.payload_size);
  runtime.fill_random(payload.get_span());
  const uint64_t checksum = compute_checksum(payload.get_span());
  const Credentials credentials =
      derive_credentials(kClusterKey, kVolumeId, {Role::kMount, "caller"});
  std::deque<Channel> channels;
  std::vector<Task<void>> tasks;
  std::vector<Duration> latencies;
  while (channels.size() < benchmark_case.connection_count) {
    Channel& channel = channels.emplace_back(runtime, credentials, address);
    for (size_t index = 0; index < benchmark_case.calls_per_connection;
         ++index) {
      tasks.push_back(
          call_repeatedly(runtime, channel, {payload}, checksum, latencies));
    }
  }
  runtime.run(run_all(runtime, std::move(tasks)));
  const double rate = latencies.size() / (kCaseDuration / 1.0s);
  std::sort(latencies.begin(), latencies.end());
  fmt::print(
      "payload={} connections={} depth={}: {:.0f} calls/s, {:.2f} GB/s, p50 {} "
      "us, p99 {} us\n",
      payload.size(), channels.size(), benchmark_case.calls_per_connection,
      rate, rate * payload.size() / 1e9, latencies[latencies.size() / 2] / 1us,
      latencies[latencies.size() * 99 / 100] / 1us);
}

Task<void> wait_for_flag(Runtime& runtime, const std::atomic<bool>& flag) {
  while (!flag) co_await runtime.sleep_for(100ms);
}

void run_benchmark(const std::string& address) {
  SystemRuntime runtime;
  Server server(runtime, kClusterKey, kVolumeId);
  server.add_service<proto::Empty, proto::Extent>(
      ServiceId::kBlock, std::bind_front(handle_request, std::ref(runtime)));
  server.listen(address).get_value();
  std::atomic<bool> is_finished = false;
  const std::jthread caller([&] {
    for (const BenchmarkCase benchmark_case : {BenchmarkCase{0, 1, 1},
                                               {0, 1, 64},
                                               {0, 64, 1},
                                               {0, 512, 1},
                                               {kMiB, 1, 1},
                                               {kMiB, 1, 4},
                                               {kMiB, 8, 4}}) {
      run_case(address, benchmark_case);
    }
    is_finished = true;
  });
  runtime.run(wait_for_flag(runtime, is_finished));
}

}  // namespace
}  // namespace arenafs

int main(int argument_count, char** arguments) {
  CLI::App application("Measures RPC latency and throughput on loopback");
  uint16_t port = 0;
  application.add_option("port", port, "A free TCP port")->required();
  CLI11_PARSE(application, argument_count, arguments);
  arenafs::run_benchmark(fmt::format("127.0.0.1:{}", port));
}
