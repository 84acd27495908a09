#include "net/frame_writer.h"

#include <algorithm>

namespace arenafs {
namespace {

constexpr size_t kMaxIdleQueueCapacity = 64;

uint64_t get_frame_size(const EncodedFrame& frame) {
  return frame.prefix.size() + get_total_size(frame.payload);
}

}  // namespace

void FrameWriter::enqueue_frame(EncodedFrame frame) {
  if (is_stopped_) return;
  unsent_byte_count_ += get_frame_size(frame);
  frames_.push_back(std::move(frame));
  frame_queued_.notify_one();
}

void FrameWriter::cancel_frame(uint64_t request_id) {
  const auto position = std::find_if(frames_.begin(), frames_.end(),
                                     [&](const EncodedFrame& frame) {
                                       return frame.request_id == request_id;
                                     });
  if (position == frames_.end()) return;
  unsent_byte_count_ -= get_frame_size(*position);
  frames_.erase(position);
}

Task<Result<void>> FrameWriter::write_frames(Stream& stream) {
  while (!is_stopped_) {
    if (frames_.empty()) {
      if (frames_.capacity() > kMaxIdleQueueCapacity) frames_.shrink_to_fit();
      co_await frame_queued_.wait();
      continue;
    }
    BufferList batch;
    batch.reserve(2 * frames_.size());
    for (EncodedFrame& frame : frames_) {
      batch.push_back(std::move(frame.prefix));
      std::move(frame.payload.begin(), frame.payload.end(),
                std::back_inserter(batch));
    }
    frames_.clear();
    CO_RETURN_IF_ERROR(co_await stream.write_all(batch));
    unsent_byte_count_ -= get_total_size(batch);
    batch_written_.notify_all();
  }
  co_return {};
}

void FrameWriter::stop() {
  is_stopped_ = true;
  frames_.clear();
  frame_queued_.notify_all();
  batch_written_.notify_all();
}

}  // namespace arenafs
