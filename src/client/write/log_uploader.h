#pragma once

#include <deque>
#include <memory>
#include <optional>

#include "client/write/extent_upload.h"
#include "client/write/write_log.h"

namespace arenafs {

// Cuts a write log into extents and uploads them while the log grows. After a
// failed upload it starts again from that extent, in new space.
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

  // Ends an extent as soon as the log's current contents are sent.
  void request_seal();
  // Returns the position up to which the log becomes durable without a further
  // seal.
  uint64_t get_sealed_position() const;
  bool is_failing() const { return attempt_.is_failing(); }
  // Makes run() return without reading the log again.
  void cancel();

  // Adds the durable extents at the start of the log to `commit`, and returns
  // the position after them. Their grants stay open until pop_extents().
  uint64_t add_durable_extents(proto::Commit& commit) const;
  // Forgets the extents before `position`.
  void pop_extents(uint64_t position);

 private:
  struct Upload {
    uint64_t position;
    std::shared_ptr<ExtentUpload> extent;
    // Of its latest write.
    TimePoint send_time{};
  };

  // Returns the first position that is in no sealed extent.
  uint64_t get_open_position() const;
  // Returns whether data before `seal_position_` is in no sealed extent.
  bool is_sealing() const;
  // Drops the first failed upload and all later ones. Returns whether any.
  bool rewind();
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
  std::deque<Upload> uploads_;
  // The last of `uploads_`, while it takes more data.
  std::shared_ptr<ExtentUpload> open_extent_;
  WriteAttempt attempt_;
  // The allocator's count when this uploader began to wait for space.
  std::optional<uint64_t> initial_shortage_count_;
  bool is_cancelled_ = false;
};

}  // namespace arenafs
