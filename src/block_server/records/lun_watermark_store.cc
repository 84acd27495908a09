#include "block_server/records/lun_watermark_store.h"

#include "base/counter.h"
#include "base/store_epoch.h"
#include "protocol/limits.h"
#include "raft/witness/watermark_message.h"

namespace arenafs::block {
namespace {

// The replica must get an answer before its own timeout of 1 s.
constexpr Duration kMaxRaiseWait = 500ms;
// Leaves room in a block for the rest of a WitnessRecord.
constexpr uint64_t kMaxEpochLeaseSize = 3 * kKiB;

Watermark make_base_watermark(uint64_t store_epoch) {
  const uint64_t base = get_epoch_base(store_epoch);
  return {base, {base, base}};
}

}  // namespace

Task<Result<void>> LunWatermarkStore::open_lun(BlockServerConfig server,
                                               LunConfig lun,
                                               ReservedArea& reserved_area) {
  auto area =
      std::make_unique<WitnessArea>(runtime_, reserved_area.get_label().uuid());
  CO_RETURN_IF_ERROR(
      co_await area->open(lun.path, server.name, server.address));
  // A reservation can have reached only the slots.
  reserved_area.raise_watermark(
      make_base_watermark(get_store_epoch(area->get_watermark().claimed_term)));
  areas_[lun.id] = std::move(area);
  co_return {};
}

uint64_t LunWatermarkStore::get_reserved_epoch() const {
  uint64_t store_epoch = 0;
  for (auto& [lun_id, lun] : luns_) {
    store_epoch =
        std::max(store_epoch, lun.get_reserved_area().get_reserved_epoch());
  }
  return store_epoch;
}

void LunWatermarkStore::list_epoch_leases(
    proto::BlockServerStatus& status) const {
  for (const auto& [lun_id, lun] : luns_) {
    const proto::EpochLease& lease = areas_.at(lun_id)->get_epoch_lease();
    if (lease.duration_ms() != 0) *status.add_epoch_leases() = lease;
  }
}

Result<LunId> LunWatermarkStore::find_lun(uint64_t uuid) const {
  for (auto& [lun_id, lun] : luns_) {
    if (lun.get_reserved_area().get_label().uuid() == uuid) return lun_id;
  }
  return make_error(ErrorCode::kNotFound, "no LUN has uuid={:016x}", uuid);
}

Watermark LunWatermarkStore::get_watermark(LunId lun_id) const {
  const ReservedArea& reserved_area = luns_.at(lun_id).get_reserved_area();
  Watermark watermark = areas_.at(lun_id)->get_watermark();
  // The LUN is new as a witness, or its slots were erased.
  if (watermark == Watermark()) {
    watermark = reserved_area.get_durable_watermark();
    watermark.may_lag = true;
  }
  return merge_watermarks(
      watermark,
      {.claimed_term = get_epoch_base(reserved_area.get_reserved_epoch())});
}

proto::WitnessState LunWatermarkStore::describe_witness(LunId lun_id) const {
  const WitnessArea& area = *areas_.at(lun_id);
  proto::WitnessState state;
  state.set_lun_id(to_integer(lun_id));
  state.set_uuid(luns_.at(lun_id).get_reserved_area().get_label().uuid());
  state.set_storage_id(area.get_storage_id());
  *state.mutable_watermark() = raft::encode_watermark(get_watermark(lun_id));
  *state.mutable_durable_watermark() =
      raft::encode_watermark(area.get_durable_watermark());
  state.set_has_write_error(area.has_write_error());
  state.set_is_stalled(area.is_stalled());
  return state;
}

proto::BlockResponse LunWatermarkStore::raise_progress(
    const Watermark& watermark) {
  proto::BlockResponse response;
  for (auto& [lun_id, lun] : luns_) {
    ReservedArea& reserved_area = lun.get_reserved_area();
    reserved_area.raise_watermark({watermark.claimed_term, watermark.position});
    proto::WitnessState& state = *response.add_witnesses();
    state = describe_witness(lun_id);
    *state.mutable_watermark() = raft::encode_watermark(merge_watermarks(
        get_watermark(lun_id), reserved_area.get_durable_watermark()));
  }
  return response;
}

Task<Result<proto::WitnessState>> LunWatermarkStore::raise_witness(
    proto::RaiseWitness request) {
  CO_ASSIGN_OR_RETURN(const LunId lun_id, find_lun(request.uuid()));
  if (request.epoch_lease().ByteSizeLong() > kMaxEpochLeaseSize) {
    co_return make_error(ErrorCode::kInvalidArgument,
                         "epoch_lease exceeds {} bytes", kMaxEpochLeaseSize);
  }
  const Watermark stored = get_watermark(lun_id);
  const Watermark raised = raft::decode_watermark(request.watermark());
  if (get_store_epoch(raised.claimed_term) <
      get_store_epoch(stored.claimed_term)) {
    COUNT_EVENT("block.ended_epoch_refused");
    co_return describe_witness(lun_id);
  }
  WitnessArea& area = *areas_.at(lun_id);
  const proto::EpochLease& lease = raised.claimed_term < stored.claimed_term
                                       ? area.get_epoch_lease()
                                       : request.epoch_lease();
  const Watermark merged = merge_watermarks(stored, raised);
  const TimePoint deadline = runtime_.get_time() + kMaxRaiseWait;
  if (!request.must_reload()) {
    co_await area.raise_watermark(merged, lease, deadline);
    co_return describe_witness(lun_id);
  }
  const bool is_claim = raised.position == raft::LogPosition();
  CO_ASSIGN_OR_RETURN(
      const Watermark durable,
      co_await area.raise_and_reload(merged, lease, is_claim, deadline));
  proto::WitnessState state = describe_witness(lun_id);
  *state.mutable_durable_watermark() = raft::encode_watermark(durable);
  co_return state;
}

Task<Result<proto::WitnessState>> LunWatermarkStore::read_witness(
    uint64_t uuid) {
  CO_ASSIGN_OR_RETURN(const LunId lun_id, find_lun(uuid));
  CO_RETURN_IF_ERROR(co_await areas_.at(lun_id)->reload_slots());
  co_return describe_witness(lun_id);
}

Task<Result<void>> LunWatermarkStore::reserve_epoch(uint64_t store_epoch) {
  const Watermark base = make_base_watermark(store_epoch);
  std::vector<Task<void>> raises;
  for (auto& [lun_id, lun] : luns_) {
    lun.get_reserved_area().raise_watermark(base);
    WitnessArea& area = *areas_.at(lun_id);
    raises.push_back(area.raise_watermark(
        base, area.get_epoch_lease(), runtime_.get_time() + kMaxServerWait));
  }
  co_await run_all(runtime_, std::move(raises));
  size_t failure_count = 0;
  for (const auto& [lun_id, lun] : luns_) {
    const WitnessArea& area = *areas_.at(lun_id);
    if (covers_watermark(area.get_durable_watermark(), base)) continue;
    if (++failure_count == luns_.size() ||
        area.get_epoch_lease().duration_ms() != 0) {
      co_return make_error(
          ErrorCode::kUnavailable,
          "LUN {} could not store the watermark of store epoch {}", lun_id,
          store_epoch);
    }
  }
  co_return {};
}

}  // namespace arenafs::block
