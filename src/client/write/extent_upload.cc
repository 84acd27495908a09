#include "client/write/extent_upload.h"

#include <algorithm>
#include <cstring>

#include "base/counter.h"

namespace arenafs {

ExtentUpload::ExtentUpload(Runtime& runtime, ArrayClient& array,
                           Operation operation,
                           Allocator::Reservation reservation,
                           WriteAttempt attempt,
                           std::shared_ptr<Condition> settled)
    : runtime_(runtime),
      array_(array),
      operation_(operation),
      reservation_(std::move(reservation)),
      attempt_(attempt),
      settled_(std::move(settled)) {
  extent_.set_address(reservation_.get_address());
  extent_.set_nonce(runtime_.get_random());
}

uint64_t ExtentUpload::get_remaining_capacity() const {
  return std::min(kMaxExtentDataLength,
                  get_data_capacity(reservation_.get_length())) -
         extent_.data_length();
}

Task<void> ExtentUpload::append(BufferList data, bool is_last) {
  const uint64_t length = get_total_size(data);
  CHECK(!is_sealed_ && length <= get_remaining_capacity());
  CHECK(is_last || length % kChecksumBlockSize == 0);
  ChecksumTable checksums;
  ChecksumTable entries;
  const auto compute_checksums = [&, nonce = extent_.nonce()] {
    entries = compute_table_entries(nonce, data);
    for (uint64_t offset = 0; const Buffer& buffer : data) {
      extend_block_checksums(checksums, offset, buffer.get_span());
      offset += buffer.size();
    }
  };
  co_await runtime_.run_unlocked(length, compute_checksums);

  proto::WriteBlocks request;
  request.set_grant_epoch(to_integer(reservation_.get_epoch()));
  request.set_address(extent_.address() + extent_.data_length());
  extent_.set_data_length(extent_.data_length() + length);
  table_.insert(table_.end(), entries.begin(), entries.end());
  if (is_last) add_trailer(data, checksums);
  pending_size_ += get_total_size(data);
  if (!is_last) reservation_.raise_queued_size(pending_size_);
  reservation_.set_unwritten_size(
      is_last ? pending_size_
              : std::max(pending_size_, reservation_.get_unwritten_size()));
  request.mutable_checksums()->Add(checksums.begin(), checksums.end());
  ++pending_write_count_;
  runtime_.spawn(send(shared_from_this(), std::move(request), std::move(data)));
}

void ExtentUpload::cancel() {
  if (sent_size_ > 0)
    get_counter("client.abandoned_write_bytes") += std::exchange(sent_size_, 0);
  if (!outcome_)
    outcome_ = make_error(ErrorCode::kInterrupted, "the upload was cancelled");
}

void ExtentUpload::add_trailer(BufferList& data, ChecksumTable& checksums) {
  is_sealed_ = true;
  extent_.set_root_checksum(compute_root_checksum(extent_, table_));
  const uint64_t footprint = get_footprint(extent_.data_length());
  reservation_.shrink(footprint);
  reservation_.set_queued_size(footprint);
  Buffer trailer = Buffer::allocate_zeroed(footprint - extent_.data_length());
  std::memcpy(trailer.data(), table_.data(),
              get_table_size(extent_.data_length()));
  extend_block_checksums(checksums, get_total_size(data), trailer.get_span());
  data.push_back(std::move(trailer));
}

Task<void> ExtentUpload::send(std::shared_ptr<ExtentUpload> upload,
                              proto::WriteBlocks request, BufferList payload) {
  if (upload->outcome_.has_value()) co_return;
  Result<void> result =
      co_await upload->write_and_flush(std::move(request), std::move(payload));
  if (upload->outcome_.has_value()) co_return;
  if (result.has_error()) {
    upload->reservation_.retire_grant();
    upload->outcome_ = std::move(result);
    upload->settled_->notify_all();
  }
}

Task<Result<void>> ExtentUpload::write_and_flush(proto::WriteBlocks request,
                                                 BufferList payload) {
  const uint64_t size = get_total_size(payload);
  const bool is_first = request.address() == extent_.address();
  const bool is_last = request.address() + size ==
                           extent_.address() + reservation_.get_length() &&
                       is_sealed_;
  proto::BlockResponse response;
  {
    CO_ASSIGN_OR_RETURN(WriteScheduler::Slot slot,
                        co_await array_.acquire_write_slot(
                            operation_, get_lun_id(extent_.address()), size));
    if (outcome_.has_value()) co_return {};
    // The last write also flushes, which usually covers the earlier ones,
    // because they precede it on one connection. A small one overtakes them.
    const bool should_flush =
        is_last && (pending_write_count_ == 1 ||
                    size >= ServerConnections::kBulkTransferSize);
    request.set_should_flush(should_flush);
    sent_size_ += size;
    CO_ASSIGN_OR_RETURN(
        response, co_await array_.write_blocks(operation_, std::move(request),
                                               std::move(payload), attempt_));
    slot.record_success(/*has_flushed_others=*/should_flush && !is_first);
  }
  if (outcome_.has_value()) co_return {};
  pending_size_ -= size;
  reservation_.set_unwritten_size(pending_size_);
  if (!is_sealed_ && pending_size_ == 0) reservation_.set_queued_size(0);
  incarnation_ = std::min(incarnation_, response.incarnation());
  highest_write_ = std::max(highest_write_,
                            {response.incarnation(), response.write_index()});
  if (response.durable_write_index() > 0)
    durable_write_ = {response.incarnation(), response.durable_write_index()};
  // A failed write never decrements the count, so no flush follows it.
  if (--pending_write_count_ > 0 || !is_sealed_) co_return {};
  if (durable_write_.first != incarnation_ || durable_write_ < highest_write_) {
    COUNT_EVENT("client.separate_flush");
    // The flush of a small extent says nothing about the LUN's rate.
    const WriteScheduler::Slot slot =
        extent_.data_length() >= kMiB
            ? array_.track_flush(get_lun_id(extent_.address()))
            : WriteScheduler::Slot();
    CO_RETURN_IF_ERROR(co_await array_.flush_lun(
        operation_, get_lun_id(extent_.address()), incarnation_, attempt_));
  }
  reservation_.set_queued_size(0);
  array_.record_durable_extent(extent_.data_length());
  outcome_.emplace();
  settled_->notify_all();
  co_return {};
}

}  // namespace arenafs
