#pragma once

#include <optional>

#include "block_server/data/disk.h"
#include "block_server/records/reserved_area.h"
#include "net/leader_channel.h"
#include "protocol/extent_format.h"

namespace arenafs::block {

// Tells a LUN from an outdated copy of it, such as a snapshot of the array,
// which has the same label. The storage has received every extent up to its
// complete index, and a sample of the later ones is read. The references must
// outlive it.
class CopyVerifier {
 public:
  CopyVerifier(Runtime& runtime, LeaderChannel& leader,
               ReservedArea& reserved_area, Disk& disk)
      : runtime_(runtime),
        leader_(leader),
        reserved_area_(reserved_area),
        disk_(disk) {}

  // Returns kFailedPrecondition if an extent is missing. The owner record
  // proves nothing, because a copy has it too. Succeeds at once after
  // accept_missing_extents().
  Task<Result<void>> verify_extents();
  // The same, but it repeats the last finding without I/O, and reads nothing
  // while the store would refuse `registration`.
  Task<Result<void>> verify_before(proto::RegisterLun registration);

  void accept_missing_extents() {
    accepts_missing_extents_ = true;
    finding_.reset();
  }
  void forget_finding() { finding_.reset(); }
  bool accepts_missing_extents() const { return accepts_missing_extents_; }

 private:
  Task<Result<void>> verify_pages(proto::MetadataRequest request);
  // Also succeeds for a damaged table, if the extent's write has provably
  // reached this storage.
  Task<Result<void>> read_table(proto::Extent extent);
  // Returns whether the data shows that `stored_table` is a damaged form of the
  // extent's table.
  Task<Result<bool>> verify_data(proto::Extent extent,
                                 ChecksumTable stored_table);

  Runtime& runtime_;
  LeaderChannel& leader_;
  ReservedArea& reserved_area_;
  Disk& disk_;
  bool accepts_missing_extents_ = false;
  std::optional<Error> finding_;
};

}  // namespace arenafs::block
