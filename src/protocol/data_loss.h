#pragma once

#include "protocol/mutation.pb.h"

namespace arenafs {

// Whether the file with `attributes` has been written since `loss`. A
// compaction changes only the data version, and utimensat(2) only the time.
inline bool is_rewritten(const proto::ReportDataLoss& loss,
                         const proto::Attributes& attributes) {
  const proto::Timestamp& time = loss.modification_time();
  return attributes.data_version() > loss.data_version() &&
         (attributes.modification_time().seconds() != time.seconds() ||
          attributes.modification_time().nanoseconds() != time.nanoseconds());
}

}  // namespace arenafs
