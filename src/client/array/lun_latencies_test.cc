#include "client/array/lun_latencies.h"

#include <gtest/gtest.h>

namespace arenafs {
namespace {

TEST(LunLatenciesTest, SlowReadsLowerRateOfLunWithFastWrites) {
  LunLatencies latencies;
  for (const uint32_t lun_id : {0, 1, 2}) {
    latencies.record_request(LunId{lun_id}, /*is_write=*/true, kMiB, 25ms);
    latencies.record_request(LunId{lun_id}, /*is_write=*/false, kMiB,
                             lun_id == 1 ? 170ms : 20ms);
  }
  latencies.record_request(LunId{2}, /*is_write=*/false, kBlockSize, 1s);
  google::protobuf::RepeatedPtrField<proto::LunRate> rates;
  latencies.take_rates(rates);
  latencies.take_rates(rates);
  ASSERT_EQ(rates.size(), 3);
  EXPECT_EQ(rates[0].percent(), 100);
  EXPECT_EQ(rates[1].percent(), 25);
  EXPECT_EQ(rates[2].percent(), 100);
  EXPECT_EQ(latencies.get_min_write_latency(), 25ms);
}

}  // namespace
}  // namespace arenafs
