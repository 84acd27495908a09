#include <fmt/format.h>

#include <CLI/CLI.hpp>
#include <filesystem>
#include <iostream>

#include "bench/report.h"
#include "bench/workloads.h"

namespace arenafs::bench {
namespace {

constexpr int kUsageExitCode = 2;

using Workload = std::function<void(Runner&)>;

// Declares the subcommands and binds their options to the fields of `options`.
class CommandLine {
 public:
  CommandLine(CLI::App& app, Options& options) : app_(app), options_(options) {
    app.require_subcommand(1);
    app.option_defaults()->always_capture_default();

    CLI::App* command = add_workload(
        "farm", "Render frames and read them back through other mounts",
        [](Runner& runner) { run_farm(runner); });
    add_farm_options(command);

    command = add_workload("job-start",
                           "Search for modules while packages are published",
                           run_job_start);
    add_rate_option(command);
    add_module_option(command);

    command = add_workload("playback",
                           "Play frames that another mount has just written",
                           run_playback);
    add_size_option(command, "--frame-size", options.playback_frame_size,
                    "Size of a played frame");
    add_count_option(command, "--sequences", options.sequence_count, 1024,
                     "Sequences, each with a writer and a player");
    command->add_flag("--with-farm", options.is_farm_included,
                      "Run farm on all mounts at the same time");
    add_farm_options(command);

    command = add_workload("hot-directory",
                           "Create small files in one shared directory",
                           run_hot_directory);
    add_output_options(command, options.retained_entry_count);

    command = add_workload("stream", "Write large files, then read them cold",
                           run_stream);
    add_size_option(command, "--stream-size", options.stream_size,
                    "Total size of the files of one round");

    command = add_workload(
        "studio-job-start",
        "Start processes of several users from republished packages",
        run_studio_job_start);
    add_rate_option(command);

    command =
        add_workload("studio-farm",
                     "Render each frame's passes in such a process, with stdio",
                     run_studio_farm);
    add_rate_option(command);
    add_frame_options(command);

    add_command("verify", "Check a manifest on every mount", verify_manifest)
        ->add_option("--manifest", options.manifest_path, "Manifest to check")
        ->required();
  }

  const Workload& get_workload(const std::string& name) const {
    return workloads_.at(name);
  }

 private:
  static void add_size_option(CLI::App* command, const std::string& name,
                              uint64_t& value, const std::string& description) {
    command->add_option(name, value, description)
        ->transform(CLI::AsSizeValue(/*kb_is_1000=*/true).description(""))
        ->check(CLI::Range(kKibibyte, kGibibyte * kMebibyte).description(""))
        ->type_name("SIZE");
  }

  static void add_count_option(CLI::App* command, const std::string& name,
                               size_t& value, size_t maximum,
                               const std::string& description) {
    command->add_option(name, value, description)
        ->check(CLI::Range(size_t{1}, maximum));
  }

  // Unlike CLI::Range, the check also rejects NaN.
  static void add_real_option(CLI::App* command, const std::string& name,
                              double& value, const std::string& description) {
    const auto set_value = [name, &value](double number) {
      if (number >= 1e-3 && number <= 1e7) {
        value = number;
        return;
      }
      throw CLI::ValidationError(name, "must be between 0.001 and 10000000");
    };
    command->add_option_function<double>(name, set_value, description)
        ->default_str(value > 0 ? fmt::format("{}", value) : "");
  }

  CLI::App* add_command(const std::string& name, const std::string& description,
                        Workload workload) {
    workloads_[name] = std::move(workload);
    CLI::App* command = app_.add_subcommand(name, description);
    command
        ->add_option("MOUNT", options_.mount_points,
                     "Mount points of one file system")
        ->required();
    add_count_option(command, "--threads", options_.threads_per_mount, 1024,
                     "Threads per mount");
    add_real_option(command, "--timeout", options_.timeout_seconds,
                    "Seconds to wait for blocked system calls at the end");
    command->add_flag("--json", options_.is_json, "Print the report as JSON");
    return command;
  }

  CLI::App* add_workload(const std::string& name,
                         const std::string& description, Workload workload) {
    CLI::App* command = add_command(name, description, std::move(workload));
    add_real_option(command, "--duration", options_.duration_seconds,
                    "Seconds during which operations start");
    command->add_option("--seed", options_.seed, "Seed of the access pattern");
    command->add_flag("--no-fsync", options_.is_fsync_omitted,
                      "Close written files without fsync");
    add_count_option(command, "--busy-threads", options_.busy_thread_count,
                     4096,
                     "Threads that only use CPU time, as a renderer's do");
    command->add_flag("--prepare-only", options_.is_prepare_only,
                      "Create the workload's inputs, if it has any, and exit");
    return command;
  }

