#include <unistd.h>

#include <filesystem>

#include "cli/command.h"
#include "cli/commands.h"
#include "system/descriptor.h"

namespace arenafs {
namespace {

// Those of env(1).
constexpr int kSetupFailureExitCode = 125;
constexpr int kNotExecutableExitCode = 126;
constexpr int kNotFoundExitCode = 127;

// Searches the build directory's layout, and then the packages'.
Result<std::string> find_preload_library() {
  // Under the tarball's launcher, /proc/self/exe is the loader.
  const char* launcher = std::getenv("ARENAFS_LAUNCHER");
  std::error_code error;
  const std::filesystem::path directory =
      std::filesystem::canonical(
          launcher != nullptr ? launcher : "/proc/self/exe", error)
          .parent_path();
  for (const std::filesystem::path& candidate :
       {directory, directory.parent_path() / "lib/arenafs"}) {
    const std::string path = candidate / "libarenafs_preload.so";
    if (access(path.c_str(), R_OK) != 0) continue;
    if (path.find_first_of(": ") == std::string::npos) return path;
    return make_error(ErrorCode::kInvalidArgument,
                      "LD_PRELOAD cannot name {}, which has a space or a colon",
                      path);
  }
  return make_error(ErrorCode::kNotFound,
                    "libarenafs_preload.so is neither in {0} nor in "
                    "{0}/../lib/arenafs",
                    directory.string());
}

}  // namespace

char** find_preloaded_command(char** arguments) {
  if (arguments[1] == nullptr || std::string_view(arguments[1]) != "run" ||
      arguments[2] == nullptr) {
    return nullptr;
  }
  if (std::string_view(arguments[2]) != "--") {
    return arguments[2][0] == '-' ? nullptr : &arguments[2];
  }
  return arguments[3] == nullptr ? nullptr : &arguments[3];
}

int execute_preloaded_command(char** command) {
  const Result<std::string> library = find_preload_library();
  if (library.has_error()) {
    fmt::print(stderr, "arenafs: {}\n", library.get_error().message);
    return kSetupFailureExitCode;
  }
  // Earlier libraries, such as fakeroot's, still see every call.
  const char* inherited = std::getenv("LD_PRELOAD");
  std::string libraries = inherited != nullptr ? inherited : "";
  if (libraries.find(library.get_value()) == std::string::npos) {
    libraries += (libraries.empty() ? "" : ":") + library.get_value();
  }
  setenv("LD_PRELOAD", libraries.c_str(), /*overwrite=*/1);
  unsetenv("ARENAFS_LAUNCHER");
  execvp(command[0], command);
  const int error_number = errno;
  fmt::print(stderr, "arenafs: cannot run {}: {}\n", command[0],
             describe_errno(error_number));
  return error_number == ENOENT ? kNotFoundExitCode : kNotExecutableExitCode;
}

void add_run_command(CLI::App& app) {
  CLI::App& command = *app.add_subcommand(
      "run", "Run a program and its children with the preload library");
  command.add_option("COMMAND", "The program and its arguments, after --")
      ->expected(1, -1)
      ->required();
  set_action(command, []() -> Result<void> {
    return make_error(ErrorCode::kInvalidArgument,
                      "the usage is: arenafs run -- COMMAND...");
  });
}

}  // namespace arenafs
