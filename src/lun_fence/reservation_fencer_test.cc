#include "lun_fence/reservation_fencer.h"

#include <gtest/gtest-spi.h>
#include <gtest/gtest.h>
#include <sys/mman.h>

#include <map>

namespace arenafs::fence {
namespace {

struct MockArray {
  ReservationState get_state() const {
    ReservationState state{.type = type};
    for (const auto& [host, key] : keys) state.keys.insert(key);
    return state;
  }

  bool can_reset = true;
  // A preemption reports success without an effect.
  bool ignores_preemption = false;
  // A preemption removes the key, and fails before the writes have ended.
  bool interrupts_preemption = false;
  bool loses_reservation_in_preemption = false;
  ReservationType type = ReservationType::kNone;
  // By host.
  std::map<std::string, uint64_t> keys;
  std::set<uint64_t> keys_with_pending_writes;
};

class MockPath final : public ReservationPath {
 public:
  MockPath(MockArray& array, const std::string& host)
      : ReservationPath(host, Descriptor(-1)), array_(array) {}

  Result<ReservationState> read_state() override { return array_.get_state(); }
  Result<void> register_key(uint64_t key) override {
    array_.keys[device_path_] = key;
    return {};
  }
  Result<void> reserve_lun(uint64_t /*key*/) override {
    array_.type = ReservationType::kWriteExclusiveRegistrantsOnly;
    return {};
  }
  Result<void> preempt_key(uint64_t /*key*/, uint64_t target_key) override {
    if (array_.ignores_preemption) return {};
    std::erase_if(array_.keys, [&](const auto& entry) {
      return entry.second == target_key;
    });
    if (array_.interrupts_preemption)
      return Error{ErrorCode::kIoError, "timeout"};
    if (array_.loses_reservation_in_preemption)
      array_.type = ReservationType::kNone;
    array_.keys_with_pending_writes.erase(target_key);
    return {};
  }
  Result<void> check_key(uint64_t /*key*/) override { return {}; }
  bool can_abort_all_commands() const override { return array_.can_reset; }
  Result<void> abort_all_commands() override {
    if (!array_.can_reset) return Error{ErrorCode::kNotSupported, "no reset"};
    array_.keys_with_pending_writes.clear();
    return {};
  }

 private:
  MockArray& array_;
};

// One process of the server `name`, with the connections of `host`.
class MockServer {
 public:
  MockServer(MockArray& array, const std::string& name, const std::string& host)
      : fencer_(fmt::format("/proc/self/fd/{}", device_.get()),
                [&array, host](const std::string&) -> Result<ReservationPaths> {
                  ReservationPaths paths;
                  paths.push_back(std::make_unique<MockPath>(array, host));
                  return paths;
                }) {
    identity_.set_server_name(name);
  }

  Result<void> register_writer() {
    static uint64_t random_value = 0;
    random_value += uint64_t{2} << 32;
    return fencer_.register_writer(identity_, random_value);
  }
  Result<void> fence_writer(const proto::WriterIdentity& target) {
    return fencer_.fence_writer(identity_, target);
  }
  const proto::WriterIdentity& get_identity() const { return identity_; }

 private:
  const Descriptor device_{memfd_create("lun", MFD_CLOEXEC)};
  ReservationFencer fencer_;
  proto::WriterIdentity identity_;
};

// The parameter is true for SCSI, and false for NVMe, which has no reset.
class ReservationFencerTest : public testing::TestWithParam<bool> {
 protected:
  void SetUp() override {
    array_.can_reset = GetParam();
    ASSERT_FALSE(old_owner_.register_writer().has_error());
    ASSERT_FALSE(new_owner_.register_writer().has_error());
    array_.keys_with_pending_writes = {
        old_owner_.get_identity().reservation_key()};
  }
  // Expects that the fence succeeds, and ends the write, if a reset can do so.
  void expect_reset_or_error(MockServer& server) {
    EXPECT_EQ(server.fence_writer(old_owner_.get_identity()).has_error(),
              !array_.can_reset);
    EXPECT_EQ(array_.keys_with_pending_writes.empty(), array_.can_reset);
  }

