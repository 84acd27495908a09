#pragma once

#include <deque>
#include <memory>
#include <optional>

#include "client/write/extent_upload.h"
#include "client/write/write_log.h"

namespace arenafs {

// Cuts a write log into extents and uploads them while the log grows. The data
// of a failed extent is sent again, into new space.
//
// Consecutive extents form a commit group, which ends at the end of a write:
// at a seal, or after up to kMaxExtentDataLength.
class LogUploader {
 public:
  // `changed` is notified on progress, and must be notified after every append
  // to `log`.
  LogUploader(Runtime& runtime, Membership& membership, Allocator& allocator,
              ArrayClient& array, const WriteLog& log,
              std::shared_ptr<Condition> changed);

  // Uploads until cancel(). Fails with kNoSpace, once every earlier
  // extent has been popped, or with kFenced.
  Task<Result<void>> run(Operation operation);

  // Ends a commit group as soon as the log's current contents are sent.
  void request_seal();
  // Returns the position up to which the log becomes durable without a further
  // seal.
  uint64_t get_sealed_position() const;
  bool is_failing() const { return attempt_.is_failing(); }
  // Makes run() return without reading the log again.
  void cancel();

  // Adds the durable groups at the start of the log to `commit`, and returns
  // the position after them. Their grants stay open until pop_extents().
  uint64_t add_durable_extents(proto::Commit& commit) const;
  // Forgets the extents before `position`.
  void pop_extents(uint64_t position);

 private:
  struct Upload {
    uint64_t position;
    // Of an open extent, where it will be full.
    uint64_t end;
    // Null in `postponed_uploads_` if the range must be sent again.
    std::shared_ptr<ExtentUpload> extent;
    // The value of `rewind_count_` at its start.
    uint64_t rewind_count;
    bool ends_group = false;
    // Of its latest write.
    TimePoint send_time{};
    // It is durable, and has reset the failure count.
    bool is_counted = false;

    bool has_failed() const {
      return extent->get_outcome() && extent->get_outcome()->has_error();
    }
  };

  // Returns the position that no extent may cross, if the log has reached one.
  std::optional<uint64_t> find_boundary() const;
  // Requires that `position_` is that position, and that no extent is open.
  void pass_boundary();
  // Ends the commit group with the last of `uploads_`, if there is one.
  void end_group();
  // Resets the failure count if another extent has become durable.
  void count_durable_extents();
  // Returns to the first failed upload, and postpones the later ones. Returns
  // whether it has found a failure of the current attempt.
  bool rewind();
  // Their reservations can hold the last free space.
  void cancel_postponed_uploads();
  Task<Result<void>> wait_for_space(Operation operation);
  Task<Result<void>> start_extent(Operation operation);
  Task<void> send_data();

  Runtime& runtime_;
  Membership& membership_;
  Allocator& allocator_;
  ArrayClient& array_;
  const WriteLog& log_;
  std::shared_ptr<Condition> changed_;

  // The first byte that has not been sent.
  uint64_t position_;
  uint64_t seal_position_ = 0;
  // The start of the commit group that takes the next extent.
  uint64_t group_position_;
  // The extents before `position_`.
  std::deque<Upload> uploads_;
  // Sealed extents from before a rewind. They cover the log from `position_` to
  // the end of the last one.
  std::deque<Upload> postponed_uploads_;
  uint64_t rewind_count_ = 0;
  // The last of `uploads_`, while it takes more data.
  std::shared_ptr<ExtentUpload> open_extent_;
  WriteAttempt attempt_;
  // The allocator's count when this uploader began to wait for space.
  std::optional<uint64_t> initial_shortage_count_;
  bool is_cancelled_ = false;
};

}  // namespace arenafs
