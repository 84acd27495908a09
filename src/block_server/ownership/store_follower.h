#pragma once

#include "block_server/data/admission_table.h"
#include "block_server/data/disk.h"
#include "block_server/data/slow_storage_monitor.h"
#include "block_server/ownership/copy_verifier.h"
#include "block_server/ownership/path_follower.h"
#include "block_server/records/reserved_area.h"
#include "net/leader_channel.h"

namespace arenafs::block {

// Keeps the admission table of one LUN current with the metadata store, and
// confirms fences and revocations to it. The references must outlive it.
class StoreFollower {
 public:
  StoreFollower(Runtime& runtime, LeaderChannel& leader,
                const BlockServerConfig& server, ReservedArea& reserved_area,
                Disk& disk);

  // For a LUN with a fence method. Call it before the reserved area opens.
  void set_path(std::unique_ptr<LunPath> path, PathFollower& paths);
  // For a restore, whose file can assign the LUN otherwise than that of the
  // attachment. Only the preferred server adopts the LUN, and registers first.
  void set_preferred_path(bool is_preferred) {
    if (path_) path_->set_preferred(is_preferred);
  }
  // False for one of the server's `standby_luns`.
  bool is_preferred_path() const {
    return !path_ || path_->get_description().is_preferred();
  }

  // Returns kAlreadyExists if a leader says before `deadline` that the LUN
  // belongs to another store, whose watermark must not be served.
  Task<Result<void>> check_same_store(TimePoint deadline);
  // Requires that the reserved area and the disk are open.
  void spawn_tasks();
  bool has_slow_storage() const { return storage_monitor_.is_slow(); }

  // The LUN is open from the first complete state under an incarnation until
  // that incarnation is superseded or its store epoch ends, whether or not the
  // store has a leader.
  bool is_open() const;
  // Empty for a standby.
  std::string describe_closure() const;
  uint64_t get_incarnation() const { return incarnation_; }
  proto::LunAttachment describe_attachment() const;
  // As describe_attachment(), after the verification that `request` asks for.
  Task<Result<proto::LunAttachment>> inspect_lun(proto::InspectLun request);
  // Returns why an open LUN has not heard from the store for long, if so.
  std::string get_health_error() const;
  // Returns the age of the admission table once a request has waited in vain
  // for a newer one, and otherwise zero.
  Duration get_lag() const;

  // Closes the LUN for good, waits for the admitted requests, flushes, and
  // tells the store, so that another host may serve the LUN without an
  // attestation.
  Task<Result<void>> release_lun(TimePoint deadline);

  // As AdmissionTable::admit_request(), and kUnavailable while closed. A
  // standby admits reads.
  Result<AdmissionTable::Admission> admit_request(const Claim& claim);
  // Waits up to kMaxServerWait for an outcome of admit_request() other than
  // kUnavailable, and returns it. The request is not admitted.
  Task<Result<void>> check_claim(const Claim& claim);

  // A standby only waits.
  // Moves the LUN into its reserved store epoch, once no request of an earlier
  // one is in flight. kUnavailable if that takes longer than kMaxServerWait.
  Task<Result<void>> adopt_reserved_epoch();

 private:
  // Returns the first log index of the reserved store epoch.
  uint64_t get_base_index() const;
  // Whether the store has accepted this path.
  bool has_usable_path() const;
  // Says why this server could not own the LUN now, or is empty.
  std::string_view find_storage_problem() const;
  proto::WatchPaths::Path describe_path_health() const;
  bool serves_as_standby(const Claim& claim) const;
  // Registers the LUN once the route calls for it.
  Task<Result<void>> follow_route();
  // Makes a closed and drained LUN writable again.
  Task<void> clear_write_errors();
  // Reopens a LUN that a failed sync has made read-only, unless it moves first.
  Task<void> run_sync_recovery();
  void close_lun();
  // Waits for the admitted requests of a closed LUN, and flushes.
  Task<Result<void>> drain_lun(TimePoint deadline);
  // Closes and drains a LUN that another server may have taken.
  Task<void> close_lun_for_owner();
  Task<Result<void>> send_release(uint64_t incarnation, TimePoint deadline);
  // Repeats the flush until it succeeds, and then calls report_drain().
  Task<void> repeat_drain(uint64_t incarnation);
  Task<void> report_drain(uint64_t incarnation);
  Task<void> run_watcher();
  proto::RegisterLun make_registration() const;
  Task<Result<void>> register_lun();
  Task<Result<void>> watch_changes();
  // Yields a foreign LUN, and asks the store while the owner record is invalid.
  Task<void> run_owner_checker();
  Task<void> run_confirmer();
  // Apart from the watcher, which a stalled disk must not delay.
  Task<void> run_space_checker();
  Task<Result<void>> confirm_index(uint64_t log_index);
  Task<Result<proto::MetadataResponse>> call_store(
      const proto::MetadataRequest& request);
  // Logs `error` unless it repeats the previous one, and delays the retry.
  Task<void> back_off(Error error);

  Runtime& runtime_;
  LeaderChannel& leader_;
  const BlockServerConfig& server_;
  ReservedArea& reserved_area_;
  Disk& disk_;
  SlowStorageMonitor storage_monitor_{runtime_, disk_,
                                      [this] { return is_open(); }};
  CopyVerifier copy_verifier_;
  // The last result of File::find_space_shortage().
  std::optional<uint64_t> host_available_bytes_;
  // Both are null without a fence method.
  std::unique_ptr<LunPath> path_;
  PathFollower* paths_ = nullptr;

  Condition table_changed_;
  Condition confirmation_possible_;
  AdmissionTable table_;
  bool is_open_ = false;
  bool is_registered_ = false;
  bool is_stopping_ = false;
  // The store has refused the last registration.
  bool is_refused_ = false;
  // `lun move` has selected this server.
  bool is_move_target_ = false;
  // Zero until the first registration.
  uint64_t incarnation_ = 0;
  // The store awaits a confirmation of some change up to this index.
  uint64_t unconfirmed_index_ = 0;
  TimePoint last_change_time_{};
  bool is_lagging_ = false;
  std::string last_error_message_;
};

}  // namespace arenafs::block
