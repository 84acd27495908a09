// Runs read patterns on new mounts behind uneven, delayed links. The times are
// simulated, so they include no CPU time and do not depend on the machine.
#include <absl/random/distributions.h>

#include <CLI/CLI.hpp>
#include <array>
#include <random>

#include "base/counter.h"
#include "base/metrics.h"
#include "tests/simulation/read_run.h"

namespace arenafs {
namespace {

using File = ReadRun::File;
using Mount = ReadRun::Mount;
using FileList = std::vector<File>;

// In MB/s, as measured in journal/full-size-0.6.0.md.
constexpr std::array<uint64_t, 8> kServerRates = {350, 90,  540, 300,
                                                  400, 200, 450, 350};
constexpr uint64_t kMountRate = 280;

struct Settings {
  std::string pattern;
  uint64_t server_count = 16;
  uint64_t mount_count = 4;
  uint64_t thread_count = 4;
  uint64_t seconds = 10;
  uint64_t extra_cache_mib = 256;
  uint64_t round_trip_us = 16'000;
  uint64_t rate_percent = 100;
  bool has_standbys = false;
};

class Benchmark {
 public:
  explicit Benchmark(const Settings& settings)
      : settings_(settings),
        run_({.server_count = settings.server_count,
              .min_latency = 1us * settings.round_trip_us / 4,
              .max_latency = 1us * settings.round_trip_us * 3 / 4,
              .fence = settings.has_standbys ? FenceMethod::kScsi
                                             : FenceMethod::kNone}) {}

  void run_pattern() {
    create_inputs();
    Simulation& simulation = run_.get_simulation();
    for (size_t index = 0; index < settings_.server_count; ++index) {
      simulation.get_network().limit_bandwidth(
          fmt::format("block{}", index),
          scale_rate(kServerRates[index % kServerRates.size()]));
    }
    std::vector<Mount*> mounts;
    while (mounts.size() < settings_.mount_count) {
      Mount& mount = *mounts.emplace_back(&run_.add_mount());
      mount.client.set_extra_cache_size(settings_.extra_cache_mib * kMiB);
      simulation.get_network().limit_bandwidth(mount.process.get_machine_name(),
                                               scale_rate(kMountRate));
    }
    const Duration start_time = simulation.get_time();
    end_time_ = start_time + 1s * settings_.seconds;
    for (Mount* mount : mounts) {
      for (uint64_t index = 0; index < settings_.thread_count; ++index) {
        ++running_count_;
        mount->process.spawn(run_thread(*mount));
      }
    }
    CHECK(run_.get_cluster().poll_until([&] { return running_count_ == 0; }));
    print_results();
  }

 private:
  uint64_t scale_rate(uint64_t megabytes) const {
    return megabytes * 10'000 * settings_.rate_percent;
  }

  FileList create_files(uint64_t count, uint64_t size) {
    FileList files;
    while (files.size() < count) {
      files.push_back(
          run_.create_file(*writers_[files.size() % writers_.size()], size));
    }
    return files;
  }

  void create_inputs() {
    while (writers_.size() < kServerRates.size())
      writers_.push_back(&run_.add_mount());
    const std::string& pattern = settings_.pattern;
    if (pattern == "farm" || pattern == "tiles" || pattern == "skewed-pages")
      textures_ = create_files(128, 8 * kMiB);
    if (pattern == "farm" || pattern == "headers" || pattern == "plates" ||
        pattern == "stdio")
      plates_ = create_files(85, 12 * kMiB);
    if (pattern == "uniform" || pattern == "stream")
      plates_ = create_files(4, 768 * kMiB);
    if (pattern == "hot-file") plates_ = create_files(1, 64 * kMiB);
    while (pattern.starts_with("modules") && packages_.size() < 200) {
      const InodeId directory_id = run_.create_directory(*writers_[0]);
      FileList& files = packages_.emplace_back();
      while (files.size() < 12) {
        files.push_back(run_.create_file(
            *writers_[0], 300 + files.size() * files.size() * 257,
            directory_id));
      }
    }
  }

  uint64_t draw_index(uint64_t count) {
    return absl::Uniform(random_, uint64_t{0}, count);
  }
  template <typename T>
  const T& draw_popular(const std::vector<T>& items) {
    return items[absl::Zipf(random_, items.size() - 1, 1.1)];
  }
  Task<Result<void>> read_tiles(Mount& mount, const File& file, int count,
                                uint64_t min_size, uint64_t max_size) {
    std::vector<ReadRun::Range> ranges(count);
    for (ReadRun::Range& range : ranges) {
      range.length = min_size + draw_index(max_size - min_size + 1);
      range.offset = draw_index(file.size - range.length);
    }
    return run_.read_ranges(mount, file, std::move(ranges));
  }

