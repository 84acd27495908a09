#include "backup/retention.h"

#include <absl/time/clock.h>
#include <absl/time/time.h>

#include <algorithm>
#include <optional>

#include "backup/backup_file.h"
#include "backup/destination_watchdog.h"

namespace arenafs::backup {
namespace {

constexpr const char* kNameFormat = "metadata-%Y-%m-%dT%H%M%E3SZ.backup";

std::string strip_partial_suffix(std::string_view name) {
  if (name.ends_with(kPartialSuffix)) name.remove_suffix(kPartialSuffix.size());
  return std::string(name);
}

// A running `backup create` holds the lock of its file.
Task<bool> is_file_abandoned(Storage& storage, std::string path) {
  const DestinationWatchdog watchdog(path);
  const OpenOptions options{.lock = true};
  const auto file = co_await storage.open_file(path, options);
  co_return !file.has_error();
}

// Returns nothing for another volume's file, or an unreadable one.
Task<std::optional<proto::BackupHeader>> read_own_header(
    Storage& storage, std::string path, std::string volume_id) {
  const DestinationWatchdog watchdog(path);
  auto header = co_await read_backup_header(storage, path);
  if (header.has_error() || header.get_value().volume_id() != volume_id)
    co_return std::nullopt;
  co_return std::move(header.get_value());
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

bool is_generated_name(std::string_view name) {
  absl::Time time;
  return absl::ParseTime(kNameFormat, strip_partial_suffix(name), &time,
                         nullptr);
}

Task<Result<std::set<std::string>>> list_expired_snapshots(
    Storage& storage, std::filesystem::path directory, std::string volume_id) {
  CO_ASSIGN_OR_RETURN(const std::vector<std::string> file_names,
                      co_await list_names(storage, directory));
  std::set<std::string> names;
  for (const std::string& name : file_names) {
    if (!is_generated_name(name)) continue;
    const std::string path = directory / name;
    const auto header = co_await read_own_header(storage, path, volume_id);
    if (!header) continue;
    names.insert(header->expired_snapshot_names().begin(),
                 header->expired_snapshot_names().end());
  }
  co_return std::move(names);
}

Task<Result<ExpiredBackups>> find_expired_backups(
    Storage& storage, std::filesystem::path new_path,
    proto::BackupHeader new_header, uint32_t keep_count) {
  const std::filesystem::path directory = new_path.parent_path();
  CO_ASSIGN_OR_RETURN(const std::vector<std::string> file_names,
                      co_await list_names(storage, directory));
  std::set<std::string, std::greater<>> names(file_names.begin(),
                                              file_names.end());
  std::set<std::string> absent_names(
      new_header.expired_snapshot_names().begin(),
      new_header.expired_snapshot_names().end());
  for (const std::string& name : file_names)
    absent_names.erase(strip_partial_suffix(name));
  names.insert(absent_names.begin(), absent_names.end());

  uint32_t kept_count = 1;
  ExpiredBackups expired;
  for (const std::string& name : names) {
    if (!is_generated_name(name) || name >= new_path.filename().string())
      continue;
    const std::string path = directory / name;
    bool is_expired = kept_count >= keep_count;
    if (name.ends_with(kPartialSuffix)) {
      if (is_expired) is_expired = co_await is_file_abandoned(storage, path);
    } else if (!absent_names.contains(name)) {
      const auto header =
          co_await read_own_header(storage, path, new_header.volume_id());
      if (!header) continue;
      ++kept_count;
    }
    if (!is_expired) continue;
    expired.paths.push_back(path);
    expired.snapshot_names.push_back(strip_partial_suffix(name));
  }
  co_return std::move(expired);
}

Task<Result<void>> remove_backups(Storage& storage,
                                  std::vector<std::string> paths) {
  for (const std::string& path : paths) {
    const DestinationWatchdog watchdog(path);
    const Result<void> result = co_await storage.remove_file(path);
    if (result.has_error() && !result.has_error(ErrorCode::kNotFound))
      co_return result;
  }
  co_return {};
}

}  // namespace arenafs::backup