  MockArray array_;
  MockServer old_owner_{array_, "a", "host-a"};
  MockServer new_owner_{array_, "b", "host-b"};
};

TEST_P(ReservationFencerTest, RemainingKeyFailsTheFence) {
  array_.ignores_preemption = true;
  EXPECT_TRUE(new_owner_.fence_writer(old_owner_.get_identity()).has_error());
  array_.ignores_preemption = false;
  for (int attempt = 0; attempt < 2; ++attempt) {
    EXPECT_FALSE(
        new_owner_.fence_writer(old_owner_.get_identity()).has_error());
  }
  EXPECT_TRUE(array_.keys_with_pending_writes.empty());
}

TEST_P(ReservationFencerTest, LostReservationFailsTheFence) {
  array_.loses_reservation_in_preemption = true;
  EXPECT_TRUE(new_owner_.fence_writer(old_owner_.get_identity()).has_error());
}

TEST_P(ReservationFencerTest, RemainingEarlierKeyFailsTheRegistration) {
  array_.ignores_preemption = true;
  EXPECT_TRUE(
      MockServer(array_, "a", "rebooted-host-a").register_writer().has_error());
}

TEST_P(ReservationFencerTest, InterruptedPreemptionOfSuccessorProvesNothing) {
  MockServer successor(array_, "a", "rebooted-host-a");
  array_.interrupts_preemption = true;
  ASSERT_TRUE(successor.register_writer().has_error());
  array_.interrupts_preemption = false;
  expect_reset_or_error(new_owner_);

  array_.keys_with_pending_writes = {
      old_owner_.get_identity().reservation_key()};
  ASSERT_FALSE(successor.register_writer().has_error());
  expect_reset_or_error(successor);
}

TEST_P(ReservationFencerTest, ReplacedKeyNeedsResetWhereOneExists) {
  MockServer successor(array_, "a", "host-a");
  ASSERT_FALSE(successor.register_writer().has_error());
  EXPECT_FALSE(successor.fence_writer(old_owner_.get_identity()).has_error());
  EXPECT_EQ(array_.keys_with_pending_writes.empty(), array_.can_reset);
}

TEST_P(ReservationFencerTest, EarlierKeyOfSameProcessNeedsNoReset) {
  const proto::WriterIdentity earlier_identity = new_owner_.get_identity();
  ASSERT_FALSE(new_owner_.register_writer().has_error());
  EXPECT_FALSE(new_owner_.fence_writer(earlier_identity).has_error());
  EXPECT_FALSE(array_.keys_with_pending_writes.empty());
}

INSTANTIATE_TEST_SUITE_P(Methods, ReservationFencerTest, testing::Bool());

// Each test states the correct result of a known issue, and expects a failure.
class FenceLimitTest : public ReservationFencerTest {};

TEST_P(FenceLimitTest, J3ReplacedNvmeKeyKeepsItsWrites) {
  array_.can_reset = false;
  MockServer successor(array_, "a", "host-a");
  ASSERT_FALSE(successor.register_writer().has_error());
  ASSERT_FALSE(successor.fence_writer(old_owner_.get_identity()).has_error());
  EXPECT_NONFATAL_FAILURE(EXPECT_TRUE(array_.keys_with_pending_writes.empty()),
                          "keys_with_pending_writes");
}

TEST_P(FenceLimitTest, J46NvmeFenceOfAnAbsentKeyFails) {
  array_.can_reset = false;
  MockServer first_fencer(array_, "c", "host-c");
  ASSERT_FALSE(first_fencer.register_writer().has_error());
  ASSERT_FALSE(
      first_fencer.fence_writer(old_owner_.get_identity()).has_error());
  const Result<void> fence = new_owner_.fence_writer(old_owner_.get_identity());
  EXPECT_NONFATAL_FAILURE(EXPECT_FALSE(fence.has_error()), "has_error");
}

TEST_P(FenceLimitTest, J52ScsiResetEndsTheWritesOfHealthyServers) {
  const uint64_t healthy_key = new_owner_.get_identity().reservation_key();
  array_.keys_with_pending_writes.insert(healthy_key);
  array_.keys.erase("host-a");
  ASSERT_FALSE(new_owner_.fence_writer(old_owner_.get_identity()).has_error());
  EXPECT_NONFATAL_FAILURE(
      EXPECT_TRUE(array_.keys_with_pending_writes.contains(healthy_key)),
      "healthy_key");
}

INSTANTIATE_TEST_SUITE_P(KnownIssues, FenceLimitTest, testing::Values(true));

}  // namespace
}  // namespace arenafs::fence
