#include <absl/debugging/failure_signal_handler.h>
#include <absl/debugging/symbolize.h>
#include <sodium.h>
#include <spdlog/cfg/env.h>
#include <spdlog/sinks/stdout_color_sinks.h>
#include <spdlog/spdlog.h>
#include <sys/resource.h>

#include <CLI/CLI.hpp>
#include <csignal>

#include "base/version.h"
#include "cli/command.h"
#include "cli/commands.h"

// Disables the preload library, because the calls of a mount daemon on its own
// mount must reach the kernel.
extern "C" const bool kArenafsRefusesPreload = true;

namespace arenafs {
namespace {

// Logs the signal and the stack of a crash, and then lets the signal act.
void install_crash_handler(const char* program_path) {
#if defined(__SANITIZE_ADDRESS__) || defined(__SANITIZE_THREAD__)
  return;  // The sanitizer has its own handler.
#endif
  absl::InitializeSymbolizer(program_path);
  // Abseil also handles SIGTERM, which is no crash.
  struct sigaction termination_action {};
  sigaction(SIGTERM, nullptr, &termination_action);
  absl::InstallFailureSignalHandler({});
  sigaction(SIGTERM, &termination_action, nullptr);
}

void initialize_process() {
  CHECK(sodium_init() >= 0);
  // Standard output carries only the results of commands.
  spdlog::drop_all();
  spdlog::set_default_logger(spdlog::stderr_color_mt(""));
  spdlog::cfg::load_env_levels();
  // An inherited SIG_IGN would discard the exit status of each child.
  std::signal(SIGCHLD, SIG_DFL);
  // An inherited RLIMIT_FSIZE also applies to memory files. It must only fail
  // a call.
  std::signal(SIGXFSZ, SIG_IGN);
  // A server has several connections per member.
  rlimit limit{};
  getrlimit(RLIMIT_NOFILE, &limit);
  limit.rlim_cur = limit.rlim_max;
  setrlimit(RLIMIT_NOFILE, &limit);
}

int run_command_line(int argument_count, char** arguments) {
  CLI::App app("A clustered file system for shared disks", "arenafs");
  app.set_version_flag("--version", "arenafs " + get_program_version());
  app.failure_message([](const CLI::App*, const CLI::Error& error) {
    return fmt::format("arenafs: {}\nRun with --help for the usage.\n",
                       error.what());
  });
  add_cluster_commands(app);
  add_keygen_command(app);
  add_format_command(app);
  add_role_commands(app);
  add_run_command(app);
  add_status_command(app);
  add_top_command(app);
  add_info_command(app);
  add_status_page_command(app);
  add_fence_command(app);
  add_events_command(app);
  add_scrub_commands(app);
  add_fsck_command(app);
  add_manual_command(app);
  add_backup_commands(app);
  add_lun_commands(app);
  add_replica_commands(app);
  add_member_commands(app);
  add_wait_healthy_command(app);
  add_quota_commands(app);
  add_du_command(app);
  add_snapshot_commands(app);
  add_trash_commands(app);
  add_sync_command(app);
  require_one_subcommand(app);
  require_strict_values(app);

  try {
    app.parse(argument_count, arguments);
    return 0;
  } catch (const CLI::RuntimeError& error) {
    return error.get_exit_code();
  } catch (const CLI::ParseError& error) {
    return app.exit(error) == 0 ? 0 : kUsageExitCode;
  } catch (const std::system_error& error) {
    // A reader such as `head` may exit early.
    if (error.code() == std::errc::broken_pipe) return kFailureExitCode;
    fmt::print(stderr, "arenafs: {}\n", error.what());
    return kFailureExitCode;
  }
}

}  // namespace
}  // namespace arenafs

int main(int argument_count, char** arguments) {
  if (char** command = arenafs::find_preloaded_command(arguments)) {
    return arenafs::execute_preloaded_command(command);
  }
  arenafs::install_crash_handler(arguments[0]);
  arenafs::initialize_process();
  return arenafs::run_command_line(argument_count, arguments);
}
