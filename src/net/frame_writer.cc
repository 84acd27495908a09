#include "net/frame_writer.h"

#include <algorithm>

namespace arenafs {
namespace {

uint64_t get_frame_size(const EncodedFrame& frame) {
  return frame.prefix.size() + frame.get_payload_size();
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
      co_await frame_queued_.wait();
      continue;
    }
    std::vector<EncodedFrame> frames = std::exchange(frames_, {});
    uint64_t byte_count = 0;
    BufferList batch;
    batch.reserve(2 * frames.size());
    for (EncodedFrame& frame : frames) {
      byte_count += get_frame_size(frame);
      batch.push_back(std::move(frame.prefix));
      if (const auto pinned = std::move(frame.pinned_payload)) {
        CO_RETURN_IF_ERROR(co_await stream.write_pinned(batch, *pinned));
        batch.clear();
      }
      if (frame.payload_mode == PayloadMode::kByReference) {
        CO_RETURN_IF_ERROR(
            co_await stream.write_by_reference(batch, frame.payload));
        batch.clear();
        continue;
      }
      std::move(frame.payload.begin(), frame.payload.end(),
                std::back_inserter(batch));
    }
    if (!batch.empty()) CO_RETURN_IF_ERROR(co_await stream.write_all(batch));
    unsent_byte_count_ -= byte_count;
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
