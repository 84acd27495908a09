#include "raft/storage/spare_segment.h"

#include <spdlog/spdlog.h>

#include <algorithm>

#include "base/counter.h"

namespace arenafs::raft {
namespace {

// An append can queue behind one such write on the device.
constexpr uint64_t kStepSize = 128 * kKiB;

}  // namespace

SpareSegment::SpareSegment(Directory& directory, uint64_t segment_size)
    : directory_(directory),
      segment_size_(round_up(segment_size, kBlockSize)) {}

bool SpareSegment::needs_extension(uint64_t end_offset) const {
  return state_ == State::kFilling &&
         end_offset > segment_size_ / 4 + size_ / 2;
}

Task<void> SpareSegment::extend_file() {
  const Result<void> result = co_await write_zeros();
  if (!result.has_error() && size_ < segment_size_) co_return;
  file_.reset();
  size_ = 0;
  state_ = result.has_error() ? State::kFailed : State::kComplete;
  if (!result.has_error()) co_return;
  COUNT_EVENT("raft.spare_segment_failed");
  spdlog::warn("abandoning a spare segment: {}", result.get_error().message);
  // The next attempt repeats a failed removal.
  std::ignore = co_await directory_.remove_file(std::string(kSpareName));
}

Task<Result<uint64_t>> SpareSegment::try_rename_file(std::string name) {
  if (state_ == State::kFailed) state_ = State::kFilling;
  if (state_ != State::kComplete) co_return uint64_t{0};
  state_ = State::kRenaming;
  const Result<void> result =
      co_await directory_.rename_file(std::string(kSpareName), std::move(name));
  state_ = State::kFilling;
  if (result.has_error()) co_return result.get_error();
  COUNT_EVENT("raft.spare_segment_used");
  co_return segment_size_;
}

Task<Result<void>> SpareSegment::write_zeros() {
  if (file_ == nullptr) {
    const std::string name(kSpareName);
    // After an interrupted rename, the name could be a link to a segment.
    CO_RETURN_IF_ERROR(co_await directory_.remove_file(name));
    CO_ASSIGN_OR_RETURN(file_, co_await directory_.create_file(name));
  }
  const uint64_t offset = size_;
  const Buffer zeros =
      Buffer::allocate_zeroed(std::min(kStepSize, segment_size_ - offset));
  CO_RETURN_IF_ERROR(co_await file_->write(offset, zeros.get_span()));
  size_ += zeros.size();
  if (size_ == segment_size_) co_return co_await file_->sync();
  // Unlike a sync, it commits no journal of the file system.
  const Result<void> result = co_await file_->write_back(offset, zeros.size());
  if (result.has_error(ErrorCode::kNotSupported)) co_return {};
  co_return result;
}

}  // namespace arenafs::raft
