#pragma once

#include <CLI/CLI.hpp>

namespace arenafs {

void add_mount_command(CLI::App& app);

}  // namespace arenafs
