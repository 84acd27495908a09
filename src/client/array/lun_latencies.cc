#include "client/array/lun_latencies.h"

#include <algorithm>
#include <vector>

namespace arenafs {
namespace {

// The requests of stripes and of readahead have 1 MiB.
constexpr uint64_t kMinComparedSize = 768 * kKiB;
constexpr size_t kMinComparedLunCount = 3;
// Shorter latencies differ more by the load of the CPUs than by that of a LUN.
constexpr Duration kLatencyOffset = 5ms;

}  // namespace

void LunLatencies::record_request(LunId lun_id, bool is_write, uint64_t size,
                                  Duration latency) {
  if (size < kMinComparedSize) return;
  Total& total = totals_[lun_id][is_write ? 1 : 0];
  total.latency += latency;
  ++total.request_count;
  if (is_write &&
      (min_write_latency_ == Duration() || latency < min_write_latency_))
    min_write_latency_ = latency;
}

void LunLatencies::take_rates(
    google::protobuf::RepeatedPtrField<proto::LunRate>& rates) {
  if (totals_.size() < kMinComparedLunCount) return;
  const std::array medians = {compute_median(false), compute_median(true)};
  for (const auto& [lun_id, totals] : totals_) {
    Duration latency = kLatencyOffset;
    Duration median = kLatencyOffset;
    for (size_t index = 0; index < totals.size(); ++index) {
      if (totals[index].request_count == 0) continue;
      latency += totals[index].get_mean();
      median += medians[index];
    }
    proto::LunRate& rate = *rates.Add();
    rate.set_lun_id(to_integer(lun_id));
    rate.set_percent(static_cast<uint32_t>(100 * median / latency));
  }
  totals_.clear();
}

Duration LunLatencies::compute_median(bool is_write) const {
  std::vector<Duration> means;
  for (const auto& [lun_id, totals] : totals_) {
    const Total& total = totals[is_write ? 1 : 0];
    if (total.request_count > 0) means.push_back(total.get_mean());
  }
  if (means.empty()) return {};
  const auto median = means.begin() + (std::ssize(means) - 1) / 2;
  std::ranges::nth_element(means, median);
  return *median;
}

}  // namespace arenafs
