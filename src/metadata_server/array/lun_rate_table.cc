#include "metadata_server/array/lun_rate_table.h"

#include <algorithm>
#include <cmath>

namespace arenafs::metadata_server {
namespace {

// The average covers this period, or more if it has too few reports.
constexpr Duration kAveragingPeriod = 2s;
constexpr double kMaxReportWeight = 1.0 / 10;
constexpr std::chrono::duration<double> kDecayPeriod = 300s;
// Bounds the effect of one report, in both directions.
constexpr double kMaxRatio = 10;
// A LUN with twice the latency gets a quarter of the data. With a gain of 1,
// its latency would have to stay higher.
constexpr double kGain = 2;

}  // namespace

double LunRateTable::Average::get_log_ratio(TimePoint now) const {
  return log_ratio * std::exp((update_time - now) / kDecayPeriod);
}

void LunRateTable::record_rates(const LunRates& rates, TimePoint now) {
  for (const proto::LunRate& rate : rates) {
    if (rate.lun_id() >= kMaxLunCount) continue;
    const Average initial{.update_time = now - kAveragingPeriod};
    Average& average =
        averages_.try_emplace(LunId{rate.lun_id()}, initial).first->second;
    const double ratio =
        std::clamp(rate.percent() / 100.0, 1 / kMaxRatio, kMaxRatio);
    const double weight =
        std::min(kMaxReportWeight,
                 std::chrono::duration<double>(now - average.update_time) /
                     kAveragingPeriod);
    average.log_ratio =
        std::lerp(average.get_log_ratio(now), std::log(ratio), weight);
    average.update_time = now;
  }
}

LunRates LunRateTable::list_rates(TimePoint now) const {
  LunRates rates;
  for (const auto& [lun_id, average] : averages_) {
    const auto percent = static_cast<uint32_t>(
        std::lround(100 * std::exp(kGain * average.get_log_ratio(now))));
    if (percent >= 100) continue;
    proto::LunRate& rate = *rates.Add();
    rate.set_lun_id(to_integer(lun_id));
    rate.set_percent(percent);
  }
  return rates;
}

}  // namespace arenafs::metadata_server
