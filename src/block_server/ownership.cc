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

Ownership::Ownership(Runtime& runtime, const BlockServerConfig& server)
    : runtime_(runtime), record_read_(runtime) {
  own_record_.set_server_name(server.name);
  own_record_.set_server_address(server.address);
}

Task<Result<void>> Ownership::open(std::string path, uint64_t uuid) {
  own_record_.set_uuid(uuid);
  // This host's page cache would hide the writes of another.
  OpenOptions options{.direct = true, .synchronous = true};
  auto file = co_await runtime_.get_storage().open_file(path, options);
  if (file.has_error()) {
    options.direct = false;
    file = co_await runtime_.get_storage().open_file(path, options);
  }
  CO_ASSIGN_OR_RETURN(file_, std::move(file));
  co_await read_record();
  monitor_time_ = runtime_.get_time();
  co_return {};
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
  const Buffer block = Buffer::allocate(kBlockSize);
  const Result<void> read =
      co_await file_->read(kOwnerOffset, block.get_span());
  proto::LunOwner owner;
  if (!read.has_error() &&
      !decode_record(block.get_span(), owner).has_error() &&
      owner.uuid() == own_record_.uuid() && write_count == write_count_ &&
      !is_acquiring_) {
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
  if (is_released_)
    return Error{ErrorCode::kUnavailable, "the block server is stopping"};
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
  CO_ASSIGN_OR_RETURN(const Buffer block, encode_record(own_record_));
  is_acquiring_ = true;
  const Result<void> write =
      co_await file_->write(kOwnerOffset, block.get_span());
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
