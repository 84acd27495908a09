// Runs each harness on a fixed sequence of mutations, without coverage
// feedback.
#include "tests/fuzz/harness.h"

#include <gtest/gtest.h>

#include "simulation/simulation.h"
#include "tests/fuzz/mutator.h"

namespace arenafs::fuzz {

// NOLINTNEXTLINE(readability-identifier-naming): GoogleTest defines the name.
void PrintTo(const Harness& harness, std::ostream* stream) {
  *stream << harness.name;
}

namespace {

class HarnessTest : public testing::TestWithParam<Harness> {};

TEST_P(HarnessTest, AcceptsItsSeeds) {
  for (const auto& seed : GetParam().seeds) {
    EXPECT_TRUE(GetParam().run_input(*seed)) << seed->ShortDebugString();
  }
}

TEST_P(HarnessTest, AcceptsSomeMutationsAndRefusesOthers) {
  const std::vector<uint64_t> random_seeds = get_test_seeds(500);
  size_t accepted_count = 0;
  for (const uint64_t random_seed : random_seeds) {
    Random random(random_seed);
    const Input& seed = *random.pick_element(GetParam().seeds);
    const std::unique_ptr<Input> input(seed.New());
    input->CopyFrom(seed);
    mutate_message(*input, random);
    if (GetParam().run_input(*input)) ++accepted_count;
  }
  EXPECT_GT(accepted_count, 0U);
  EXPECT_LT(accepted_count, random_seeds.size());
}

INSTANTIATE_TEST_SUITE_P(All, HarnessTest, testing::ValuesIn(get_harnesses()),
                         testing::PrintToStringParamName());

}  // namespace
}  // namespace arenafs::fuzz
