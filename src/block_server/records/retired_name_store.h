#pragma once

#include <map>
#include <string>

#include "block_server/data/lun.h"
#include "protocol/maintenance.pb.h"

namespace arenafs::block {

// Stores the names of the retired members on the LUNs of one block server.
// Only a restore reads them, so nothing is cached.
class RetiredNameStore {
 public:
  // `luns` must outlive the keeper.
  RetiredNameStore(Runtime& runtime, std::map<LunId, Lun>& luns)
      : runtime_(runtime), luns_(luns), write_mutex_(runtime, 1) {}

  // Call it once for each element of `luns`.
  void add_lun(const LunConfig& config) { paths_[config.id] = config.path; }

  // Writes each LUN that holds an earlier list, and succeeds if any LUN holds
  // this or a later one afterwards. kBusy during another call.
  Task<Result<void>> store_names(proto::RetiredNames list);
  // Returns the latest list on any LUN.
  Task<proto::RetiredNames> load_names();

 private:
  Task<Result<void>> store_on_lun(LunId lun_id,
                                  const proto::RetiredNames& list);

  Runtime& runtime_;
  std::map<LunId, Lun>& luns_;
  std::map<LunId, std::string> paths_;
  Semaphore write_mutex_;
};

}  // namespace arenafs::block
