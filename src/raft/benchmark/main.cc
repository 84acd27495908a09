// Measures a group of three replicas on loopback. Each replica has its own
// runtime and threads, and the load runs inside the leader's.
#include <CLI/CLI.hpp>
#include <algorithm>
#include <atomic>
#include <deque>
#include <thread>

#include "net/channel.h"
#include "raft/raft.pb.h"
#include "raft/replica.h"
#include "system/system_runtime.h"

namespace arenafs::raft {
namespace {

constexpr Key kClusterKey{1};
constexpr const char* kVolumeId = "benchmark";
constexpr size_t kMemberCount = 3;

struct Settings {
  std::string get_address(size_t index) const {
    return fmt::format("127.0.0.1:{}", first_port + index);
  }

  std::string directory;
  uint16_t first_port = 17600;
  size_t running_count = kMemberCount;
  size_t concurrency = 1;
  size_t command_size = 200;
  int duration_s = 3;
  bool measures_reads = false;
  std::atomic<bool> is_finished = false;
};

Task<void> wait_until_finished(Runtime& runtime, const Settings& settings) {
  while (!settings.is_finished) co_await runtime.sleep_for(50ms);
}

// Stands for a block server: one synchronous 4 KiB write for each request.
void run_watermark_server(const Settings& settings) {
  SystemRuntime runtime;
  const std::unique_ptr<File> file =
      runtime
          .run(runtime.get_storage().open_file(
              settings.directory + "/watermark",
              {.create = true, .synchronous = true}))
          .get_value();
  const Buffer block = Buffer::allocate_zeroed(kBlockSize);
  const auto write_block = [](File* file, ByteSpan bytes, const Principal&,
                              wire::Position,
                              Buffer) -> Task<Result<Reply<wire::Position>>> {
    CO_RETURN_IF_ERROR(co_await file->write(0, bytes));
    co_return Reply<wire::Position>();
  };
  Server server(runtime, kClusterKey, kVolumeId);
  server.add_service<wire::Position, wire::Position>(
      ServiceId::kBlock,
      std::bind_front(+write_block, file.get(), block.get_span()));
  server.listen(settings.get_address(kMemberCount)).get_value();
  runtime.run(wait_until_finished(runtime, settings));
}

class BenchmarkNode final : public Application, public WatermarkStore {
 public:
  BenchmarkNode(Settings& settings, const ReplicaOptions& options)
      : settings_(settings),
        server_(runtime_, kClusterKey, kVolumeId),
        watermark_channel_(runtime_,
                           derive_credentials(kClusterKey, kVolumeId,
                                              {Role::kMetadataServer, "node"}),
                           settings.get_address(kMemberCount)),
        replica_(runtime_, options, kClusterKey, server_, *this, *this) {
    runtime_.run(format_replica(runtime_, options)).get_value();
  }

  void run_node(const std::string& address) {
    server_.listen(address).get_value();
    runtime_.run(start_and_wait());
  }

  // Only the first election of a new group reads the watermark.
  Task<WatermarkResponse> call_witnesses(ConfigurationPointer /*configuration*/,
                                         std::optional<Watermark> raised_value,
                                         bool /*must_reload*/,
                                         TimePoint deadline) override {
    const wire::Position request;
    const auto reply = co_await watermark_channel_.call<wire::Position>(
        ServiceId::kBlock, request, deadline);
    WatermarkResponse response;
    if (!reply.has_error())
      response.quorum_value = raised_value.value_or(Watermark());
    co_return response;
  }

