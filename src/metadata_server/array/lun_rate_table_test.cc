#include "metadata_server/array/lun_rate_table.h"

#include <gtest/gtest.h>

namespace arenafs::metadata_server {
namespace {

class LunRateTableTest : public testing::Test {
 protected:
  // Each report has the rates of LUNs 0, 1 and so on.
  void record_reports(int report_count, std::vector<uint32_t> percents) {
    LunRates rates;
    for (uint32_t lun_id = 0; const uint32_t percent : percents) {
      proto::LunRate& rate = *rates.Add();
      rate.set_lun_id(lun_id++);
      rate.set_percent(percent);
    }
    for (; report_count > 0; --report_count)
      table_.record_rates(rates, now_ += 100ms);
  }

  LunRateTable table_;
  TimePoint now_{1h};
};

TEST_F(LunRateTableTest, ListsSquaresOfRatesBelowMedian) {
  record_reports(100, {50, 90, 100, 130});
  const LunRates rates = table_.list_rates(now_);
  ASSERT_EQ(rates.size(), 2);
  EXPECT_NEAR(rates[0].percent(), 25, 2);
  EXPECT_NEAR(rates[1].percent(), 81, 2);
}

TEST_F(LunRateTableTest, RatesExpireWithoutReports) {
  record_reports(100, {10, 100, 100});
  EXPECT_TRUE(table_.list_rates(now_ + 1h).empty());
}

}  // namespace
}  // namespace arenafs::metadata_server
