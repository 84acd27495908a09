#include "fuse/repeated_call.h"

#include <absl/hash/hash.h>

#include "base/counter.h"
#include "fuse/lost_races.h"

namespace arenafs::fuse {

RepeatedCall::RepeatedCall(Request request,
                           const google::protobuf::MessageLite& mutation)
    : file_system_(request.get_file_system()) {
  if (request.get_context().pid != 0) return;
  key_ = absl::HashOf(request.get_context().uid, mutation.SerializeAsString());
  const TimePoint* loss_time = file_system_.race_loss_times.find(*key_);
  if (loss_time == nullptr) return;
  const TimePoint now = file_system_.runtime.get_time();
  if (now < *loss_time + kRaceRetryInterval)
    deadline_ = now + kRaceRetryTimeout;
  file_system_.race_loss_times.erase(*key_);
}

Task<bool> RepeatedCall::wait_for_retry() {
  const TimePoint now = file_system_.runtime.get_time();
  if (now >= deadline_) {
    if (key_) file_system_.race_loss_times.insert(*key_, now, /*heap_size=*/0);
    co_return false;
  }
  COUNT_EVENT("fuse.lost_race_retried");
  co_await file_system_.runtime.sleep_for(kRaceRetryDelay);
  co_return true;
}

}  // namespace arenafs::fuse
