#pragma once

#include <array>
#include <map>

#include "base/identifiers.h"
#include "base/units.h"
#include "protocol/mutation.pb.h"

namespace arenafs {

// Compares the latencies of this member's large requests to each LUN. Reads
// count too: a link can be saturated in their direction alone, and most new
// data is read soon.
class LunLatencies {
 public:
  void record_request(LunId lun_id, bool is_write, uint64_t size,
                      Duration latency);
  // Adds the rate of each LUN with a request since the last result, and forgets
  // those requests. Does nothing if there are too few LUNs for a median.
  void take_rates(google::protobuf::RepeatedPtrField<proto::LunRate>& rates);
  // Of all large writes. Zero before the first.
  Duration get_min_write_latency() const { return min_write_latency_; }

 private:
  struct Total {
    Duration latency{};
    int64_t request_count = 0;

    Duration get_mean() const { return latency / request_count; }
  };

  // Zero without such requests.
  Duration compute_median(bool is_write) const;

  // The index is `is_write`.
  std::map<LunId, std::array<Total, 2>> totals_;
  Duration min_write_latency_{};
};

}  // namespace arenafs
