#pragma once

#include <map>
#include <set>

#include "client/array/disk_call_meter.h"
#include "client/array/lun_latencies.h"
#include "client/array/path_selector.h"
#include "client/array/progress_monitor.h"
#include "client/array/reachability_monitor.h"
#include "client/array/read_delay_meter.h"
#include "client/array/server_connections.h"
#include "client/array/write_scheduler.h"
#include "client/session/metadata_client.h"
#include "config/address_overrides.h"
#include "net/channel.h"
#include "protocol/block.pb.h"

namespace arenafs {

// The state of an uploader when it starts an extent.
struct WriteAttempt {
  Duration timeout{};
  // The failed uploads since an extent of the uploader last became durable.
  uint64_t failure_count = 0;

  // The writes of such an uploader are no evidence of progress.
  bool is_failing() const { return failure_count > 3; }
};

// This member's connections to the block servers, and their reachability.
class ArrayClient {
 public:
  ArrayClient(Runtime& runtime, const Config& config, Credentials credentials,
              Membership& membership, MetadataClient& metadata);

  // Returns the unverified contents of `request.ranges`. Retries while the LUN
  // is unreachable.
  Task<Result<Buffer>> read_blocks(Operation operation,
                                   proto::ReadBlocks request);

  // Waits until the LUN can take a write of `size` bytes soon. Fails if it has
  // failed or become slow meanwhile. Keep the slot until the write has ended.
  Task<Result<WriteScheduler::Slot>> acquire_write_slot(Operation operation,
                                                        LunId lun_id,
                                                        uint64_t size);
  // Requires an earlier write to the LUN.
  WriteScheduler::Slot track_flush(LunId lun_id) {
    return writes_.track_flush(luns_.at(lun_id).server_name(), lun_id);
  }

  // One attempt each. A failure of the LUN or of its server suspends the LUN.
  // The reply to write_blocks() has the incarnation that flush_lun() must name.
  Task<Result<proto::BlockResponse>> write_blocks(Operation operation,
                                                  proto::WriteBlocks request,
                                                  BufferList payload,
                                                  WriteAttempt attempt);
  Task<Result<void>> flush_lun(Operation operation, LunId lun_id,
                               uint64_t incarnation, WriteAttempt attempt);

  // Sends any request to the server of `lun_id`, once. A read, write or flush
  // outlasts `deadline` while the LUN has a backlog that advances. So do a read
  // whose connection receives bytes, and a write that waits for a slow link to
  // a server without a backlog. A write leaves a slow server only for one that
  // can be faster. `path`, if set, replaces the owner.
  Task<Result<Reply<proto::BlockResponse>>> call(
      Operation operation, LunId lun_id, const proto::BlockRequest& request,
      TimePoint deadline, BufferList payload = {}, WriteAttempt attempt = {},
      const proto::LunPath* path = nullptr);

  // Suspends the LUN and returns false if it is unreachable or stalled.
  Task<bool> verify_lun(LunId lun_id);
  // The LUNs that take no new writes until they answer a probe.
  const std::set<LunId>& get_suspended_luns() const { return suspended_luns_; }
  // Returns the bytes of writes that may be in flight to the LUN's server.
  uint64_t get_window_size(LunId lun_id) const;
  // As WriteScheduler::estimate_duration(), for the LUN's server.
  Duration estimate_write_duration(LunId lun_id, uint64_t unwritten_size) const;
  // Whether the LUN's server takes much longer for a write than a typical one.
  bool is_server_lagging(LunId lun_id) const;
  // Also true for one LUN that is still unknown.
  bool have_same_server(LunId lun_id, LunId other_id) const;
  std::vector<LunId> list_luns() const;
  bool are_short_reads_delayed() const {
    return read_delays_.are_reads_delayed(runtime_.get_time());
  }
  LunLatencies& get_latencies() { return latencies_; }
  // Whether the LUN is known to have left the volume.
  bool is_removed(LunId lun_id) const { return removed_luns_.contains(lun_id); }
  // Whether the LUN is suspended, or much slower than another.
  bool is_avoided(LunId lun_id) const;
  std::vector<LunId> list_avoided_luns() const;
  // Returns the deadline to which a wait for a read of the LUN is extended. It
  // advances while its server answers reads that have long been queued.
  TimePoint get_queued_read_deadline(LunId lun_id) const;
  // Call it when only the avoided LUNs can have space.
  void accept_slow_luns();
  // Returns when a write of an uploader that is not failing was last
  // acknowledged, or was found in a queue that advances.
  TimePoint get_upload_progress_time() const { return upload_progress_time_; }
  // Unlike an acknowledged write, a durable extent is never sent again. So one
  // of at least 1 MiB is progress even for an uploader that is failing.
  void record_durable_extent(uint64_t length);
  TimePoint get_durable_extent_time() const { return durable_extent_time_; }
  // Whether a LUN has recently lacked backing storage, as a sparse file on a
  // full file system does.
  bool lacks_backing_storage() const {
    return runtime_.get_time() < no_space_expiry_;
  }
  // Returns kNoSpace in place of the kTimeout of a write in that case.
  Error explain_write_error(Error error) const;

 private:
  using Connection = ServerConnections::Connection;
  // The connections for either writes or other requests.
  struct ConnectionPool {
    // By address.
    std::map<std::string, std::shared_ptr<ServerConnections>> servers;
    bool has_small_connections = false;
    bool has_bulk_connections = false;
  };