  // Lists a package, and reads `count` of its modules.
  Task<Result<void>> import_modules(Mount& mount, int count) {
    const FileList& files = packages_[draw_index(packages_.size())];
    CO_RETURN_IF_ERROR(
        co_await mount.client.list_directory(files[0].parent_id, 0));
    for (int index = 0; index < count; ++index) {
      CO_RETURN_IF_ERROR(
          co_await run_.read_file(mount, files[draw_index(files.size())]));
    }
    co_return {};
  }

  Task<Result<void>> run_operation(Mount& mount) {
    const std::string& pattern = settings_.pattern;
    if (pattern == "farm" || pattern == "tiles") {
      for (int index = 0; index < 16; ++index) {
        CO_RETURN_IF_ERROR(co_await read_tiles(mount, draw_popular(textures_),
                                               4, 8 * kKiB, 64 * kKiB));
      }
      if (pattern == "tiles") {
        co_await mount.process.sleep_for(500ms);
        co_return {};
      }
      CO_RETURN_IF_ERROR(co_await run_.read_file(mount, draw_popular(plates_)));
      CO_ASSIGN_OR_RETURN(
          const File frame,
          co_await run_.write_file(mount, 1'000'000 + draw_index(39'000'000)));
      CO_RETURN_IF_ERROR(co_await run_.read_file(mount, frame));
      proto::Remove request;
      request.set_parent_id(to_integer(frame.parent_id));
      request.set_name(frame.name);
      co_return co_await mount.client.remove_entry(request);
    }
    if (pattern.starts_with("modules"))
      co_return co_await import_modules(mount, pattern == "modules" ? 6 : 1);
    if (pattern == "skewed-pages") {
      co_await mount.process.sleep_for(10ms);
      co_return co_await read_tiles(mount, draw_popular(textures_), 1, 4 * kKiB,
                                    4 * kKiB);
    }
    const File& file = plates_[draw_index(plates_.size())];
    if (pattern == "uniform")
      co_return co_await read_tiles(mount, file, 16, 4 * kKiB, 4 * kKiB);
    if (pattern == "headers") {
      std::vector<ReadRun::Range> ranges = {{0, kMiB}};
      co_await mount.process.sleep_for(100ms);
      co_return co_await run_.read_ranges(mount, file, std::move(ranges));
    }
    co_return co_await run_.read_file(mount, file,
                                      pattern == "stdio" ? 64 * kKiB : kMiB);
  }

  Task<void> run_thread(Mount& mount) {
    const Simulation& simulation = run_.get_simulation();
    // Later operations of these patterns would only hit the cache.
    uint64_t remaining_count = settings_.pattern == "hot-file" ? 1
                               : packages_.empty()             ? UINT64_MAX
                                                               : 10;
    while (simulation.get_time() < end_time_ && remaining_count-- > 0) {
      const Duration start_time = simulation.get_time();
      const Result<void> result = co_await run_operation(mount);
      CHECK(!result.has_error(), "{}", result.get_error().message);
      durations_.push_back(simulation.get_time() - start_time);
    }
    --running_count_;
  }

  void print_results() {
    std::ranges::sort(durations_);
    Duration total_duration{};
    for (const Duration duration : durations_) total_duration += duration;
    const uint64_t count = durations_.size();
    fmt::print(
        "{}: operations={} mean_ms={} median_ms={} max_ms={} "
        "requests_per_operation={:.1f} kib_per_operation={}\n",
        settings_.pattern, count, total_duration / count / 1ms,
        durations_[count / 2] / 1ms, durations_.back() / 1ms,
        static_cast<double>(get_counter("client.array_read")) /
            static_cast<double>(count),
        // Both the mount and the server count them.
        process_metrics.block_read_bytes.get_value() / 2 / count / kKiB);
  }

  const Settings settings_;
  ReadRun run_;
  std::mt19937_64 random_{get_test_seeds(1).front()};
  std::vector<Mount*> writers_;
  FileList textures_;
  FileList plates_;
  std::vector<FileList> packages_;
  Duration end_time_{};
  uint64_t running_count_ = 0;
  std::vector<Duration> durations_;
};

}  // namespace
}  // namespace arenafs

int main(int argument_count, char** arguments) {
  arenafs::Settings settings;
  CLI::App application("Read patterns on a simulated array");
  application.add_option("pattern", settings.pattern)
      ->required()
      ->check(CLI::IsMember({"farm", "tiles", "skewed-pages", "uniform",
                             "plates", "stdio", "headers", "stream", "hot-file",
                             "modules", "modules-sparse"}));
  application.add_option("--servers", settings.server_count);
  application.add_option("--mounts", settings.mount_count);
  application.add_option("--threads", settings.thread_count);
  application.add_option("--seconds", settings.seconds);
  application.add_option("--extra-cache-mib", settings.extra_cache_mib);
  application.add_option("--round-trip-us", settings.round_trip_us);
  application.add_option("--rate-percent", settings.rate_percent);
  application.add_flag("--standbys", settings.has_standbys);
  CLI11_PARSE(application, argument_count, arguments);
  arenafs::Benchmark(settings).run_pattern();
}
