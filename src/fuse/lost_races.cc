#include "fuse/lost_races.h"

#include "base/counter.h"

namespace arenafs::fuse {

namespace {

// Unlike absl::HashOf(), it has the same result after a takeover.
size_t hash_values(const auto&... values) {
  return std::hash<std::string>()((fmt::format("{}/", values) + ...));
}

size_t make_loss_key(Request request, fuse_ino_t parent,
                     std::string_view name) {
  return hash_values(request.get_context().pid, parent, name);
}

bool has_recent_loss(FileSystem& file_system, size_t key) {
  const TimePoint* loss_time = file_system.race_loss_times.find(key);
  return loss_time != nullptr &&
         file_system.runtime.get_time() < *loss_time + kRaceRetryInterval;
}

}  // namespace

bool try_use_kernel_retry(Request request, fuse_ino_t parent,
                          std::string_view name, std::string_view source_name) {
  FileSystem& file_system = request.get_file_system();
  const size_t loss_key = make_loss_key(request, parent, name);
  // The retry can find other parents.
  const size_t call_key =
      hash_values(request.get_context().pid, name, source_name);
  if (has_recent_loss(file_system, call_key) ||
      has_recent_loss(file_system, loss_key)) {
    file_system.race_loss_times.erase(call_key);
    return false;
  }
  // The second key is for get_retry_deadline() only.
  for (const size_t key : {call_key, hash_values(loss_key)}) {
    file_system.race_loss_times.insert(key, file_system.runtime.get_time(),
                                       /*heap_size=*/0);
  }
  return true;
}

Task<Result<TimePoint>> get_retry_deadline(Request request, fuse_ino_t parent,
                                           std::string_view name) {
  FileSystem& file_system = request.get_file_system();
  CO_RETURN_IF_ERROR(convert_stale_to_absent(
      co_await file_system.client.get_attributes(get_inode_id(parent))));
  const TimePoint now = file_system.runtime.get_time();
  const size_t key = make_loss_key(request, parent, name);
  const bool is_retry = has_recent_loss(file_system, key) ||
                        has_recent_loss(file_system, hash_values(key));
  file_system.race_loss_times.insert(key, now, /*heap_size=*/0);
  if (!is_retry) co_return TimePoint::min();
  COUNT_EVENT("fuse.lost_race_retried");
  co_return now + kRaceRetryTimeout;
}

}  // namespace arenafs::fuse
