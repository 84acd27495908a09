#pragma once

#include <map>

#include "base/identifiers.h"
#include "base/units.h"
#include "protocol/mutation.pb.h"

namespace arenafs::metadata_server {

using LunRates = google::protobuf::RepeatedPtrField<proto::LunRate>;

// Averages the relative rates that members report. A LUN without recent
// reports returns to 100 percent.
class LunRateTable {
 public:
  void record_rates(const LunRates& rates, TimePoint now);
  // Returns the squares of the averages that are below 100 percent.
  LunRates list_rates(TimePoint now) const;

 private:
  struct Average {
    // The logarithm of the ratio to the median server's rate.
    double log_ratio = 0;
    TimePoint update_time;

    double get_log_ratio(TimePoint now) const;
  };

  std::map<LunId, Average> averages_;
};

}  // namespace arenafs::metadata_server
