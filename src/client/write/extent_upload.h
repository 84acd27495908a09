#pragma once

#include <memory>
#include <optional>

#include "client/array/allocator.h"
#include "protocol/extent_format.h"

namespace arenafs {

// Streams the data of one new extent into a reservation, appends its checksum
// table and flushes it. Nothing is retried: after a failure, upload the data
// into a new reservation.
class ExtentUpload : public std::enable_shared_from_this<ExtentUpload> {
 public:
  // `settled` is notified when get_outcome() gets a value. It is shared because
  // requests can outlive the owner of the upload.
  ExtentUpload(Runtime& runtime, ArrayClient& array, Operation operation,
               Allocator::Reservation reservation, WriteAttempt attempt,
               std::shared_ptr<Condition> settled);

  // Returns how much more data fits.
  uint64_t get_remaining_capacity() const;

  // Starts to send `data`, whose size must be a multiple of kChecksumBlockSize
  // unless `is_last`. Calls must not overlap.
  Task<void> append(BufferList data, bool is_last);

  // Drops the writes that have not been sent, and counts the others as
  // "client.abandoned_write_bytes". Also call it after a failure.
  void cancel();

  // Empty while in progress. Success means that the extent is durable (I3).
  const std::optional<Result<void>>& get_outcome() const { return outcome_; }
  const proto::Extent& get_extent() const { return extent_; }

 private:
  // Completes the extent's record, and appends the table and padding to `data`,
  // whose block checksums `checksums` holds before and after.
  void add_trailer(BufferList& data, ChecksumTable& checksums);
  static Task<void> send(std::shared_ptr<ExtentUpload> upload,
                         proto::WriteBlocks request, BufferList payload);
  Task<Result<void>> write_and_flush(proto::WriteBlocks request,
                                     BufferList payload);

  Runtime& runtime_;
  ArrayClient& array_;
  Operation operation_;
  Allocator::Reservation reservation_;
  WriteAttempt attempt_;
  std::shared_ptr<Condition> settled_;

  proto::Extent extent_;
  ChecksumTable table_;
  bool is_sealed_ = false;
  uint64_t pending_write_count_ = 0;
  uint64_t pending_size_ = 0;
  uint64_t sent_size_ = 0;
  // The oldest incarnation that acknowledged a write.
  uint64_t incarnation_ = UINT64_MAX;
  // As (incarnation, write_index): the latest acknowledged write, and the one
  // up to which the last write has flushed.
  std::pair<uint64_t, uint64_t> highest_write_;
  std::pair<uint64_t, uint64_t> durable_write_;
  std::optional<Result<void>> outcome_;
};

}  // namespace arenafs
