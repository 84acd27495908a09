#include "fuse/lost_races.h"

#include <absl/hash/hash.h>

#include "base/counter.h"

namespace arenafs::fuse {

Task<Result<TimePoint>> get_retry_deadline(Request request, fuse_ino_t parent,
                                           std::string_view name) {
  FileSystem& file_system = request.get_file_system();
  CO_RETURN_IF_ERROR(convert_stale_to_absent(
      co_await file_system.client.get_attributes(get_inode_id(parent))));
  const TimePoint now = file_system.runtime.get_time();
  const size_t key = absl::HashOf(request.get_context().pid, parent, name);
  const TimePoint* loss_time = file_system.race_loss_times.find(key);
  const bool is_retry =
      loss_time != nullptr && now < *loss_time + kRaceRetryInterval;
  file_system.race_loss_times.insert(key, now, /*heap_size=*/0);
  if (!is_retry) co_return TimePoint::min();
  COUNT_EVENT("fuse.lost_race_retried");
  co_return now + kRaceRetryTimeout;
}

}  // namespace arenafs::fuse
