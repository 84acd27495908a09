#pragma once

#include <functional>
#include <memory>
#include <optional>

#include "client/write/compactor.h"
#include "client/write/failure_reporter.h"
#include "client/write/log_uploader.h"
#include "client/write/loss_state.h"
#include "client/write/lost_writes.h"
#include "client/write/write_options.h"

namespace arenafs {

// What the writers of one client share.
struct WriterContext {
  Runtime& runtime;
  const TimerConfig& timers;
  Membership& membership;
  MetadataClient& metadata;
  FailureReporter& failures;
  LostWriteTable& losses;
  Allocator& allocator;
  ArrayClient& array;
  Compactor& compactor;
  MemoryBudget& budget;
  // Calls OpenInodeTable::free_write_memory().
  std::function<void()> free_memory;
  // Calls PageLeases::recall_lease().
  std::function<void(InodeId)> recall_pages = [](InodeId) {};
};

// The effect of uncommitted writes on a file's attributes.
struct PendingAttributes {
  uint64_t size;
  // The number of uncommitted bytes.
  uint64_t length;
  int64_t modification_time_ns;
  // Identify the writes that it covers.
  LeaseEpoch epoch;
  uint64_t log_end;
  bool clear_privileges;
};

// All writes of this member to one inode: the write lease, the uncommitted data
// and its commits, which follow write order.
class FileWriter {
 public:
  // Background tasks keep `owner`, which contains this writer, alive.
  FileWriter(WriterContext& context, InodeId inode_id,
             std::weak_ptr<void> owner);

  // Takes over the lease that a Create acquired.
  void adopt_lease(const proto::MutationResult& result);

  // Ends a lease that `generation` can have acquired without its adoption.
  // A fence would otherwise mark the file as incomplete.
  void report_unknown_lease(Generation generation);

  // Applies the quotas that a rename or a link has moved the file into.
  void lower_quota(uint64_t remaining_bytes);

  // Appends if `offset` is absent. Returns the offset.
  Task<Result<uint64_t>> write(Operation operation,
                               std::optional<uint64_t> offset, Buffer data,
                               WriteOptions options);
  // Commits every accepted write, then releases the lease if `release`. Like
  // every wait for uploads, it extends `operation` while they advance.
  Task<Result<void>> flush(Operation& operation, bool release);
  // As flush() with `release`. The last commit also applies `update`, if it
  // can: then the result has the new attributes.
  Task<Result<std::optional<proto::Attributes>>> flush_with_update(
      Operation& operation, const proto::SetAttributes& update);
  // As flush() with `release`, for a background `operation`. Drops the writes
  // once is_stalled() holds, so that their lock does not outlive its process.
  Task<Result<void>> flush_or_drop(Operation operation);
  // Starts a flush without waiting.
  void request_commit(bool release);
  // Waits until every accepted write is either committed or dropped.
  // kInterrupted once `is_interrupted`, which may be null, returns true.
  Task<Result<void>> settle_writes(
      Operation& operation, std::function<bool()> is_interrupted = nullptr);
  // Commits every accepted write, then applies `mutation` before any later one.
  // A Commit or a CopyRange gets the write lease and its epoch first. Fails if
  // such a write is dropped, unless `mutation` is a truncation that erases it.
  // See Client::set_attributes() for `must_keep_size`.
  Task<Result<proto::MutationResult>> run_exclusive_mutation(
      Operation operation, proto::Mutation mutation,
      bool must_keep_size = false);
  // Commits and releases the lease with `epoch`, even if its acquisition was
  // never acknowledged. See Notice.Handover for `erases_data`.
  void hand_over(LeaseEpoch epoch, bool erases_data);
  // Records whether a program may still be writing the file. A write sets it.
  // See metadata/open_writers.h.
  void set_file_open(bool is_open);
  // Drops the lease and the uncommitted data.
  void fail(const Error& error);
  // Records that the file lacks stores to `length` bytes at `offset`. It had at
  // most `seen_version` when they were made, unless this writer changed it.
  void record_dropped_pages(const Error& error, uint64_t offset,
                            uint64_t length, uint64_t seen_version);

