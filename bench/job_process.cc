#include "bench/job_process.h"

#include <fcntl.h>
#include <fmt/format.h>
#include <grp.h>
#include <spawn.h>
#include <sys/prctl.h>
#include <sys/wait.h>
#include <unistd.h>

#include <array>
#include <csignal>
#include <nlohmann/json.hpp>

namespace arenafs::bench {

NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(Job, user_id, software_directory,
                                   min_versions, output_directory, frame_number)
// The options that a job uses.
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(Options, mount_points,
                                   excluded_reader_indexes, input_size,
                                   min_frame_size, max_frame_size,
                                   retained_frame_count)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(TrafficCounters, read_byte_count,
                                   written_byte_count, metadata_call_count,
                                   stale_result_count)

namespace {

[[noreturn]] void throw_process_error(size_t mount_index, int error_number,
                                      std::string_view action) {
  throw OperationError(
      fmt::format("{}: {}", action,
                  std::generic_category().message(error_number)),
      mount_index, error_number);
}

// Returns the standard output of this executable with `description`, or an
// empty string if the process has failed.
std::string run_executable(std::string description, size_t mount_index) {
  std::array<int, 2> pipe_ends{};
  if (pipe2(pipe_ends.data(), O_CLOEXEC) < 0) {
    throw_process_error(mount_index, errno, "pipe2");
  }
  std::string path = "/proc/self/exe";
  std::string job_argument(kJobArgument);
  const std::array<char*, 4> arguments = {path.data(), job_argument.data(),
                                          description.data(), nullptr};
  posix_spawn_file_actions_t actions;
  posix_spawn_file_actions_init(&actions);
  posix_spawn_file_actions_adddup2(&actions, pipe_ends[1], STDOUT_FILENO);
  pid_t process_id = 0;
  const int error_number = posix_spawn(&process_id, path.c_str(), &actions,
                                       nullptr, arguments.data(), environ);
  posix_spawn_file_actions_destroy(&actions);
  close(pipe_ends[1]);

  std::string output;
  std::array<char, 1024> buffer{};
  for (ssize_t size = 0;
       (size = read(pipe_ends[0], buffer.data(), buffer.size())) > 0;) {
    output.append(buffer.data(), size);
  }
  close(pipe_ends[0]);
  if (error_number != 0) {
    throw_process_error(mount_index, error_number, "posix_spawn");
  }
  int status = -1;
  waitpid(process_id, &status, 0);
  return status == 0 ? output : "";
}

void change_user(uid_t user_id, size_t mount_index) {
  if (setgroups(0, nullptr) < 0 || setgid(user_id) < 0 || setuid(user_id) < 0) {
    throw_process_error(mount_index, errno,
                        fmt::format("change to uid={}", user_id));
  }
  // An exec by that user would have left the process dumpable.
  prctl(PR_SET_DUMPABLE, 1);
  prctl(PR_SET_PDEATHSIG, SIGKILL);
}

}  // namespace

void run_job_process(Client& client, const Job& job) {
  const size_t mount_index = client.get_mount_index();
  const nlohmann::json description = {
      {"job", job},
      {"options", client.get_options()},
      {"mount_index", mount_index},
      {"seed", client.get_random_generator()()}};
  const std::string output = run_executable(description.dump(), mount_index);
  if (output.empty()) {
    throw_process_error(mount_index, ECHILD, "the job's process has crashed");
  }
  const nlohmann::json result = nlohmann::json::parse(output);
  if (result.contains("message")) {
    throw OperationError(result["message"], result["mount_index"],
                         result["error_number"], result["wrong_byte_count"]);
  }
  client.add_counters(result.get<TrafficCounters>());
}

int serve_job(const std::string& description, JobFunction run_job) {
  const nlohmann::json fields = nlohmann::json::parse(description);
  const auto job = fields["job"].get<Job>();
  auto options = fields["options"].get<Options>();
  options.is_fsync_omitted = true;
  options.is_stdio_used = true;
  const uint64_t seed = fields["seed"];
  std::seed_seq seed_sequence{seed, seed >> 32};
  Client client(options, fields["mount_index"], seed_sequence);
  nlohmann::json result;
  try {
    change_user(job.user_id, client.get_mount_index());
    run_job(client, job);
    result = client.take_counters();
  } catch (const OperationError& error) {
    result = {{"message", error.what()},
              {"mount_index", error.mount_index},
              {"error_number", error.error_number},
              {"wrong_byte_count", error.wrong_byte_count}};
  }
  fmt::print("{}", result.dump());
  return EXIT_SUCCESS;
}

}  // namespace arenafs::bench
