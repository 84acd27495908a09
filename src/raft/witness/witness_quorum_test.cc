#include "raft/witness/witness_quorum.h"

#include <gtest/gtest.h>

namespace arenafs::raft {
namespace {

constexpr Watermark kLow{1, {1, 10}, true};
constexpr Watermark kHigh{2, {2, 20}, false};

Configuration make_configuration(uint64_t witness_count) {
  Configuration configuration;
  for (uint64_t uuid = 1; uuid <= witness_count; ++uuid)
    configuration.add_witnesses()->set_uuid(uuid);
  return configuration;
}

TEST(WitnessQuorumTest, SmallestReadAndRaiseIntersect) {
  for (const uint64_t witness_count : {1, 2, 3}) {
    size_t total_size = 0;
    for (const bool is_raise : {false, true}) {
      std::vector<WitnessAnswer> answers;
      while (!evaluate_answers(make_configuration(witness_count), answers,
                               is_raise)
                  .quorum_value) {
        answers.push_back({{.uuid = answers.size() + 1}, kLow});
      }
      total_size += answers.size();
    }
    EXPECT_EQ(total_size, witness_count + 1);
  }
}

TEST(WitnessQuorumTest, ReadTakesTheHighestValueAndRaiseThatOfAQuorum) {
  const std::vector<WitnessAnswer> answers = {{{.uuid = 1}, kLow},
                                              {{.uuid = 2}, kHigh}};
  EXPECT_EQ(evaluate_answers(make_configuration(3), answers, /*is_raise=*/false)
                .quorum_value,
            kHigh);
  EXPECT_EQ(evaluate_answers(make_configuration(3), answers, /*is_raise=*/true)
                .quorum_value,
            kLow);
}

TEST(WitnessQuorumTest, NeitherASecondPathNorANewLunNorACopyCounts) {
  for (const WitnessId other : {WitnessId{.uuid = 1}, WitnessId{.uuid = 9},
                                WitnessId{.uuid = 2, .storage_id = 7}}) {
    const std::vector<WitnessAnswer> answers = {{{.uuid = 1}, kLow},
                                                {other, kLow}};
    const WatermarkResponse response =
        evaluate_answers(make_configuration(3), answers, /*is_raise=*/false);
    EXPECT_FALSE(response.quorum_value);
    EXPECT_EQ(response.fallback_value.has_value(), other.uuid == 2);
  }
}

TEST(WitnessQuorumTest, ChangeNeedsBothSets) {
  Configuration configuration = make_configuration(1);
  configuration.add_previous_witnesses()->set_uuid(2);
  const std::vector<WitnessAnswer> answers = {{{.uuid = 1}, kHigh},
                                              {{.uuid = 2}, kLow}};
  for (const WitnessAnswer& answer : answers) {
    EXPECT_FALSE(
        evaluate_answers(configuration, {&answer, 1}, /*is_raise=*/true)
            .fallback_value);
  }
  EXPECT_EQ(
      evaluate_answers(configuration, answers, /*is_raise=*/true).quorum_value,
      kLow);
}

}  // namespace
}  // namespace arenafs::raft
