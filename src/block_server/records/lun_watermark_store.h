#pragma once

#include <map>
#include <string>

#include "block_server/data/lun.h"
#include "protocol/block.pb.h"

namespace arenafs::block {

// Stores the metadata store's watermark on the LUNs of one block server.
class LunWatermarkStore {
 public:
  // `luns` notify `write_completed`. Both must outlive the keeper.
  LunWatermarkStore(Runtime& runtime, std::string server_name,
                    std::map<LunId, Lun>& luns, Condition& write_completed);

  // Returns the highest store epoch that any LUN knows.
  uint64_t get_reserved_epoch() const;
  // Includes the raises that are not yet durable.
  Watermark get_watermark() const;

  // Merges `watermark` into the stored one, and waits until it is durable. With
  // `allows_pending`, a slow array ends the wait early and without an error.
  // Returns the greatest part that is known to be durable.
  //
  // Errors:
  //   kFailedPrecondition: a restore has ended the epoch of `watermark`.
  //   kUnavailable:        no LUN could store it.
  Task<Result<Watermark>> raise_watermark(Watermark watermark,
                                          bool allows_pending);

 private:
  // Returns the number of writes, which is `max_lun_count` if enough LUNs work.
  size_t start_writes(size_t max_lun_count);
  Task<bool> wait_until_durable(Watermark watermark, TimePoint deadline);
  bool is_durable(const Watermark& watermark) const;
  Watermark get_durable_watermark() const;

  Runtime& runtime_;
  const std::string server_name_;
  std::map<LunId, Lun>& luns_;
  Condition& write_completed_;
  Watermark received_watermark_;
  // The last raise that outlasted its wait. Others do not queue behind it.
  Watermark overdue_watermark_;
  // When a raise next goes to all LUNs, and until when each one does.
  TimePoint next_full_write_time_{};
  TimePoint full_write_end_time_{};
};

}  // namespace arenafs::block
