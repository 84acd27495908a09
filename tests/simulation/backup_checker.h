#pragma once

#include <map>

#include "base/range_set.h"
#include "metadata/state.h"
#include "protocol/metadata.pb.h"
#include "tests/simulation/violation_log.h"

namespace arenafs {

// Checks that no grant covers a block to which the latest backup refers for a
// file that no user has changed or deleted since.
class BackupChecker {
 public:
  explicit BackupChecker(ViolationLog& violations) : violations_(violations) {}

  // `state` is that of the backup.
  void open_backup(const metadata::State& state);
  // `state` follows the successful mutation.
  void observe_mutation(const metadata::State& state,
                        const proto::Mutation& mutation,
                        const proto::MutationResult& result);

 private:
  ViolationLog& violations_;
  // The footprints of each unchanged file's extents.
  std::map<InodeId, RangeSet> file_ranges_;
};

}  // namespace arenafs