  void apply_command(LogPosition /*position*/,
                     std::string_view /*command*/) override {
    if (proposal_times_.empty()) return;
    latencies_.push_back(runtime_.get_time() - proposal_times_.front());
    proposal_times_.pop_front();
    propose_command();
  }
  std::unique_ptr<SnapshotSource> begin_snapshot() override {
    struct EmptySource : SnapshotSource {
      std::optional<std::string> read_chunk() override { return std::nullopt; }
    };
    return std::make_unique<EmptySource>();
  }
  std::unique_ptr<SnapshotSink> begin_restore(uint64_t /*index*/) override {
    struct EmptySink : SnapshotSink {
      ChunkInstaller decode_chunk(std::string_view /*chunk*/) override {
        return [] { return Result<void>(); };
      }
      Result<void> install_state() override { return {}; }
    };
    return std::make_unique<EmptySink>();
  }
  void on_leadership_gained(uint64_t /*term*/) override {
    runtime_.spawn(measure_load());
  }
  void on_leadership_lost() override {
    CHECK(settings_.is_finished, "the leader changed during the measurement");
  }

 private:
  Task<void> start_and_wait() {
    (co_await replica_.start()).get_value();
    co_await wait_until_finished(runtime_, settings_);
  }

  void propose_command() {
    if (settings_.is_finished) return;
    proposal_times_.push_back(runtime_.get_time());
    replica_.propose(std::string(settings_.command_size, 'x')).get_value();
  }
  Task<void> run_reader() {
    while (!settings_.is_finished) {
      const TimePoint start_time = runtime_.get_time();
      (co_await replica_.wait_for_read_index()).get_value();
      latencies_.push_back(runtime_.get_time() - start_time);
    }
  }

  Task<void> measure_load() {
    // Lets every running follower connect and recover.
    co_await runtime_.sleep_for(500ms);
    for (size_t count = 0; count < settings_.concurrency; ++count) {
      if (settings_.measures_reads) {
        runtime_.spawn(run_reader());
      } else {
        propose_command();
      }
    }
    co_await runtime_.sleep_for(std::chrono::seconds(settings_.duration_s));
    settings_.is_finished = true;
    CHECK(!latencies_.empty(), "no operation completed");
    std::ranges::sort(latencies_);
    fmt::print("{} operations/s, p50 {} us, p99 {} us\n",
               latencies_.size() / settings_.duration_s,
               latencies_[latencies_.size() / 2] / 1us,
               latencies_[latencies_.size() * 99 / 100] / 1us);
  }

  Settings& settings_;
  SystemRuntime runtime_;
  Server server_;
  Channel watermark_channel_;
  Replica replica_;
  std::deque<TimePoint> proposal_times_;
  std::deque<Duration> latencies_;
};

void run_replica(Settings& settings, size_t index) {
  ReplicaOptions options{.volume_id = kVolumeId, .name = std::to_string(index)};
  options.witnesses = {{.uuid = 1}};
  options.directory = settings.directory + "/" + options.name;
  for (size_t member = 0; member < kMemberCount; ++member) {
    options.members.push_back(
        {std::to_string(member), settings.get_address(member)});
  }
  BenchmarkNode(settings, options).run_node(settings.get_address(index));
}

}  // namespace
}  // namespace arenafs::raft

int main(int argc, char** argv) {
  namespace raft = arenafs::raft;
  raft::Settings settings;
  CLI::App app("Measures commits or linearizable reads of three replicas.");
  app.add_option("directory", settings.directory, "An empty directory")
      ->required()
      ->check(CLI::ExistingDirectory);
  app.add_option("--first-port", settings.first_port, "Uses four ports");
  app.add_option("--running-count", settings.running_count)
      ->check(CLI::Range(2, 3));
  app.add_option("--concurrency", settings.concurrency)
      ->check(CLI::Range(1, 100000));
  app.add_option("--command-size", settings.command_size)
      ->check(CLI::Range(1, 2000));
  app.add_option("--duration", settings.duration_s, "In seconds")
      ->check(CLI::Range(1, 60));
  app.add_flag("--reads", settings.measures_reads);
  CLI11_PARSE(app, argc, argv);

  std::vector<std::jthread> threads;
  threads.emplace_back(raft::run_watermark_server, std::cref(settings));
  for (size_t index = 0; index < settings.running_count; ++index) {
    threads.emplace_back(raft::run_replica, std::ref(settings), index);
  }
}
