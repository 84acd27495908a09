#include "backup/destination_watchdog.h"

#include <fmt/core.h>

#include <chrono>
#include <condition_variable>
#include <cstdlib>
#include <mutex>
#include <stop_token>

namespace arenafs::backup {
namespace {

constexpr std::chrono::seconds kTimeout{10};

void exit_after_timeout(const std::stop_token& stop_token,
                        const std::string& path) {
  std::mutex mutex;
  std::unique_lock lock(mutex);
  std::condition_variable_any().wait_for(lock, stop_token, kTimeout,
                                         [] { return false; });
  if (stop_token.stop_requested()) return;
  fmt::print(stderr, "arenafs: the destination {} has not answered for {} s\n",
             path, kTimeout.count());
  std::_Exit(EXIT_FAILURE);
}

}  // namespace

DestinationWatchdog::DestinationWatchdog(std::string path)
    : thread_(exit_after_timeout, std::move(path)) {}

}  // namespace arenafs::backup
