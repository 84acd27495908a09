#include "metadata_server/pipeline/admission_control.h"

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include "metadata_server/testing/manual_scheduler.h"

namespace arenafs::metadata_server {
namespace {

constexpr Generation kBusyMember{1};
constexpr Generation kOtherMember{2};
constexpr AdmissionLimits kLimits{.max_total_proposals = 1,
                                  .max_member_proposals = 2,
                                  .max_member_requests = 50};

Task<void> run_proposal(Scheduler& scheduler, AdmissionControl& admission,
                        Generation generation, std::vector<Generation>& order) {
  const auto ticket = admission.admit_request(generation).get_value();
  const auto permit = co_await admission.acquire_permit(ticket);
  order.push_back(generation);
  co_await scheduler.sleep_for(1ms);
}

TEST(AdmissionControlTest, BusyMemberIsBoundedAndDoesNotStarveAnother) {
  ManualScheduler scheduler;
  AdmissionControl admission(scheduler, kLimits);
  std::vector<Generation> order;
  for (uint64_t index = 0; index < kLimits.max_member_requests; ++index) {
    scheduler.spawn(run_proposal(scheduler, admission, kBusyMember, order));
  }
  scheduler.spawn(run_proposal(scheduler, admission, kOtherMember, order));
  scheduler.advance_clock(0s);
  EXPECT_TRUE(
      admission.admit_request(kBusyMember).has_error(ErrorCode::kUnavailable));

  scheduler.advance_clock(1ms);
  scheduler.advance_clock(1ms);
  EXPECT_THAT(order,
              testing::ElementsAre(kBusyMember, kBusyMember, kOtherMember));
  EXPECT_FALSE(admission.admit_request(kBusyMember).has_error());
  scheduler.destroy_tasks();
}

}  // namespace
}  // namespace arenafs::metadata_server
