#include "block_server/ownership.h"

#include "base/counter.h"
#include "block_server/records.h"
#include "protocol/limits.h"

namespace arenafs::block {
namespace {

constexpr Duration kMonitorInterval = 500ms;
// A longer gap between two iterations of the monitor is a pause.
constexpr Duration kPauseThreshold = 2s;
constexpr Duration kTakeoverDelay = kPauseThreshold + kMonitorInterval;

}  // namespace

Ownership::Ownership(Runtime& runtime, const BlockServerConfig& server,
                     RecordFile& file)
    : runtime_(runtime), file_(file), record_read_(runtime) {
  own_record_.set_server_name(server.name);
  own_record_.set_server_address(server.address);
}

Task<void> Ownership::open(uint64_t uuid) {
  own_record_.set_uuid(uuid);
  co_await read_record();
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

Task<void> Ownership::read_record() {
  const TimePoint start_time = runtime_.get_time();
  const uint64_t write_count = write_count_;
  proto::LunOwner owner;
  const Result<void> read = co_await file_.read_record(kOwnerOffset, owner);
  if (!read.has_error() && owner.uuid() == own_record_.uuid() &&
      write_count == write_count_ && !is_acquiring_) {
    is_recorded_ = owner.server_name() == own_record_.server_name() &&
                   owner.server_address() == own_record_.server_address();
    // Only acquire() makes a foreign LUN this server's.
    is_foreign_ |= !is_recorded_;
  }
  read_time_ = start_time;
  is_reading_ = false;
  record_read_.notify_all();
}

bool Ownership::has_unchecked_pause() const {
  return read_time_ < resume_time_ ||
         runtime_.get_time() - monitor_time_ >= kPauseThreshold;
}

Result<void> Ownership::check_held() const {
  if (!abandonment_reason_.empty())
    return Error{ErrorCode::kUnavailable, abandonment_reason_};
  if (is_foreign_) {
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

Task<Result<void>> Ownership::wait_until_held() {
  const TimePoint deadline = runtime_.get_time() + kMaxServerWait;
  while (has_unchecked_pause() && runtime_.get_time() < deadline) {
    co_await record_read_.wait(deadline);
  }
  co_return check_held();
}

Task<Result<void>> Ownership::acquire() {
  if (is_recorded_ && !is_foreign_) co_return {};
  if (!abandonment_reason_.empty())
    co_return Error{ErrorCode::kUnavailable, abandonment_reason_};
  is_acquiring_ = true;
  const Result<void> write =
      co_await file_.write_record(kOwnerOffset, own_record_);
  is_acquiring_ = false;
  ++write_count_;
  if (write.has_error()) co_return write.get_error();
  is_recorded_ = true;
  if (is_foreign_) {
    COUNT_EVENT("block.lun_taken_over");
    co_await runtime_.sleep_for(kTakeoverDelay);
    is_foreign_ = !is_recorded_;
  }
  co_return {};
}

}  // namespace arenafs::block
