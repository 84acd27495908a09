#pragma once

#include <optional>
#include <string>
#include <vector>

#include "block_server/records/record_file.h"
#include "raft/witness/watermark.h"
#include "runtime/synchronization.h"

namespace arenafs::block {

// The watermark on one LUN. Any block server with a path uses it, without
// owning the LUN or asking a leader. Each writes only its own slot, and a read
// merges all slots, so no late write can lower the watermark.
//
// A slot has two blocks that decide who acquires it, and two alternating
// copies.
class WitnessArea {
 public:
  WitnessArea(Runtime& runtime, uint64_t uuid)
      : runtime_(runtime), uuid_(uuid) {}

  Task<Result<void>> open(std::string path, std::string server_name,
                          std::string server_address);
  // Merges what the other servers have written into get_watermark().
  Task<Result<void>> reload_slots();
  // Returns once `watermark` is durable, after a failed write, or at
  // `deadline`. The writes continue until one succeeds. The lease of the
  // highest claimed term is kept.
  Task<void> raise_watermark(raft::Watermark watermark, proto::EpochLease lease,
                             TimePoint deadline);
  // The same, followed by a read. Returns the part that was durable before that
  // read. Of a claim, which has no position, and a raise through any other
  // server, at least one leaves the other's result in get_watermark().
  Task<Result<raft::Watermark>> raise_and_reload(raft::Watermark watermark,
                                                 proto::EpochLease lease,
                                                 bool is_claim,
                                                 TimePoint deadline);

  uint64_t get_storage_id() const { return storage_id_; }
  // Includes what has only been read or received, and may not be durable.
  const raft::Watermark& get_watermark() const { return received_; }
  const raft::Watermark& get_durable_watermark() const { return written_; }
  const proto::EpochLease& get_epoch_lease() const { return lease_; }
  bool has_write_error() const { return has_write_error_; }
  bool is_stalled() const { return runtime_.get_time() > stall_time_; }

 private:
  // One for each block. An invalid one is empty.
  using Records = std::vector<proto::WitnessRecord>;

  void merge_received(const raft::Watermark& watermark,
                      const proto::EpochLease& lease);
  Task<Result<Records>> read_records();
  Task<Result<void>> check_label();
  Task<Result<void>> acquire_slot();
  Task<Result<bool>> try_acquire_empty_slot(size_t slot_index);
  Task<Result<void>> write_copy();
  Task<Result<void>> write_marker();
  Task<Result<void>> reload_after_claim();
  Task<void> run_writer();

  Runtime& runtime_;
  const uint64_t uuid_;
  uint64_t writer_id_ = 0;
  uint64_t storage_id_ = 0;
  RecordFile file_;
  raft::Watermark received_;
  raft::Watermark written_;
  proto::EpochLease lease_;
  // The claimed terms after whose write the ClaimMarker must change, and has.
  uint64_t unmarked_term_ = 0;
  uint64_t marked_term_ = 0;
  // That of the ClaimMarker before a read of all slots.
  std::optional<uint64_t> reloaded_nonce_;
  size_t slot_index_ = 0;
  uint64_t sequence_ = 0;
  // After this time without a write, another server can have reused the slot.
  TimePoint slot_expiry_ = TimePoint::min();
  TimePoint label_check_time_ = TimePoint::min();
  bool is_writing_ = false;
  bool has_write_error_ = false;
  TimePoint stall_time_ = kNoDeadline;
  Condition write_completed_{runtime_};
};

}  // namespace arenafs::block