  // Returns until when a write or a flush that has passed its deadline may
  // wait. `connection` is null for a flush, which has no payload to wait for.
  TimePoint extend_write(LunId lun_id, const Connection* connection,
                         TimePoint start_time, WriteAttempt attempt);
  // Returns for how long a write to that server waits in a backlog that does
  // not advance.
  Duration compute_stall_timeout(const std::string& server_name);
  // Whether any server is reachable, and has not been slow recently.
  bool has_fast_server() const;
  // Avoids the LUNs of that server that are not known to be fast.
  void leave_slow_server(const std::string& server_name, Duration period);
  // Fails the writes in progress, if all LUNs of that server are avoided.
  void abandon_writes(const std::string& server_name);
  bool is_slow(LunId lun_id) const;
  // Lets the server show it in `status`.
  Task<void> report_slow_lun(LunId lun_id, Duration period);
  // Loads the routes if the LUN is unknown.
  Task<Result<const proto::Lun*>> find_lun(Operation operation, LunId lun_id);
  Task<Result<void>> load_luns(Operation operation);
  // Finds the new server or address of a LUN that has moved.
  Task<void> reload_luns();
  void start_lun_reload();
  // Reloads the routes until `probe` expires, to find a move away from a server
  // that neither answers nor closes its connections.
  Task<void> poll_routes(std::weak_ptr<void> probe, std::string server_name);
  // Reloads the routes for `duration`, or until the LUN has a new incarnation.
  Task<void> wait_for_new_route(LunId lun_id, Duration duration);
  std::optional<ReachabilityMonitor::Target> find_probe_target(
      const std::string& server_name);
  const std::shared_ptr<ServerConnections>& get_connections(
      ConnectionPool& pool, const std::string& address);
  ServerConnections& get_owner_connections(ConnectionPool& pool,
                                           const proto::Lun& lun);
  // At the first transfer of its kind, starts to connect to every owner. Data
  // is spread over all of them, and a connection takes two round trips.
  void connect_owners(ConnectionPool& pool, uint64_t transfer_size);
  Task<void> open_owner_connections(ConnectionPool& pool,
                                    uint64_t transfer_size);
  Task<PathSelector::Response> send_read(Operation operation, LunId lun_id,
                                         const proto::BlockRequest& request);
  ProgressMonitor& get_monitor(LunId lun_id);
  // A delay at a standby says nothing about the owner.
  ProgressMonitor& get_standby_monitor(LunId lun_id,
                                       const std::string& server_name);
  // Asks the owner, unless `standby_name` is set.
  Task<Result<std::optional<Duration>>> probe_backlog(
      LunId lun_id, Duration timeout, bool has_overdue_request = false,
      std::string standby_name = {});
  void suspend_lun(LunId lun_id, const Error& error);
  // Suspends the LUN. After a timeout beside another suspension, it also waits
  // until all other servers have been probed.
  Task<void> handle_write_error(LunId lun_id, Error error);
  Task<Result<Reply<proto::BlockResponse>>> read_first_block(LunId lun_id);
  Task<void> announce_priority();
  Task<void> probe_lun(LunId lun_id, Duration delay);

  Runtime& runtime_;
  Credentials credentials_;
  Membership& membership_;
  MetadataClient& metadata_;
  AddressOverrides addresses_;
  // Leaves time to send a write to another LUN before its operation fails.
  const Duration max_backlog_wait_;
  const bool has_priority_;

  std::map<LunId, proto::Lun> luns_;
  // Those that have left the volume. Calls in progress refer to their entries.
  std::set<LunId> removed_luns_;
  PathSelector path_selector_{runtime_, [this] { start_lun_reload(); }};
  ReachabilityMonitor reachability_{
      runtime_, credentials_, membership_, metadata_,
      std::bind_front(&ArrayClient::find_probe_target, this)};
  WriteScheduler writes_{runtime_,
                         std::bind_front(&ArrayClient::leave_slow_server, this),
                         std::bind_front(&ArrayClient::abandon_writes, this)};
  LunLatencies latencies_;
  ReadDelayMeter read_delays_;
  // By the name of the owner.
  std::map<std::string, DiskCallMeter> disk_calls_;
  bool is_reloading_luns_ = false;
  // Writes have their own, so that no other request queues behind their
  // payloads.
  ConnectionPool connections_;
  ConnectionPool write_connections_;
  TimePoint upload_progress_time_ = TimePoint::min();
  TimePoint durable_extent_time_ = TimePoint::min();
  // By the name of the owner.
  std::map<std::string, TimePoint> queued_read_deadlines_;
  // By name: until when a server counts as slow.
  std::map<std::string, TimePoint> slow_server_expiries_;
  std::map<LunId, ProgressMonitor> monitors_;
  std::map<std::pair<LunId, std::string>, ProgressMonitor> standby_monitors_;
  std::set<LunId> suspended_luns_;
  // Of the probes of all servers.
  Semaphore verification_mutex_{runtime_, 1};
  TimePoint verification_end_time_ = TimePoint::min();
  // Until when a slow LUN takes no new data.
  std::map<LunId, TimePoint> avoidance_expiries_;
  TimePoint no_space_expiry_ = TimePoint::min();
};

}  // namespace arenafs
