#pragma once

#include <memory>
#include <set>

#include "block_server/ownership/ownership.h"
#include "block_server/records.pb.h"
#include "block_server/records/label_copies.h"
#include "config/config.h"
#include "raft/witness/watermark.h"
#include "runtime/runtime.h"
#include "runtime/synchronization.h"

namespace arenafs::block {

using raft::Watermark;

// The label, the owner and the log progress of one LUN. It has its own
// descriptor with synchronous writes, so a record never waits for a flush of
// file data.
class ReservedArea {
 public:
  // `write_completed` is notified after each attempt to write the progress.
  // `served_uuids` collects the LUNs of the server that have been open.
  ReservedArea(Runtime& runtime, const BlockServerConfig& server,
               LunConfig config, Condition& write_completed,
               std::set<uint64_t>& served_uuids);

  // Reads and checks the records. The caller holds the LUN's lock.
  Task<Result<void>> open(std::string volume_id);
  // Writes the progress whenever it changes, one write for all changes so far.
  Task<void> run_writer();
  // Reads the label and the progress periodically, and rewrites damaged copies.
  Task<void> run_verifier();
  // Follows the progress of a foreign LUN, because this server answers for the
  // watermark of the previous one as soon as the LUN has moved.
  Task<void> run_foreign_reader();
  // Describes why the records cannot be kept intact, or returns an empty
  // string.
  std::string get_health_error() const;

  const proto::LunLabel& get_label() const { return label_copies_.get_label(); }
  Ownership& get_ownership() { return ownership_; }
  // As Ownership::acquire(). Also reads what the previous owner has written.
  Task<Result<void>> acquire_ownership();

  // Returns once no write of the progress or the owner is running.
  Task<void> wait_for_writes();

  // Starts a write at once, if either field of `watermark` is the highest.
  void raise_watermark(const Watermark& watermark);
  Watermark get_durable_watermark() const;
  bool has_write_error() const { return has_write_error_; }

  // The index becomes durable within a second, or with the next watermark.
  void raise_seen_index(uint64_t index);
  uint64_t get_highest_seen_index() const { return highest_seen_index_; }

  // While it is set, the watermark also raises the served index.
  void set_serving(bool is_serving);
  // The storage has received every extent that was committed up to this index.
  uint64_t get_complete_index() const;
  // Whether `other` was formatted over a LUN of this LUN's store, and has been
  // in use since. No store accepts a second uuid for one LUN id, so `other`
  // belongs to a later store.
  bool is_superseded_by(const ReservedArea& other) const;

  // Returns the highest store epoch of the watermark and the seen index.
  uint64_t get_reserved_epoch() const;
  // Raises the seen index, and waits until it is durable.
  Task<Result<void>> store_seen_index(uint64_t index, TimePoint deadline);

 private:
  // An adoption raises the seen index to the base without any verification.
  bool is_only_adopted() const;
  // Falls back to the durable seen index for a LUN without a served index: one
  // of version 0.2.0 or earlier, or one that has stored no watermark while
  // open.
  uint64_t get_served_index() const;
  Task<Result<proto::LogProgress>> read_progress_copy(uint64_t parity);
  Task<Result<void>> read_progress();
  Task<void> verify_progress();
  Task<Result<void>> write_progress(const proto::LogProgress& progress);

  Runtime& runtime_;
  const LunConfig config_;
  const std::string server_address_;
  Condition& write_completed_;
  std::set<uint64_t>& served_uuids_;
  Condition watermark_raised_;
  RecordFile record_file_;
  LabelCopies label_copies_;
  Ownership ownership_;
  std::unique_ptr<File> file_;
  proto::LogProgress durable_progress_;
  Watermark watermark_;
  uint64_t highest_seen_index_ = 0;
  // The progress is written up to this sequence even if it has not changed.
  uint64_t required_sequence_ = 0;
  bool has_write_error_ = false;
  // Empty unless the storage has failed the last write of the progress.
  std::string write_problem_;
  // From when the running write of the progress counts as stalled.
  TimePoint write_stall_time_ = kNoDeadline;
  bool is_serving_ = false;
  // The progress in memory can be older than another owner's.
  bool needs_reload_ = false;
};

}  // namespace arenafs::block
