#include "lun_fence/fence_agents.h"

#include <absl/strings/ascii.h>
#include <fmt/format.h>
#include <spawn.h>
#include <sys/mman.h>
#include <sys/wait.h>

#include <algorithm>
#include <array>

#include "base/checksum.h"
#include "base/counter.h"
#include "config/local_file.h"
#include "lun_fence/system_calls.h"
#include "system/system_runtime.h"

namespace arenafs::fence {
namespace {

constexpr int kPowerIsOffExitCode = 2;

struct AgentExit {
  int exit_code;
  std::string output;
};

Result<Descriptor> create_memory_file(const std::string& text) {
  Descriptor file(memfd_create("fence-agent", MFD_CLOEXEC));
  if (file.get() < 0 ||
      pwrite(file.get(), text.data(), text.size(), 0) != std::ssize(text)) {
    return make_system_error("create", "a memfd for a fence agent");
  }
  return file;
}

// Returns the end of `output` as one line.
std::string read_output_tail(const Descriptor& output) {
  std::string text(512, '\0');
  const off_t offset =
      std::max<off_t>(lseek(output.get(), 0, SEEK_END) - std::ssize(text), 0);
  text.resize(std::max<ssize_t>(
      pread(output.get(), text.data(), text.size(), offset), 0));
  std::ranges::replace_if(text, std::not_fn(absl::ascii_isprint), ' ');
  absl::RemoveExtraAsciiWhitespace(&text);
  return text;
}

// Starts `program` as the leader of a new process group.
Result<pid_t> spawn_agent(std::string program, const Descriptor& input,
                          const Descriptor& output) {
  posix_spawn_file_actions_t actions;
  posix_spawn_file_actions_init(&actions);
  posix_spawn_file_actions_adddup2(&actions, input.get(), STDIN_FILENO);
  posix_spawn_file_actions_adddup2(&actions, output.get(), STDOUT_FILENO);
  posix_spawn_file_actions_adddup2(&actions, output.get(), STDERR_FILENO);
  posix_spawn_file_actions_addclosefrom_np(&actions, STDERR_FILENO + 1);
  posix_spawnattr_t attributes;
  posix_spawnattr_init(&attributes);
  posix_spawnattr_setflags(&attributes, POSIX_SPAWN_SETPGROUP);
  const std::array<char*, 2> arguments{program.data(), nullptr};
  pid_t process_id = 0;
  const int error_number = posix_spawn(&process_id, program.c_str(), &actions,
                                       &attributes, arguments.data(), environ);
  posix_spawnattr_destroy(&attributes);
  posix_spawn_file_actions_destroy(&actions);
  errno = error_number;
  if (errno != 0) return make_system_error("start the fence agent", program);
  return process_id;
}

// Returns false after `timeout`, or once this process must stop.
bool wait_for_agent(pid_t process_id, Duration timeout) {
  const Descriptor pidfd = open_pidfd(process_id);
  const auto deadline = std::chrono::steady_clock::now() + timeout;
  while (!wait_for_exit(pidfd, 100ms)) {
    if (std::chrono::steady_clock::now() >= deadline ||
        SystemRuntime::has_stop_signal()) {
      return false;
    }
  }
  return true;
}

// Fails unless the exit code is one of `expected_exit_codes`.
Result<AgentExit> run_agent(const FenceAgentConfig& agent,
                            std::string_view action,
                            const std::set<int>& expected_exit_codes) {
  ASSIGN_OR_RETURN(const std::string options,
                   read_local_file(agent.options_file, 64 * kKiB));
  // An agent uses the last value of an option.
  ASSIGN_OR_RETURN(
      const Descriptor input,
      create_memory_file(fmt::format("{}\naction={}\n", options, action)));
  ASSIGN_OR_RETURN(const Descriptor output, create_memory_file(""));
  ASSIGN_OR_RETURN(const pid_t process_id,
                   spawn_agent(agent.program, input, output));
  const bool has_exited = wait_for_agent(process_id, agent.timeout);
  // The group's id is not reused before waitpid().
  if (!has_exited) kill(-process_id, SIGKILL);
  int status = 0;
  if (retry_system_call([&] { return waitpid(process_id, &status, 0); }) < 0) {
    return make_system_error("wait for", agent.program);
  }
  const int exit_code =
      WIFEXITED(status) ? WEXITSTATUS(status) : 128 + WTERMSIG(status);
  if (expected_exit_codes.contains(exit_code)) {
    return AgentExit{exit_code, read_output_tail(output)};
  }
  return make_error(
      has_exited ? ErrorCode::kIoError : ErrorCode::kTimeout,
      "{} with {} and action={} {}: {}", agent.program, agent.options_file,
      action,
      has_exited ? fmt::format("exited with code {}, expected {}", exit_code,
                               fmt::join(expected_exit_codes, " or "))
                 : fmt::format("exceeded timeout={}ms", agent.timeout / 1ms),
      read_output_tail(output));
}

// Returns false if the host was already off.
Result<bool> switch_power_off(const FenceAgentConfig& agent) {
  ASSIGN_OR_RETURN(
      const AgentExit status,
      run_agent(agent, "status", {EXIT_SUCCESS, kPowerIsOffExitCode}));
  if (status.exit_code == kPowerIsOffExitCode) return false;
  ASSIGN_OR_RETURN(const AgentExit off,
                   run_agent(agent, "off", {EXIT_SUCCESS}));
  // The agents of ClusterLabs print this if the state has changed meanwhile.
  return off.output.find("Already OFF") == std::string::npos;
}

}  // namespace

FenceAgents::FenceAgents(const std::vector<BlockServerConfig>& servers) {
  for (const BlockServerConfig& server : servers) {
    if (server.fence_agent.program.empty()) continue;
    hosts_[server.name].agent = server.fence_agent;
  }
}

Result<void> FenceAgents::power_off_host(const proto::WriterIdentity& target) {
  const std::string& server_name = target.server_name();
  const uint64_t boot = compute_checksum(
      to_bytes(fmt::format("{} {}", target.machine_id(), target.boot_id())));
  const auto entry = hosts_.find(server_name);
  if (entry == hosts_.end()) {
    return make_error(ErrorCode::kFailedPrecondition,
                      "the configuration has no fence_agent for {}",
                      server_name);
  }
  Host& host = entry->second;
  const std::lock_guard lock(host.mutex);
  if (list_ended_boots().contains(boot)) return {};
  if (host.stopping_boot != boot) {
    bool was_on = false;
    if (!host.unproven_boots.contains(boot)) {
      ASSIGN_OR_RETURN(was_on, switch_power_off(host.agent));
    }
    if (!was_on) {
      host.unproven_boots.insert(boot);
      return make_error(
          ErrorCode::kFailedPrecondition,
          "{} reports that the host of {} was already off, which includes a "
          "suspended one: start that server, or attest that it is off",
          host.agent.program, server_name);
    }
    host.stopping_boot = boot;
  }
  ASSIGN_OR_RETURN(
      const AgentExit status,
      run_agent(host.agent, "status", {EXIT_SUCCESS, kPowerIsOffExitCode}));
  host.stopping_boot.reset();
  if (status.exit_code != kPowerIsOffExitCode) {
    return make_error(ErrorCode::kIoError,
                      "{} reports that the host of {} is on after action=off",
                      host.agent.program, server_name);
  }
  COUNT_EVENT("lun_fence.host_powered_off");
  add_ended_boot(boot);
  return {};
}

std::set<uint64_t> FenceAgents::list_ended_boots() const {
  const std::lock_guard lock(mutex_);
  return ended_boots_;
}

void FenceAgents::add_ended_boot(uint64_t boot) {
  const std::lock_guard lock(mutex_);
  ended_boots_.insert(boot);
}

}  // namespace arenafs::fence
