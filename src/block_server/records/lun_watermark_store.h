#pragma once

#include <map>
#include <memory>

#include "block_server/data/lun.h"
#include "block_server/records/witness_area.h"
#include "protocol/block.pb.h"

namespace arenafs::block {

// Stores the metadata store's watermark on the LUNs of one block server.
class LunWatermarkStore {
 public:
  // `luns` must outlive the store.
  LunWatermarkStore(Runtime& runtime, std::map<LunId, Lun>& luns)
      : runtime_(runtime), luns_(luns) {}

  // Must succeed before the LUN is added to `luns`.
  Task<Result<void>> open_lun(BlockServerConfig server, LunConfig lun,
                              ReservedArea& reserved_area);

  // Returns the highest store epoch that any LUN knows.
  uint64_t get_reserved_epoch() const;
  void list_epoch_leases(proto::BlockServerStatus& status) const;

  // These three serve the requests of block.proto. An unknown uuid is
  // kNotFound.
  proto::BlockResponse raise_progress(const Watermark& watermark);
  Task<Result<proto::WitnessState>> raise_witness(proto::RaiseWitness request);
  Task<Result<proto::WitnessState>> read_witness(uint64_t uuid);

  // Raises every LUN to the base of `store_epoch`. kUnavailable unless one LUN
  // stores that, and each that is or was a witness.
  Task<Result<void>> reserve_epoch(uint64_t store_epoch);

 private:
  Result<LunId> find_lun(uint64_t uuid) const;
  Watermark get_watermark(LunId lun_id) const;
  proto::WitnessState describe_witness(LunId lun_id) const;

  Runtime& runtime_;
  std::map<LunId, Lun>& luns_;
  std::map<LunId, std::unique_ptr<WitnessArea>> areas_;
};

}  // namespace arenafs::block
