#pragma once

#include <CLI/App.hpp>

// Each function adds subcommands to `app`, and has its own file.
namespace arenafs {

// `cluster up` and `cluster down`.
void add_cluster_commands(CLI::App& app);
void add_keygen_command(CLI::App& app);
void add_format_command(CLI::App& app);
// `metadata-server`, `block-server`, `mount` and `scrubber`.
void add_role_commands(CLI::App& app);
// Only describes `run`, which must not inherit the changes that main() makes to
// the process's limits and signals. The next two functions implement it.
void add_run_command(CLI::App& app);
// Returns the COMMAND of `arenafs run`, or null for another command line.
char** find_preloaded_command(char** arguments);
// Returns an exit code if it cannot replace the process.
int execute_preloaded_command(char** command);
void add_status_command(CLI::App& app);
void add_top_command(CLI::App& app);
void add_info_command(CLI::App& app);
void add_status_page_command(CLI::App& app);
void add_fence_command(CLI::App& app);
void add_events_command(CLI::App& app);
void add_scrub_commands(CLI::App& app);
void add_fsck_command(CLI::App& app);
// A hidden command that prints the commands for the manual page.
void add_manual_command(CLI::App& app);
void add_backup_commands(CLI::App& app);
// `replica` and `transfer-leadership`.
void add_replica_commands(CLI::App& app);
void add_lun_commands(CLI::App& app);
void add_lun_removal_commands(CLI::App& group);
void add_du_command(CLI::App& app);
void add_member_commands(CLI::App& app);
void add_wait_healthy_command(CLI::App& app);
// `quota` and `du`.
void add_quota_commands(CLI::App& app);
void add_snapshot_commands(CLI::App& app);
void add_trash_commands(CLI::App& app);
void add_sync_command(CLI::App& app);

}  // namespace arenafs
