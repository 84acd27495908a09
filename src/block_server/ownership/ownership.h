#pragma once

#include <string>

#include "block_server/records/record_file.h"
#include "config/config.h"
#include "runtime/runtime.h"
#include "runtime/synchronization.h"

namespace arenafs::block {

// The owner record of one LUN. It keeps a server from writing a LUN that has
// moved to another host, also without a connection to the metadata store. This
// depends on timers, so it supplements the administrator's attestation that the
// old server is off, and does not replace it. While the record is missing or
// unreadable, the store must confirm the ownership in its place.
class Ownership {
 public:
  // `file` must outlive the object.
  Ownership(Runtime& runtime, const BlockServerConfig& server,
            RecordFile& file);

  // Reads the record. `uuid` is that of the LUN's label.
  Task<void> open(uint64_t uuid, HostIdentity host);
  // For a LUN with a fence method. Call it before open(). The record then only
  // selects the writer of the other records, and the store that of the data.
  void use_fence(bool is_preferred) {
    has_fence_ = true;
    is_owned_elsewhere_ = !is_preferred;
  }
  // Whether the last read of the record has reached the storage.
  bool is_storage_readable() const;
  // Reads the record again twice a second.
  Task<void> run_monitor();

  const proto::ServerHost& get_host() const { return own_record_.host(); }
  // Whether the record named another server when it was last read.
  bool is_owned_elsewhere() const { return is_owned_elsewhere_; }
  // Also true if another host has released the LUN.
  bool has_other_owner() const {
    return is_owned_elsewhere_ || has_other_host_;
  }
  // Whether it has named this server, in this boot of its machine.
  bool is_recorded() const { return is_recorded_; }
  // Whether no earlier boot of this machine can still write: the host excludes
  // that, or the record stated a release when it was last read.
  bool is_earlier_boot_drained() const {
    return excludes_other_boots_ || (is_released_ && !is_recorded_);
  }
  // kUnavailable if it is foreign, if no read has completed since a pause of
  // this process, or after abandon(). That suffices to write the other records,
  // which an election can need before the store can confirm anything.
  Result<void> check_held() const;
  // Also kUnavailable unless a valid record or the store has confirmed the
  // ownership since the last pause, and recently if the record is now invalid.
  Result<void> check_confirmed() const;
  // The same two, but they wait up to kMaxServerWait for a read or the store.
  Task<Result<void>> wait_until_held();
  Task<Result<void>> wait_until_confirmed();

  // Completes with the next read of the record.
  Task<void> wait_for_read() { co_await changed_.wait(); }
  bool is_writing() const { return running_write_count_ > 0; }
  bool is_record_invalid() const { return is_record_invalid_; }
  // States that the store assigned the LUN to this process at some time after
  // `start_time`, and writes the record again.
  Task<void> confirm(TimePoint start_time);

  // Records this server as the owner. If another one can have been, waits until
  // that one must have noticed it.
  Task<Result<void>> acquire();
  // The next acquire() does not wait, because the store has quarantined every
  // range that an earlier owner can write.
  void skip_takeover_delay() { skips_takeover_delay_ = true; }
  // Call it after abandon(), once the LUN is drained and flushed.
  // `identity` is that of the LUN's fence method, or empty.
  Task<Result<void>> record_release(std::string identity);
  // Returns the identity of the last release that the record has stated.
  const std::string& get_released_identity() const {
    return released_identity_;
  }
  // Ends the ownership for good. check_held() then fails with `reason`.
  void abandon(std::string reason) { abandonment_reason_ = std::move(reason); }
  const std::string& get_abandonment_reason() const {
    return abandonment_reason_;
  }

 private:
  bool has_unchecked_pause() const;
  bool needs_confirmation() const;
  Task<void> read_record();
  void compare_record(const proto::LunOwner& owner);
  Task<Result<void>> write_record();

  Runtime& runtime_;
  proto::LunOwner own_record_;
  RecordFile& file_;
  Condition changed_;
  bool is_opened_ = false;
  bool has_fence_ = false;
  bool skips_takeover_delay_ = false;
  bool has_read_error_ = false;
  bool is_recorded_ = false;
  bool is_owned_elsewhere_ = false;
  bool has_other_host_ = false;
  bool is_released_ = false;
  std::string released_identity_;
  bool excludes_other_boots_ = false;
  // The LUN may have had an owner that the lock does not exclude.
  bool needs_takeover_delay_ = false;
  bool is_record_invalid_ = false;
  std::string abandonment_reason_;
  bool is_reading_ = false;

  // Makes a read obsolete that began before the record was written.
  uint64_t write_count_ = 0;
  uint64_t running_write_count_ = 0;
  // The monitor's last iteration, and its first after the last pause.
  TimePoint monitor_time_{};
  TimePoint resume_time_{};
  // The start of the last completed read, and of the last confirmation.
  TimePoint read_time_{};
  TimePoint confirmation_time_{};
};

}  // namespace arenafs::block
