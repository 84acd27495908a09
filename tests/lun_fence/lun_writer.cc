// Usage: lun_writer CONFIG_PATH SERVER_NAME
//
// Drives the fence of the server's first LUN. Answers each line of standard
// input with "ok VALUE", "fenced MESSAGE" or "error MESSAGE". The commands are
// "register", "check", "fence IDENTITY" and "write BLOCK_INDEX".

#include <absl/strings/escaping.h>

#include <iostream>
#include <sstream>

#include "config/config_file.h"
#include "lun_fence/factory.h"

namespace arenafs {
namespace {

Task<Result<std::string>> run_command(LunFence& fence, File& file,
                                      ByteSpan block, std::string line) {
  std::string command;
  std::string argument;
  std::istringstream(line) >> command >> argument;
  if (command == "register") {
    CO_ASSIGN_OR_RETURN(const auto identity, co_await fence.register_writer());
    co_return absl::BytesToHexString(identity);
  }
  if (command == "check") {
    CO_RETURN_IF_ERROR(co_await fence.check_registration());
  } else if (command == "fence") {
    const std::string identity = absl::HexStringToBytes(argument);
    CO_RETURN_IF_ERROR(co_await fence.fence_writer(identity));
  } else {
    CHECK(command == "write", "unknown command {}", command);
    CO_RETURN_IF_ERROR(
        co_await file.write(std::stoul(argument) * kBlockSize, block));
  }
  co_return std::string();
}

void serve_commands(const Config& config, const BlockServerConfig& server) {
  SystemRuntime runtime;
  const LunConfig& lun = server.luns.front();
  const auto fence = make_lun_fence_factory(runtime, config, server.name)(lun);
  const auto file = runtime
                        .run(runtime.get_storage().open_file(
                            lun.path, {.direct = lun.direct_io}))
                        .get_value();
  alignas(kBlockSize) std::array<std::byte, kBlockSize> block{};
  block.fill(static_cast<std::byte>(server.name.front()));
  for (std::string line; std::getline(std::cin, line);) {
    const auto result = runtime.run(run_command(*fence, *file, block, line));
    if (result.has_error()) {
      std::cout << (result.has_error(ErrorCode::kFenced) ? "fenced " : "error ")
                << result.get_error().message << std::endl;
    } else {
      std::cout << "ok " << result.get_value() << std::endl;
    }
  }
}

}  // namespace
}  // namespace arenafs

int main(int argument_count, char** arguments) {
  CHECK(argument_count == 3, "usage: lun_writer CONFIG_PATH SERVER_NAME");
  const arenafs::Config config = arenafs::load_config(arguments[1]).get_value();
  for (const arenafs::BlockServerConfig& server : config.block_servers) {
    if (server.name == arguments[2]) arenafs::serve_commands(config, server);
  }
}
