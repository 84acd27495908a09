#include "block_server/ownership/ownership.h"

#include "base/counter.h"
#include "block_server/records/records.h"
#include "protocol/limits.h"
#include "protocol/server_host.h"

namespace arenafs::block {
namespace {

constexpr Duration kMonitorInterval = 500ms;
// A longer gap between two iterations of the monitor is a pause.
constexpr Duration kPauseThreshold = 2s;
constexpr Duration kTakeoverDelay = kPauseThreshold + kMonitorInterval;

}  // namespace

Ownership::Ownership(Runtime& runtime, const BlockServerConfig& server,
                     RecordFile& file)
    : runtime_(runtime), file_(file), changed_(runtime) {
  own_record_.set_server_name(server.name);
  own_record_.set_server_address(server.address);
}

Task<void> Ownership::open(uint64_t uuid, HostIdentity host) {
  own_record_.set_uuid(uuid);
  own_record_.mutable_host()->set_machine_id(host.machine_id);
  own_record_.mutable_host()->set_boot_id(host.boot_id);
  own_record_.mutable_host()->set_lock_id(host.lock_id);
  excludes_other_boots_ = host.excludes_other_boots;
  co_await read_record();
  is_opened_ = true;
  monitor_time_ = runtime_.get_time();
}

Task<void> Ownership::run_monitor() {
  while (true) {
    const TimePoint now = runtime_.get_time();
    if (now - std::exchange(monitor_time_, now) >= kPauseThreshold) {
      COUNT_EVENT("block.own_pause_detected");
      resume_time_ = now;
    }
    if (!std::exchange(is_reading_, true)) runtime_.spawn(read_record());
    co_await runtime_.sleep_for(kMonitorInterval);
  }
}

void Ownership::compare_record(const proto::LunOwner& owner) {
  const bool was_recorded =
      std::exchange(is_recorded_, owner.SerializeAsString() ==
                                      own_record_.SerializeAsString());
  const Succession succession = get_succession(owner.host(), get_host());
  has_other_host_ = succession == Succession::kOtherHost;
  is_released_ = owner.is_released();
  if (is_released_) released_identity_ = owner.released_identity();
  // The store accepts any host after a release, but can need the watermark on
  // this LUN to commit that.
  const bool is_predecessor =
      owner.server_name() == own_record_.server_name() &&
      owner.server_address() == own_record_.server_address() &&
      (owner.is_released() || !has_other_host_);
  // A standby that starts can have been the last owner.
  if (has_fence_ && !is_opened_) is_owned_elsewhere_ = !is_predecessor;
  // Only acquire() makes a foreign LUN this server's.
  is_owned_elsewhere_ |= !is_recorded_ && (was_recorded || !is_predecessor);
  // A copy of this machine that still runs looks like an earlier boot.
  needs_takeover_delay_ |= succession != Succession::kSameLock;
}

Task<void> Ownership::read_record() {
  const TimePoint start_time = runtime_.get_time();
  const uint64_t write_count = write_count_;
  proto::LunOwner owner;
  const Result<void> read = co_await file_.read_record(kOwnerOffset, owner);
  if (write_count == write_count_ && running_write_count_ == 0) {
    is_record_invalid_ = read.has_error() || owner.uuid() != own_record_.uuid();
    if (!is_record_invalid_) {
      compare_record(owner);
      confirmation_time_ = std::max(confirmation_time_, start_time);
    } else if (!is_recorded_ && !read.has_error(ErrorCode::kNotFound)) {
      needs_takeover_delay_ = true;
    }
  }
  has_read_error_ = read.has_error(ErrorCode::kIoError);
  read_time_ = start_time;
  is_reading_ = false;
  changed_.notify_all();
}

bool Ownership::is_storage_readable() const {
  return abandonment_reason_.empty() && !has_read_error_;
}

bool Ownership::has_unchecked_pause() const {
  return read_time_ < resume_time_ ||
         runtime_.get_time() - monitor_time_ >= kPauseThreshold;
}

Result<void> Ownership::check_held() const {
  if (!abandonment_reason_.empty())
    return Error{ErrorCode::kUnavailable, abandonment_reason_};
  if (is_owned_elsewhere_) {
    COUNT_EVENT("block.foreign_lun_refused");
    return Error{ErrorCode::kUnavailable,
                 "the LUN belongs to another block server"};
  }
  if (has_unchecked_pause()) {
    return Error{
        ErrorCode::kUnavailable,
        "the block server has not read the LUN's owner since its pause"};
  }
  return {};
}

bool Ownership::needs_confirmation() const {
  return confirmation_time_ < resume_time_ ||
         (is_record_invalid_ &&
          runtime_.get_time() - confirmation_time_ >= kPauseThreshold);
}

Result<void> Ownership::check_confirmed() const {
  RETURN_IF_ERROR(check_held());
  if (!needs_confirmation()) return {};
  COUNT_EVENT("block.unconfirmed_owner_refused");
  return Error{ErrorCode::kUnavailable,
               "the LUN's owner record is unreadable, and the metadata store "
               "has not confirmed the owner"};
}

Task<Result<void>> Ownership::wait_until_held() {
  const TimePoint deadline = runtime_.get_time() + kMaxServerWait;
  while (has_unchecked_pause() && runtime_.get_time() < deadline) {
    co_await changed_.wait(deadline);
  }
  co_return check_held();
}

Task<Result<void>> Ownership::wait_until_confirmed() {
  const TimePoint deadline = runtime_.get_time() + kMaxServerWait;
  while ((has_unchecked_pause() || needs_confirmation()) &&
         runtime_.get_time() < deadline) {
    co_await changed_.wait(deadline);
  }
  co_return check_confirmed();
}

Task<Result<void>> Ownership::write_record() {
  ++running_write_count_;
  Result<void> result = co_await file_.write_record(kOwnerOffset, own_record_);
  --running_write_count_;
  ++write_count_;
  co_return std::move(result);
}

Task<void> Ownership::confirm(TimePoint start_time) {
  confirmation_time_ = std::max(confirmation_time_, start_time);
  changed_.notify_all();
  if (!is_record_invalid_ || check_confirmed().has_error()) co_return;
  COUNT_EVENT("block.owner_record_rewritten");
  // After a failure, the store keeps confirming the ownership.
  std::ignore = co_await write_record();
}

Task<Result<void>> Ownership::record_release(std::string identity) {
  if (is_owned_elsewhere_ || has_unchecked_pause() || needs_confirmation())
    co_return {};
  own_record_.set_is_released(true);
  own_record_.set_released_identity(std::move(identity));
  co_return co_await write_record();
}

Task<Result<void>> Ownership::acquire() {
  if (!abandonment_reason_.empty())
    co_return Error{ErrorCode::kUnavailable, abandonment_reason_};
  const bool skips_delay = std::exchange(skips_takeover_delay_, false);
  if (is_recorded_ && !is_owned_elsewhere_) co_return {};
  const TimePoint start_time = runtime_.get_time();
  CO_RETURN_IF_ERROR(co_await write_record());
  is_recorded_ = true;
  confirmation_time_ = std::max(confirmation_time_, start_time);
  if (is_owned_elsewhere_ || needs_takeover_delay_) {
    COUNT_EVENT("block.lun_taken_over");
    if (!skips_delay) co_await runtime_.sleep_for(kTakeoverDelay);
    needs_takeover_delay_ = false;
    is_owned_elsewhere_ = !is_recorded_;
  }
  co_return {};
}

}  // namespace arenafs::block