  void add_rate_option(CLI::App* command) {
    add_real_option(command, "--rate", options_.operations_per_second,
                    "Operations per second over all mounts, in an open loop");
  }

  void add_module_option(CLI::App* command) {
    add_count_option(command, "--modules", options_.module_count, 1'000'000'000,
                     "Small files on the search path");
  }

  void add_output_options(CLI::App* command, size_t& retained_count) {
    add_rate_option(command);
    add_count_option(command, "--retain", retained_count, 1'000'000'000,
                     "Files that each thread keeps before it deletes one");
    command->add_option("--manifest", options_.manifest_path,
                        "Append acknowledged files and deletions to this "
                        "local file, and keep the last files");
    command
        ->add_option("--exclude-reader", options_.excluded_reader_indexes,
                     "Index of a mount that reads back no file; repeatable")
        ->allow_extra_args(false);
  }

  void add_farm_options(CLI::App* command) {
    add_module_option(command);
    add_output_options(command, options_.retained_frame_count);
    add_frame_options(command);
  }

  void add_frame_options(CLI::App* command) {
    add_size_option(command, "--input-size", options_.input_size,
                    "Total size of the textures and plates");
    add_size_option(command, "--min-frame-size", options_.min_frame_size,
                    "Smallest rendered frame");
    add_size_option(command, "--max-frame-size", options_.max_frame_size,
                    "Largest rendered frame");
  }

  CLI::App& app_;
  Options& options_;
  std::map<std::string, Workload> workloads_;
};

// Compares the paths lexically, because a system call on a mount can block.
bool is_under_directory(const std::string& path, const std::string& directory) {
  const auto normalize_path = [](const std::string& value) {
    return (std::filesystem::absolute(value) / "").lexically_normal().string();
  };
  return normalize_path(path).starts_with(normalize_path(directory));
}

void validate_options(const Options& options) {
  if (options.min_frame_size > options.max_frame_size) {
    throw std::runtime_error(
        fmt::format("--min-frame-size={} exceeds --max-frame-size={}",
                    options.min_frame_size, options.max_frame_size));
  }
  for (const size_t index : options.excluded_reader_indexes) {
    if (index >= options.mount_points.size()) {
      throw std::runtime_error(
          fmt::format("--exclude-reader={} is not below the mount count {}",
                      index, options.mount_points.size()));
    }
  }
  std::set<std::string> mount_points;
  for (const std::string& mount_point : options.mount_points) {
    if (mount_point.empty() || !mount_points.insert(mount_point).second) {
      throw std::runtime_error(
          fmt::format("MOUNT '{}' is empty or repeated", mount_point));
    }
    if (!options.manifest_path.empty() &&
        is_under_directory(options.manifest_path, mount_point)) {
      throw std::runtime_error(fmt::format("--manifest={} is inside MOUNT {}",
                                           options.manifest_path, mount_point));
    }
  }
}

// Returns the exit code.
int print_report(const std::string& workload, const Runner& runner) {
  const Report report = make_report(workload, runner);
  std::cout << (runner.get_options().is_json ? format_json(report)
                                             : format_text(report))
            << std::endl;
  return is_successful(report) && std::cout ? EXIT_SUCCESS : EXIT_FAILURE;
}

int run_command(int argument_count, char** arguments) {
  if (argument_count == 3 && arguments[1] == kJobArgument) {
    return serve_job(arguments[2], run_studio_job);
  }
  CLI::App app("Render farm workloads for any POSIX file system",
               "arenafs-bench");
  Options options;
  const CommandLine command_line(app, options);
  try {
    app.parse(argument_count, arguments);
  } catch (const CLI::ParseError& error) {
    return app.exit(error) == 0 ? EXIT_SUCCESS : kUsageExitCode;
  }
  validate_options(options);

  const std::string name = app.get_subcommands().front()->get_name();
  Runner runner(options, [&](const Runner& blocked_runner) {
    std::_Exit(print_report(name, blocked_runner));
  });
  command_line.get_workload(name)(runner);
  return print_report(name, runner);
}

}  // namespace
}  // namespace arenafs::bench

int main(int argument_count, char** arguments) {
  try {
    return arenafs::bench::run_command(argument_count, arguments);
  } catch (const std::exception& error) {
    std::cerr << "arenafs-bench: " << error.what() << '\n';
    return arenafs::bench::kUsageExitCode;
  }
}
