#include <absl/strings/numbers.h>
#include <fmt/format.h>

#include <atomic>
#include <deque>

#include "bench/inputs.h"
#include "bench/workloads.h"

namespace arenafs::bench {
namespace {

constexpr size_t kModuleSearchCount = 100;
constexpr size_t kSearchesPerRead = 5;
constexpr size_t kPackageCount = 4;
constexpr double kPublicationsPerSecond = 2;  // Per package.
constexpr size_t kFilesPerVersion = 2;
constexpr uint64_t kFileSize = 8 * kKibibyte;

// A directory with one subdirectory per version, a `latest` symbolic link and a
// metadata file. One thread publishes while any number of threads load.
class Package {
 public:
  explicit Package(std::string path) : path_(std::move(path)) {}

  const std::string& get_path() const { return path_; }

  void publish_version(Client& client) {
    const uint64_t version = ++started_version_;
    const std::string version_path = get_version_path(version);
    const std::string staging_path = Client::get_staging_path(version_path);
    client.create_directory(staging_path);
    for (size_t index = 0; index < kFilesPerVersion; ++index) {
      FileDescription file = describe_library(version, index);
      file.path.replace(0, version_path.size(), staging_path);
      client.write_file(file, WritePattern::kLargeWrites);
    }
    client.rename_path(staging_path, version_path);
    client.publish_file(describe_file(get_metadata_path(), kFileSize, version),
                        WritePattern::kLargeWrites);
    client.publish_symlink(std::to_string(version), path_ + "/latest");
    acknowledged_version_ = version;
  }

  void load_latest_version(Client& client) const {
    const uint64_t min_version = acknowledged_version_;
    client.verify_absence(path_ + "/override.json");
    if (client.identify_version(get_metadata_path(), kFileSize,
                                started_version_) < min_version) {
      client.record_stale_result();
    }
    const uint64_t version = read_latest_version(client);
    if (version < min_version) client.record_stale_result();
    for (size_t index = 0; index < kFilesPerVersion; ++index) {
      client.verify_file(describe_library(version, index));
    }
  }

 private:
  std::string get_metadata_path() const { return path_ + "/package.json"; }

  std::string get_version_path(uint64_t version) const {
    return fmt::format("{}/{}", path_, version);
  }

  FileDescription describe_library(uint64_t version, size_t index) const {
    return describe_file(
        fmt::format("{}/library_{}.so", get_version_path(version), index),
        kFileSize);
  }

  uint64_t read_latest_version(Client& client) const {
    const std::string target = client.read_symlink(path_ + "/latest");
    uint64_t version = 0;
    if (!absl::SimpleAtoi(target, &version) || version > started_version_) {
      throw OperationError(
          fmt::format("readlink {}/latest: unexpected target={}", path_,
                      target),
          client.get_mount_index(), 0, std::max<size_t>(target.size(), 1));
    }
    return version;
  }

  std::string path_;
  std::atomic<uint64_t> started_version_ = 0;
  std::atomic<uint64_t> acknowledged_version_ = 0;
};

void start_job(Client& client, const SoftwareInputs& software,
               const std::deque<Package>& packages) {
  for (const Package& package : packages) {
    try {
      package.load_latest_version(client);
    } catch (const OperationError& error) {
      // The mount resolved a name to the file that a publication has replaced.
      if (error.error_number != ESTALE) throw;
      client.record_stale_result();
    }
  }
  for (size_t index = 0; index < kModuleSearchCount; ++index) {
    const FileDescription file =
        software.search_module(client, SoftwareInputs::kOverrideCount);
    if (index % kSearchesPerRead == 0) client.verify_file(file);
  }
  client.verify_file(software.draw_scene(client));
}

ThreadGroup make_publisher(Package& package, size_t mount_index) {
  const auto publish_version = [&package](const OperationContext& context) {
    if (Clock::now() - context.scheduled_time >
        Seconds(1 / kPublicationsPerSecond)) {
      return Outcome::kDropped;
    }
    package.publish_version(context.client);
    return Outcome::kCompleted;
  };
  return {.phase_name = "publications",
          .mount_index = mount_index,
          .operations_per_second = kPublicationsPerSecond,
          .run_operation = publish_version};
}

}  // namespace

void run_job_start(Runner& runner) {
  const Options& options = runner.get_options();
  const SoftwareInputs software(options.module_count);
  std::deque<Package> packages;
  for (size_t index = 0; index < kPackageCount; ++index) {
    packages.emplace_back(
        fmt::format("packages/{}-{}", runner.get_run_id(), index));
  }
  const auto create_package = [&](Client& client, uint64_t index) {
    client.create_directory(packages[index].get_path());
    packages[index].publish_version(client);
  };
  if (!software.prepare_files(runner) || options.is_prepare_only ||
      !create_directories(runner, {"packages"}) ||
      !runner.run_setup(kPackageCount, create_package)) {
    return;
  }

  const auto run_job = [&](const OperationContext& context) {
    start_job(context.client, software, packages);
    return Outcome::kCompleted;
  };
  std::vector<ThreadGroup> groups = replicate_group(
      options, {.phase_name = "jobs", .run_operation = run_job});
  std::vector<ThreadGroup> cleanup_groups;
  for (size_t index = 0; index < kPackageCount; ++index) {
    const size_t mount_index = index % options.mount_points.size();
    groups.push_back(make_publisher(packages[index], mount_index));
    groups.back().start_delay = Seconds(static_cast<double>(index) /
                                        kPackageCount / kPublicationsPerSecond);
    cleanup_groups.push_back(
        make_cleanup_group(packages[index].get_path(), mount_index));
  }
  runner.run_groups(groups);
  runner.run_groups(cleanup_groups);
}

}  // namespace arenafs::bench
