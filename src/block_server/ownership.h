#pragma once

#include <string>

#include "block_server/record_file.h"
#include "config/config.h"
#include "runtime/runtime.h"
#include "runtime/synchronization.h"

namespace arenafs::block {

// The owner record of one LUN. It keeps a server from writing a LUN that has
// moved to another host, also without a connection to the metadata store. This
// depends on timers, so it supplements the administrator's attestation that the
// old server is off, and does not replace it. A missing or unreadable record
// names no other owner.
class Ownership {
 public:
  // `file` must outlive the object.
  Ownership(Runtime& runtime, const BlockServerConfig& server,
            RecordFile& file);

  // Reads the record. `uuid` is that of the LUN's label.
  Task<void> open(uint64_t uuid);
  // Reads the record again twice a second.
  Task<void> run_monitor();

  // Whether the record named another server when it was last read.
  bool is_foreign() const { return is_foreign_; }
  // kUnavailable if it did, if it has not been read since a pause of this
  // process, or after abandon().
  Result<void> check_held() const;
  // The same, but waits until the record has been read after a pause.
  Task<Result<void>> wait_until_held();

  // Records this server as the owner. If another one was, waits until that one
  // must have noticed it.
  Task<Result<void>> acquire();
  // Ends the ownership for good. check_held() then fails with `reason`.
  void abandon(std::string reason) { abandonment_reason_ = std::move(reason); }
  const std::string& get_abandonment_reason() const {
    return abandonment_reason_;
  }

 private:
  bool has_unchecked_pause() const;
  Task<void> read_record();

  Runtime& runtime_;
  proto::LunOwner own_record_;
  RecordFile& file_;
  Condition record_read_;
  bool is_recorded_ = false;
  bool is_foreign_ = false;
  std::string abandonment_reason_;
  bool is_reading_ = false;
  // Makes a read obsolete that began before acquire() wrote the record.
  uint64_t write_count_ = 0;
  bool is_acquiring_ = false;
  // The monitor's last iteration, and its first after the last pause.
  TimePoint monitor_time_{};
  TimePoint resume_time_{};
  // The start of the last completed read.
  TimePoint read_time_{};
};

}  // namespace arenafs::block
