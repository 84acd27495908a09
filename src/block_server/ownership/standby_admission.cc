#include "block_server/ownership/standby_admission.h"

#include "base/counter.h"
#include "protocol/limits.h"

namespace arenafs::block {
namespace {

constexpr Duration kRetryInterval = 50ms;

}  // namespace

Task<Result<void>> StandbyAdmission::refresh_members() {
  const TimePoint deadline = runtime_.get_time() + kMaxServerWait;
  const uint64_t required_sequence = started_sequence_ + 1;
  while (applied_sequence_ < required_sequence) {
    if (!std::exchange(is_reading_, true)) runtime_.spawn(read_members());
    const bool is_notified = co_await read_completed_.wait(deadline);
    if (!is_notified) {
      co_return Error{ErrorCode::kUnavailable,
                      "the standby reaches no leader to check the generation"};
    }
  }
  COUNT_EVENT("block.standby_request_checked");
  co_return {};
}

Task<void> StandbyAdmission::read_members() {
  const uint64_t sequence = ++started_sequence_;
  proto::MetadataRequest request;
  request.mutable_read_members()->set_after_index(members_.get_log_index());
  const auto response =
      co_await leader_.call(request, runtime_.get_time() + kMaxServerWait);
  if (response.has_error() || response.get_value().lun_changes().log_index() <
                                  members_.get_log_index()) {
    co_await runtime_.sleep_for(kRetryInterval);
  } else {
    members_.apply_changes(response.get_value().lun_changes());
    applied_sequence_ = sequence;
  }
  is_reading_ = false;
  read_completed_.notify_all();
}

Result<AdmissionTable::Admission> StandbyAdmission::admit_read(
    const Claim& claim, uint64_t min_log_index) {
  if (members_.get_log_index() < min_log_index) {
    return Error{ErrorCode::kUnavailable,
                 "the standby has the members of an earlier store epoch"};
  }
  return members_.admit_request(claim);
}

}  // namespace arenafs::block