  const LossState& get_loss_state() const { return loss_state_; }
  // Returns the memory that only request_commit() or more writes would free.
  uint64_t get_unsealed_memory() const;
  // Whether a failure of the array has prevented every commit for
  // operation_timeout, during which the membership lease was live.
  bool is_stalled() const;
  bool has_lease() const { return lease_ != nullptr; }
  // See WriteOptions::has_next_part.
  bool is_release_deferred() const;
  // Empty if every write is committed.
  std::optional<PendingAttributes> get_pending_attributes() const;
  // Whether the committed file, which was read at `write_version` or earlier,
  // can hold a change that follows `pending`.
  bool is_superseded(const PendingAttributes& pending,
                     uint64_t write_version) const;
  std::vector<PendingBytes> find_pending_writes(uint64_t offset,
                                                uint64_t length) const;

 private:
  friend class ClientTransfer;

  struct Lease;

  // One write or mutation runs at a time. None runs while a release is pending,
  // or a commit of a failed lease, which could be applied after it.
  Task<Result<void>> lock(Operation& operation);
  void unlock();
  // Drops the writes that the truncation `mutation` erases, if no LUN takes
  // them for lack of backing storage. They would wait for the space that it
  // frees.
  Task<Result<void>> drop_blocked_writes(Operation operation,
                                         const proto::Mutation& mutation);
  // Whether `mutation` is a truncation that erases every pending write.
  bool erases_pending_writes(const proto::Mutation& mutation) const;
  // Makes the leader extend a handover while the writes can still be committed.
  void report_handover_progress(bool erases_data);
  // Whether `mutation` has the same result with and without the dropped writes.
  bool erases_lost_writes(const proto::Mutation& mutation);
  Task<Result<void>> acquire_lease(Operation& operation);
  // The same for a write. A holder that cannot upload would delay every other
  // writer, so a long wait continues only while the array is reachable.
  Task<Result<void>> acquire_lease_for_write(Operation& operation);
  // kWouldBlock if another member still holds the lease after one request.
  Task<Result<void>> request_lease(Operation& operation);
  // Follows a request that can have acquired the lease, if it was not adopted.
  void report_unknown_lease(const Operation& operation);
  // Whether a write would be accepted without waiting.
  bool can_append() const;
  Task<Result<void>> wait_for_memory(Operation& operation, Lease& lease);
  // Commits every accepted write, and then nothing, to get the latest
  // allowance.
  Task<Result<void>> refresh_quota(Operation& operation, Lease& lease);
  Task<Result<uint64_t>> append_to_log(Operation& operation,
                                       std::optional<uint64_t> offset,
                                       Buffer data, WriteOptions options);
  // Completes the acceptance of the last write of the log.
  void record_write(uint64_t end_offset, int64_t time_ns,
                    bool clear_privileges);
  // Defers or resumes a release. See WriteOptions::has_next_part.
  void set_next_part(bool has_next_part);
  // Returns when the uploads that this file can wait for have last advanced.
  TimePoint get_upload_progress_time() const;
  // As Membership::wait_for_change(), for a change that needs uploads. Also
  // returns at `wake_time`.
  Task<Result<void>> wait_for_change(Condition& condition, Operation& operation,
                                     TimePoint wake_time = kNoDeadline);
  // Waits once for the uploads and commits of `lease`. Fails if the lease did.
  Task<Result<void>> wait_for_progress(Operation& operation,
                                       const Lease& lease);
  Task<void> run_uploads(std::shared_ptr<void> owner,
                         std::shared_ptr<Lease> lease);
  Task<void> run_commits(std::shared_ptr<void> owner,
                         std::shared_ptr<Lease> lease);
  Task<void> release_unknown_lease(std::shared_ptr<void> owner,
                                   LeaseEpoch epoch);
  void end_lease();
  void report_close_if_due();

  WriterContext& context_;
  InodeId inode_id_;
  std::weak_ptr<void> owner_;
  std::shared_ptr<Condition> changed_;
  std::shared_ptr<Lease> lease_;
  bool is_locked_ = false;
  bool is_committing_ = false;
  bool is_file_open_ = false;
  // Of the last commit with Commit.is_file_open.
  std::optional<LeaseEpoch> open_release_epoch_;
  // Of the last call that waited for the lease. Other calls queue behind it.
  TimePoint lease_wait_deadline_ = TimePoint::min();
  LossState loss_state_;
  // The highest Attributes.write_version that this writer can have caused.
  uint64_t write_version_ = 0;
};

// Returns the mutation that only releases a write lease.
proto::Mutation make_lease_release(InodeId inode_id, LeaseEpoch epoch);

}  // namespace arenafs
