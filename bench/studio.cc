#include <fmt/format.h>

#include <array>

#include "bench/inputs.h"
#include "bench/package_repository.h"
#include "bench/workloads.h"

namespace arenafs::bench {
namespace {

constexpr uid_t kFirstUserId = 61000;
constexpr size_t kUserCount = 6;
constexpr double kRepublicationsPerSecond = 2;
constexpr size_t kJobTextureCount = 16;
constexpr size_t kJobTileCount = 4;
constexpr uint64_t kLogSize = 6000;
// Each pass is this many times smaller than the first.
constexpr std::array<std::pair<std::string_view, uint64_t>, 4> kRenderPasses = {
    {{"beauty", 1}, {"normal", 8}, {"depth", 32}, {"matte", 256}}};

std::string get_frame_path(const Job& job, std::string_view name,
                           uint64_t frame_number) {
  return fmt::format("{}/{}.{:06}.exr", job.output_directory, name,
                     frame_number);
}

std::string get_log_path(const Job& job, uint64_t frame_number) {
  return fmt::format("{}/render.{:06}.log", job.output_directory, frame_number);
}

void render_passes(Client& client, const Job& job) {
  const Options& options = client.get_options();
  if (job.frame_number >= options.retained_frame_count) {
    const uint64_t number = job.frame_number - options.retained_frame_count;
    for (const auto& pass : kRenderPasses) {
      client.remove_file_if_present(get_frame_path(job, pass.first, number));
    }
    client.remove_file_if_present(get_log_path(job, number));
  }

  const MediaInputs media(options.input_size);
  for (size_t index = 0; index < kJobTextureCount; ++index) {
    client.verify_tiles(media.draw_texture(client), kJobTileCount);
  }
  client.verify_file(media.draw_plate(client));

  const uint64_t size =
      client.draw_uniform(options.min_frame_size, options.max_frame_size);
  std::vector<FileDescription> files;
  for (const auto& [name, divisor] : kRenderPasses) {
    files.push_back(describe_file(get_frame_path(job, name, job.frame_number),
                                  size / divisor));
    client.write_file(files.back(), WritePattern::kScanlines);
  }
  files.push_back(describe_file(get_log_path(job, job.frame_number), kLogSize));
  client.write_file(files.back(), WritePattern::kLogLines);

  const size_t reader_index = client.draw_reader_index();
  for (const FileDescription& file : files) {
    client.verify_file(file, reader_index);
  }
}

ThreadGroup make_republisher(PackageRepository& repository) {
  const auto publish_version = [&repository](const OperationContext& context) {
    if (Clock::now() - context.scheduled_time >
        Seconds(1 / kRepublicationsPerSecond)) {
      return Outcome::kDropped;
    }
    repository.publish_version(
        context.client,
        context.client.draw_uniform(0, PackageRepository::kPackageCount - 1));
    return Outcome::kCompleted;
  };
  return {.phase_name = "publications",
          .operations_per_second = kRepublicationsPerSecond,
          .run_operation = publish_version};
}

void run_studio_jobs(Runner& runner, bool is_rendering) {
  const Options& options = runner.get_options();
  if (is_rendering && !MediaInputs(options.input_size).prepare_files(runner)) {
    return;
  }
  const std::string root = "studio/" + runner.get_run_id();
  const std::string shots = root + "/shows/feature/sequences";
  PackageRepository repository(root + "/software/packages");
  if (options.is_prepare_only ||
      !create_directories(runner, {"studio", root, root + "/software",
                                   repository.get_directory(), root + "/shows",
                                   root + "/shows/feature", shots})) {
    return;
  }

  // Each thread starts the jobs of one user and one shot.
  std::vector<Job> jobs(options.mount_points.size() *
                        options.threads_per_mount);
  const auto prepare_job = [&](Client& client, uint64_t index) {
    Job& job = jobs[index];
    job.user_id = kFirstUserId + index % kUserCount;
    job.software_directory = repository.get_directory();
    if (!is_rendering) return;
    job.output_directory = fmt::format("{}/shot_{}", shots, index);
    client.create_directory(job.output_directory);
    job.output_directory += "/renders";
    client.create_directory(job.output_directory);
    client.change_owner(job.output_directory, job.user_id);
  };
  const auto create_package = [&](Client& client, uint64_t index) {
    repository.publish_version(client, index);
  };
  const auto start_job = [&](const OperationContext& context) {
    Job& job =
        jobs[context.client.get_mount_index() * options.threads_per_mount +
             context.thread_index];
    ++job.frame_number;
    job.min_versions = repository.get_published_versions();
    run_job_process(context.client, job);
    return Outcome::kCompleted;
  };
  if (runner.run_setup(jobs.size(), prepare_job) &&
      runner.run_setup(PackageRepository::kPackageCount, create_package)) {
    std::vector<ThreadGroup> groups = replicate_group(
        options, {.phase_name = is_rendering ? "frames" : "jobs",
                  .run_operation = start_job});
    groups.push_back(make_republisher(repository));
    runner.run_groups(groups);
  }
  runner.run_groups({make_cleanup_group(root, 0)});
}

}  // namespace

void run_studio_job(Client& client, const Job& job) {
  load_packages(client, job.software_directory, job.min_versions);
  if (!job.output_directory.empty()) render_passes(client, job);
}

void run_studio_farm(Runner& runner) {
  run_studio_jobs(runner, /*is_rendering=*/true);
}

void run_studio_job_start(Runner& runner) {
  run_studio_jobs(runner, /*is_rendering=*/false);
}

}  // namespace arenafs::bench
