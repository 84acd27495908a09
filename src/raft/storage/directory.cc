#include "raft/storage/directory.h"

#include <fmt/format.h>
#include <spdlog/spdlog.h>

#include <algorithm>
#include <array>

#include "base/checksum.h"
#include "base/counter.h"
#include "raft/storage/record.h"

namespace arenafs::raft {
namespace {

constexpr const char* kLockName = "lock";
constexpr const char* kIdentityName = "identity";
constexpr const char* kCompleteName = "complete";

std::string describe_identity(const wire::IdentityRecord& identity) {
  return fmt::format("volume_id={} name={}", identity.volume_id(),
                     identity.name());
}

std::string get_parent_path(std::string_view path) {
  while (path.ends_with('/')) path.remove_suffix(1);
  const size_t length = path.rfind('/');
  if (length == std::string_view::npos) return ".";
  return std::string(path.substr(0, std::max<size_t>(length, 1)));
}

// Replacing a cached snapshot frees gigabytes at once, which stalls a virtual
// machine. See journal/state-store.md.
OpenOptions make_open_options(std::string_view name, bool should_create) {
  return {.create = should_create,
          .log_writes = name.starts_with(kSegmentPrefix),
          .single_pass = name.starts_with(kSnapshotName) || name == kSpareName};
}

}  // namespace

Directory::Directory(Storage& storage, const ReplicaOptions& options)
    : storage_(storage),
      path_(options.directory),
      volume_checksum_(compute_checksum(to_bytes(options.volume_id))) {
  identity_.set_volume_id(options.volume_id);
  identity_.set_name(options.name);
}

void Directory::enable_retries(Scheduler& scheduler, Duration retry_interval) {
  retry_scheduler_ = &scheduler;
  retry_interval_ = retry_interval;
}

template <typename T>
Task<bool> Directory::wait_for_retry(const Result<T>& result) {
  if (retry_scheduler_ == nullptr || !result.has_error(ErrorCode::kNoSpace))
    co_return false;
  COUNT_EVENT("raft.file_access_retried");
  spdlog::warn("retrying: {}", result.get_error().message);
  co_await retry_scheduler_->sleep_for(retry_interval_);
  co_return true;
}

Task<Result<void>> Directory::sync_directory() {
  while (true) {
    const Result<void> result = co_await storage_.sync_directory(path_);
    const bool should_retry = co_await wait_for_retry(result);
    if (!should_retry) co_return result;
  }
}

std::string Directory::get_path(std::string_view name) const {
  return fmt::format("{}/{}", path_, name);
}

uint64_t Directory::get_salt(uint64_t segment_number, uint64_t offset) const {
  const std::array location = {segment_number, offset};
  return compute_checksum(std::as_bytes(std::span(location)), volume_checksum_);
}

Task<Result<void>> Directory::lock_directory() {
  CO_RETURN_IF_ERROR(co_await storage_.create_directory(path_));
  const OpenOptions options{.create = true, .lock = true};
  CO_ASSIGN_OR_RETURN(
      lock_file_, co_await storage_.open_file(get_path(kLockName), options));
  // A killed predecessor can have left changes that are visible and volatile.
  CO_RETURN_IF_ERROR(co_await storage_.sync_directory(get_parent_path(path_)));
  co_return co_await sync_directory();
}

Task<Result<void>> Directory::check_unlocked() {
  const OpenOptions options{.lock = true};
  const auto file = co_await storage_.open_file(get_path(kLockName), options);
  if (!file.has_error() || file.has_error(ErrorCode::kNotFound)) co_return {};
  co_return file.get_error();
}

Task<Result<void>> Directory::check_empty() {
  const auto names = co_await list_files();
  if (names.has_error(ErrorCode::kNotFound)) co_return {};
  if (names.has_error()) co_return names.get_error();
  if (names.get_value().empty()) co_return {};
  co_return make_error(ErrorCode::kAlreadyExists,
                       "directory {} already holds a metadata replica", path_);
}

Task<Result<void>> Directory::verify_identity() {
  const OpenOptions options{.create = true};
  CO_ASSIGN_OR_RETURN(
      const std::unique_ptr<File> file,
      co_await storage_.open_file(get_path(kIdentityName), options));
  wire::IdentityRecord stored;
  const Result<uint64_t> size = co_await read_record(*file, 0, 0, stored);
  if (size.has_error(ErrorCode::kChecksumMismatch)) {
    const Buffer record = encode_record(identity_, 0);
    CO_RETURN_IF_ERROR(co_await file->write(0, record.get_span()));
  } else if (size.has_error()) {
    co_return make_error(size.get_error().code, "cannot read {}: {}",
                         get_path(kIdentityName), size.get_error().message);
  } else if (stored.SerializeAsString() != identity_.SerializeAsString()) {
    co_return make_error(ErrorCode::kFailedPrecondition,
                         "directory {} belongs to {}, expected {}", path_,
                         describe_identity(stored),
                         describe_identity(identity_));
  }
  CO_RETURN_IF_ERROR(co_await file->sync());
  co_return co_await sync_directory();
}

Task<Result<std::vector<std::string>>> Directory::list_files() {
  CO_ASSIGN_OR_RETURN(std::vector<std::string> names,
                      co_await storage_.list_directory(path_));
  std::erase_if(names, [](const std::string& name) {
    return name != kIdentityName && name != kCompleteName &&
           name != kSpareName && !name.starts_with(kSegmentPrefix) &&
           !name.starts_with(kSnapshotName);
  });
  co_return names;
}

Task<Result<void>> Directory::remove_all_files() {
  CO_RETURN_IF_ERROR(co_await mark_incomplete());
  CO_ASSIGN_OR_RETURN(const auto names, co_await list_files());
  for (const std::string& name : names) {
    CO_RETURN_IF_ERROR(co_await remove_file(name));
  }
  co_return {};
}

Task<Result<bool>> Directory::is_marked_complete() {
  CO_ASSIGN_OR_RETURN(const auto names, co_await list_files());
  co_return std::ranges::count(names, kCompleteName) > 0;
}

Task<Result<void>> Directory::mark_complete() {
  CO_RETURN_IF_ERROR(co_await create_file(kCompleteName));
  co_return {};
}

Task<Result<void>> Directory::mark_incomplete() {
  return remove_file(kCompleteName);
}

Task<Result<std::unique_ptr<File>>> Directory::open_file(std::string name) {
  const OpenOptions options = make_open_options(name, /*should_create=*/false);
  while (true) {
    auto file = co_await storage_.open_file(get_path(name), options);
    const bool should_retry = co_await wait_for_retry(file);
    if (!should_retry) co_return std::move(file);
  }
}

Task<Result<std::unique_ptr<File>>> Directory::create_file(std::string name) {
  const OpenOptions options = make_open_options(name, /*should_create=*/true);
  CO_ASSIGN_OR_RETURN(std::unique_ptr<File> file,
                      co_await storage_.open_file(get_path(name), options));
  CO_RETURN_IF_ERROR(co_await file->set_size(0));
  CO_RETURN_IF_ERROR(co_await sync_directory());
  co_return std::move(file);
}

Task<Result<void>> Directory::rename_file(std::string source_name,
                                          std::string target_name) {
  CO_RETURN_IF_ERROR(co_await storage_.rename_file(get_path(source_name),
                                                   get_path(target_name)));
  co_return co_await sync_directory();
}

Task<Result<void>> Directory::remove_file(std::string name) {
  const Result<void> removal = co_await storage_.remove_file(get_path(name));
  if (removal.has_error(ErrorCode::kNotFound)) co_return {};
  if (removal.has_error()) co_return removal.get_error();
  co_return co_await sync_directory();
}

}  // namespace arenafs::raft
