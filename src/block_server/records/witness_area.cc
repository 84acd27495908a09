#include "block_server/records/witness_area.h"

#include <spdlog/spdlog.h>

#include <array>

#include "base/checksum.h"
#include "base/counter.h"
#include "protocol/limits.h"
#include "raft/witness/watermark_message.h"

namespace arenafs::block {
namespace {

// The blocks of a slot.
constexpr size_t kContenderBlock = 0;
constexpr size_t kOccupancyBlock = 1;
constexpr size_t kFirstCopyBlock = 2;
constexpr size_t kBlocksPerSlot = 4;
constexpr size_t kSlotCount = kWitnessAreaSize / kBlockSize / kBlocksPerSlot;

constexpr Duration kSlotIdleTimeout = 5s;
constexpr Duration kLabelCheckInterval = 1s;
constexpr Duration kCopyRetryInterval = 200ms;

uint64_t get_offset(size_t slot_index, size_t block_index) {
  return kWitnessAreaOffset +
         (slot_index * kBlocksPerSlot + block_index) * kBlockSize;
}

}  // namespace

Task<Result<void>> WitnessArea::open(std::string path, std::string server_name,
                                     std::string server_address) {
  CO_RETURN_IF_ERROR(co_await file_.open(runtime_.get_storage(), path));
  CO_ASSIGN_OR_RETURN(const HostIdentity host,
                      co_await runtime_.identify_host(server_address, path));
  storage_id_ = host.storage_id;
  writer_id_ = (compute_checksum(to_bytes(server_name)) ^ host.machine_id) | 1;
  co_return co_await reload_slots();
}

void WitnessArea::merge_received(const raft::Watermark& watermark,
                                 const proto::EpochLease& lease) {
  if (watermark.claimed_term > received_.claimed_term ||
      raft::covers_watermark(watermark, received_)) {
    lease_ = lease;
  }
  received_ = raft::merge_watermarks(received_, watermark);
}

Task<Result<WitnessArea::Records>> WitnessArea::read_records() {
  const Buffer blocks = Buffer::allocate(kWitnessAreaSize);
  CO_RETURN_IF_ERROR(
      co_await file_.read_blocks(kWitnessAreaOffset, blocks.get_span()));
  Records records(kSlotCount * kBlocksPerSlot);
  for (size_t index = 0; index < records.size(); ++index) {
    proto::WitnessRecord& record = records[index];
    const ByteSpan block =
        blocks.get_span().subspan(index * kBlockSize, kBlockSize);
    if (decode_record(block, record).has_error() || record.uuid() != uuid_)
      record.Clear();
    if (!record.has_watermark()) continue;
    const raft::Watermark watermark =
        raft::decode_watermark(record.watermark());
    merge_received(watermark, record.epoch_lease());
  }
  co_return std::move(records);
}

Task<Result<void>> WitnessArea::reload_slots() {
  CO_RETURN_IF_ERROR(co_await read_records());
  co_return co_await check_label();
}

Task<Result<void>> WitnessArea::check_label() {
  for (const uint64_t offset : kLabelOffsets) {
    proto::LunLabel label;
    const Result<void> result = co_await file_.read_record(offset, label);
    if (!result.has_error() && label.uuid() == uuid_) co_return {};
  }
  co_return make_error(ErrorCode::kFailedPrecondition,
                       "no readable label has uuid={:016x} any more", uuid_);
}

// Lamport's splitter: of concurrent contenders, at most one acquires the slot.
Task<Result<bool>> WitnessArea::try_acquire_empty_slot(size_t slot_index) {
  const uint64_t contender_offset = get_offset(slot_index, kContenderBlock);
  const uint64_t occupancy_offset = get_offset(slot_index, kOccupancyBlock);
  proto::WitnessRecord own_record;
  own_record.set_uuid(uuid_);
  own_record.set_writer_id(writer_id_);
  CO_RETURN_IF_ERROR(co_await file_.write_record(contender_offset, own_record));
  proto::WitnessRecord record;
  const Result<void> occupancy =
      co_await file_.read_record(occupancy_offset, record);
  if (occupancy.has_error(ErrorCode::kIoError)) co_return occupancy.get_error();
  if (!occupancy.has_error(ErrorCode::kNotFound)) co_return false;
  CO_RETURN_IF_ERROR(co_await file_.write_record(occupancy_offset, own_record));
  const Result<void> contender =
      co_await file_.read_record(contender_offset, record);
  co_return !contender.has_error() && record.writer_id() == writer_id_;
}

Task<Result<void>> WitnessArea::acquire_slot() {
  CO_ASSIGN_OR_RETURN(const Records records, co_await read_records());
  std::array<raft::LogPosition, kSlotCount> positions;
  sequence_ = 0;
  for (size_t index = 0; index < records.size(); ++index) {
    const proto::WitnessRecord& record = records[index];
    raft::LogPosition& position = positions[index / kBlocksPerSlot];
    position =
        std::max(position, raft::decode_watermark(record.watermark()).position);
    if (record.writer_id() == writer_id_ && record.sequence() > sequence_) {
      slot_index_ = index / kBlocksPerSlot;
      sequence_ = record.sequence();
    }
  }
  if (sequence_ > 0) co_return {};
  for (size_t attempt_index = 0; attempt_index < kSlotCount; ++attempt_index) {
    slot_index_ = (writer_id_ / 2 + attempt_index) % kSlotCount;
    if (records[slot_index_ * kBlocksPerSlot + kOccupancyBlock].uuid() != 0 ||
        positions[slot_index_] != raft::LogPosition()) {
      continue;
    }
    CO_ASSIGN_OR_RETURN(const bool is_acquired,
                        co_await try_acquire_empty_slot(slot_index_));
    if (is_acquired) co_return {};
  }
  // Every other slot has been written since this one.
  COUNT_EVENT("block.witness_slot_reused");
  slot_index_ = std::ranges::min_element(positions) - positions.begin();
  co_return {};
}

// A failed write is repeated on the same copy, so the other stays valid.
Task<Result<void>> WitnessArea::write_copy() {
  if (runtime_.get_time() >= label_check_time_) {
    CO_RETURN_IF_ERROR(co_await check_label());
    label_check_time_ = runtime_.get_time() + kLabelCheckInterval;
  }
  if (runtime_.get_time() >= slot_expiry_)
    CO_RETURN_IF_ERROR(co_await acquire_slot());
  const raft::Watermark watermark = received_;
  proto::WitnessRecord record;
  record.set_uuid(uuid_);
  record.set_writer_id(writer_id_);
  record.set_sequence(sequence_ + 1);
  *record.mutable_watermark() = raft::encode_watermark(watermark);
  *record.mutable_epoch_lease() = lease_;
  const Result<void> result = co_await file_.write_record(
      get_offset(slot_index_, kFirstCopyBlock + record.sequence() % 2), record);
  slot_expiry_ = runtime_.get_time() + kSlotIdleTimeout;
  if (result.has_error()) co_return result;
  ++sequence_;
  written_ = watermark;
  co_return {};
}

Task<Result<void>> WitnessArea::write_marker() {
  proto::ClaimMarker marker;
  marker.set_nonce(runtime_.get_random() | 1);
  CO_RETURN_IF_ERROR(co_await file_.write_record(kClaimMarkerOffset, marker));
  marked_term_ = written_.claimed_term;
  co_return {};
}

// The marker spares each raise the read of all slots.
Task<Result<void>> WitnessArea::reload_after_claim() {
  proto::ClaimMarker marker;
  const Result<void> result =
      co_await file_.read_record(kClaimMarkerOffset, marker);
  const bool is_valid =
      !result.has_error() || result.has_error(ErrorCode::kNotFound);
  if (is_valid && marker.nonce() == reloaded_nonce_) co_return {};
  COUNT_EVENT("block.witness_slots_reloaded");
  CO_RETURN_IF_ERROR(co_await read_records());
  if (is_valid) reloaded_nonce_ = marker.nonce();
  co_return {};
}

Task<void> WitnessArea::run_writer() {
  while (written_ != received_ || marked_term_ < unmarked_term_) {
    stall_time_ = runtime_.get_time() + kMaxServerWait;
    const bool needs_marker = marked_term_ < unmarked_term_ &&
                              unmarked_term_ <= written_.claimed_term;
    Task<Result<void>> write = needs_marker ? write_marker() : write_copy();
    const Result<void> result = co_await write;
    stall_time_ = kNoDeadline;
    const bool had_error = std::exchange(has_write_error_, result.has_error());
    write_completed_.notify_all();
    if (!result.has_error()) continue;
    COUNT_EVENT("block.watermark_write_failed");
    if (!had_error) {
      spdlog::error("cannot write the watermark: {}",
                    result.get_error().message);
    }
    co_await runtime_.sleep_for(kCopyRetryInterval);
  }
  is_writing_ = false;
}

Task<void> WitnessArea::raise_watermark(raft::Watermark watermark,
                                        proto::EpochLease lease,
                                        TimePoint deadline) {
  merge_received(watermark, lease);
  if (!std::exchange(is_writing_, true)) runtime_.spawn(run_writer());
  while (!raft::covers_watermark(written_, watermark) && !has_write_error_ &&
         runtime_.get_time() < deadline) {
    co_await write_completed_.wait(deadline);
  }
}

Task<Result<raft::Watermark>> WitnessArea::raise_and_reload(
    raft::Watermark watermark, proto::EpochLease lease, bool is_claim,
    TimePoint deadline) {
  if (is_claim)
    unmarked_term_ = std::max(unmarked_term_, watermark.claimed_term);
  co_await raise_watermark(watermark, std::move(lease), deadline);
  while (is_claim && marked_term_ < watermark.claimed_term &&
         !has_write_error_ && runtime_.get_time() < deadline) {
    co_await write_completed_.wait(deadline);
  }
  raft::Watermark durable = written_;
  if (is_claim) {
    durable.claimed_term = marked_term_;
    CO_RETURN_IF_ERROR(co_await read_records());
  } else {
    CO_RETURN_IF_ERROR(co_await reload_after_claim());
  }
  co_return durable;
}

}  // namespace arenafs::block
