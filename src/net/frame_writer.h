#pragma once

#include <vector>

#include "net/frame.h"
#include "runtime/runtime.h"
#include "runtime/synchronization.h"

namespace arenafs {

// The queue of outgoing frames of one connection. Its task is the next to run
// on the sender's thread unless other tasks are ready, in which case their
// frames share the write. A sender never blocks on the stream.
class FrameWriter {
 public:
  explicit FrameWriter(Scheduler& scheduler)
      : frame_queued_(scheduler), batch_written_(scheduler) {}

  // Has no effect after stop().
  void enqueue_frame(EncodedFrame frame);
  // Drops the frame of `request_id` if its write has not begun.
  void cancel_frame(uint64_t request_id);

  // Writes queued frames in order until stop(), or until `stream` fails.
  Task<Result<void>> write_frames(Stream& stream);
  // Drops the queued frames.
  void stop();

  bool is_stopped() const { return is_stopped_; }
  // Includes the write in progress.
  uint64_t get_unsent_byte_count() const { return unsent_byte_count_; }
  // Resumes when a write completes or stop() is called.
  Waiter wait_for_progress() { return batch_written_.wait(); }

 private:
  std::vector<EncodedFrame> frames_;
  uint64_t unsent_byte_count_ = 0;
  bool is_stopped_ = false;
  Condition frame_queued_;
  Condition batch_written_;
};

}  // namespace arenafs
