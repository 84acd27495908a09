#include "backup/retention.h"

#include <absl/time/clock.h>
#include <absl/time/time.h>

#include <algorithm>

#include "backup/backup_file.h"
#include "backup/destination_watchdog.h"

namespace arenafs::backup {
namespace {

constexpr const char* kNameFormat = "metadata-%Y-%m-%dT%H%M%E3SZ.backup";

bool is_generated_name(std::string name) {
  if (name.ends_with(kPartialSuffix)) {
    name.resize(name.size() - kPartialSuffix.size());
  }
  absl::Time time;
  return absl::ParseTime(kNameFormat, name, &time, nullptr);
}

// A concurrent command can have removed it.
Task<Result<void>> remove_present_file(Storage& storage, std::string path) {
  const Result<void> result = co_await storage.remove_file(path);
  if (result.has_error(ErrorCode::kNotFound)) co_return {};
  co_return result;
}

// A running `backup create` holds the lock of its file.
Task<Result<void>> remove_abandoned_file(Storage& storage, std::string path) {
  const OpenOptions options{.lock = true};
  const auto file = co_await storage.open_file(path, options);
  if (file.has_error()) co_return {};
  co_return co_await remove_present_file(storage, path);
}

Task<Result<std::vector<std::string>>> list_names(Storage& storage,
                                                  std::string directory) {
  const DestinationWatchdog watchdog(directory);
  co_return co_await storage.list_directory(directory);
}

}  // namespace

std::string generate_backup_name() {
  return absl::FormatTime(kNameFormat, absl::Now(), absl::UTCTimeZone());
}

Task<Result<std::vector<std::string>>> remove_old_backups(
    Storage& storage, std::filesystem::path new_path, std::string volume_id,
    uint32_t keep_count) {
  const std::filesystem::path directory = new_path.parent_path();
  CO_ASSIGN_OR_RETURN(std::vector<std::string> names,
                      co_await list_names(storage, directory));
  std::ranges::reverse(names);
  uint32_t kept_count = 1;
  std::vector<std::string> removed_names;
  for (const std::string& name : names) {
    if (!is_generated_name(name) || name >= new_path.filename().string())
      continue;
    const std::string path = directory / name;
    const DestinationWatchdog watchdog(path);
    if (name.ends_with(kPartialSuffix)) {
      if (kept_count < keep_count) continue;
      CO_RETURN_IF_ERROR(co_await remove_abandoned_file(storage, path));
      continue;
    }
    const auto header = co_await read_backup_header(storage, path);
    if (header.has_error() || header.get_value().volume_id() != volume_id)
      continue;
    if (++kept_count > keep_count) {
      CO_RETURN_IF_ERROR(co_await remove_present_file(storage, path));
      removed_names.push_back(name);
    }
  }
  co_return std::move(removed_names);
}

}  // namespace arenafs::backup
