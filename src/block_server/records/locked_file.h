#pragma once

#include <memory>
#include <string>

#include "runtime/runtime.h"

namespace arenafs::block {

// Opens `path` with a lock, and waits briefly for another holder. udev
// locks a device while it probes it. The lock of a process can also outlive it
// for a moment, because a reader of its /proc entries keeps its mappings.
inline Task<Result<std::unique_ptr<File>>> open_locked_file(
    Runtime& runtime, std::string path, OpenOptions options) {
  constexpr Duration kTimeout = 1s;
  constexpr Duration kRetryInterval = 20ms;
  options.lock = !options.shared_lock;
  const TimePoint deadline = runtime.get_time() + kTimeout;
  while (true) {
    auto file = co_await runtime.get_storage().open_file(path, options);
    if (!file.has_error(ErrorCode::kBusy) || runtime.get_time() >= deadline) {
      co_return std::move(file);
    }
    co_await runtime.sleep_for(kRetryInterval);
  }
}

}  // namespace arenafs::block
