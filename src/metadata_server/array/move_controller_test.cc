#include "metadata_server/array/move_controller.h"

#include <gtest/gtest.h>

#include <set>

#include "base/store_epoch.h"

namespace arenafs::metadata_server {
namespace {

constexpr Duration kFailbackDelay = 10s;

class MoveControllerTest : public testing::Test {
 protected:
  // The first server is the owner and the preferred one.
  void add_lun(const std::vector<std::string>& server_names) {
    proto::Lun& lun = luns_.emplace_back();
    lun.set_lun_id(luns_.size() - 1);
    lun.set_incarnation(8);
    lun.set_server_name(server_names[0]);
    for (const std::string& name : server_names) {
      proto::LunPath& path = *lun.add_paths();
      path.set_server_name(name);
      path.set_server_address(name);
      path.set_identity(name);
      path.set_is_preferred(name == server_names[0]);
    }
  }
  void add_unfenced_writer(bool is_fence_destructive) {
    proto::UnfencedWriter& writer = *luns_[0].add_unfenced_writers();
    writer.set_incarnation(7);
    *writer.mutable_path() = luns_[0].paths(0);
    writer.mutable_path()->set_is_fence_destructive(is_fence_destructive);
    luns_[0].set_server_name("b");
  }
  // The servers `names` send heartbeats meanwhile.
  void advance_time(Duration duration, const std::set<std::string>& names) {
    for (const TimePoint end_time = now_ + duration; now_ < end_time;) {
      now_ += 250ms;
      health_.record_confirmation(now_);
      for (const proto::Lun& lun : luns_) {
        for (const proto::LunPath& path : lun.paths()) {
          if (!names.contains(path.server_name())) continue;
          proto::WatchPaths::Path heartbeat;
          heartbeat.set_lun_id(lun.lun_id());
          heartbeat.set_identity(path.identity());
          heartbeat.set_is_usable(path.server_name() != unusable_name_);
          heartbeat.set_has_slow_storage(path.server_name() == slow_name_);
          controller_.record_heartbeat(lun, path.server_name(), heartbeat,
                                       now_);
        }
      }
    }
  }
  // Concatenates the new owners of the planned changes.
  std::string plan_owners() const {
    std::string names;
    for (const auto& change : controller_.plan_changes(luns_, now_))
      names += change.new_owner();
    return names;
  }
  uint64_t select_writer(const std::string& name,
                         bool is_urgent = false) const {
    return controller_.select_writer_to_fence(luns_[0], luns_, name, is_urgent,
                                              now_);
  }

  TimePoint now_{};
  LeaderHealth health_{1s, now_};
  MoveController controller_{health_, kFailbackDelay, now_};
  std::vector<proto::Lun> luns_;
  std::string unusable_name_;
  std::string slow_name_;
};

TEST_F(MoveControllerTest, LunsOfAnUnresponsiveOwnerAreSpreadAfterTheTimeout) {
  add_lun({"a", "b", "c"});
  add_lun({"a", "b", "c"});
  advance_time(1s, {"a", "b", "c"});
  advance_time(1750ms, {"b", "c"});
  EXPECT_EQ(plan_owners(), "");
  advance_time(250ms, {"b", "c"});
  EXPECT_EQ(plan_owners(), "bc");
}

TEST_F(MoveControllerTest, RestoredWriterIsFencedOnlyAfterAdoptionAndSilence) {
  add_lun({"a", "b"});
  add_unfenced_writer(/*is_fence_destructive=*/true);
  proto::Lun& lun = luns_[0];
  lun.clear_paths();
  lun.set_incarnation(0);
  advance_time(5s, {});
  EXPECT_EQ(select_writer("b", /*is_urgent=*/true), 0);

  proto::WatchPaths::Path heartbeat;
  heartbeat.set_identity("successor");
  controller_.record_heartbeat(lun, "a", heartbeat, now_);
  lun.set_incarnation(get_epoch_base(1) + 1);
  advance_time(1s, {});
  EXPECT_EQ(select_writer("a", /*is_urgent=*/true), 0);
  EXPECT_EQ(select_writer("b", /*is_urgent=*/true), 0);
  advance_time(2s, {});
  EXPECT_EQ(select_writer("b", /*is_urgent=*/true), 7);
}

TEST_F(MoveControllerTest, LunLeavesAndAvoidsAPathWithoutStorage) {
  add_lun({"a", "b"});
  unusable_name_ = "b";
  advance_time(3s, {"b"});
  EXPECT_EQ(plan_owners(), "");
  unusable_name_ = "a";
  advance_time(3s, {"a", "b"});
  EXPECT_EQ(plan_owners(), "b");
}

TEST_F(MoveControllerTest, StandbyWithSlowStorageReplacesOnlyAFailedOwner) {
  add_lun({"a", "b"});
  luns_[0].set_server_name("b");
  slow_name_ = "a";
  advance_time(2 * kFailbackDelay, {"a", "b"});
  EXPECT_EQ(plan_owners(), "");
  advance_time(3s, {"a"});
  EXPECT_EQ(plan_owners(), "a");
  advance_time(1s, {"a", "b"});
  EXPECT_EQ(plan_owners(), "");
  slow_name_ = "";
  advance_time(1s, {"a", "b"});
  EXPECT_EQ(plan_owners(), "a");
}

TEST_F(MoveControllerTest, NothingMovesWhileMostOwnersAreUnresponsive) {
  add_lun({"a", "c"});
  add_lun({"b", "c"});
  advance_time(5s, {"c"});
  EXPECT_EQ(plan_owners(), "");
  advance_time(1s, {"b", "c"});
  EXPECT_EQ(plan_owners(), "c");
}

class SlowLinkTest : public MoveControllerTest {
 protected:
  SlowLinkTest() {
    add_lun({"a", "b"});
    add_lun({"b", "a"});
    advance_time(1s, {"a", "b"});
    report_load("b", /*current_rate=*/70, /*delayed_mount_count=*/0);
  }
  void report_load(const std::string& name, uint64_t current_rate,
                   uint32_t delayed_mount_count) {
    proto::LinkLoad load;
    load.set_current_rate(current_rate);
    load.set_peak_rate(70);
    load.set_delayed_mount_count(delayed_mount_count);
    controller_.record_link_load(name, load, now_);
  }
};

TEST_F(SlowLinkTest, LunLeavesASlowLinkAndReturnsLater) {
  report_load("a", 10, 8);
  EXPECT_EQ(plan_owners(), "b");
  luns_[0].set_server_name("b");
  advance_time(SlowLinkDetector::kSlowPeriod + kFailbackDelay - 1s, {"a", "b"});
  EXPECT_EQ(plan_owners(), "");
  advance_time(1s, {"a", "b"});
  EXPECT_EQ(plan_owners(), "a");
}

TEST_F(SlowLinkTest, BusyLinkKeepsItsLun) {
  report_load("a", 70, 8);
  EXPECT_EQ(plan_owners(), "");
}

TEST_F(SlowLinkTest, DelaysOfFewMountsOrAtEveryServerMoveNothing) {
  report_load("a", 10, 2);
  report_load("b", 70, 5);
  report_load("a", 10, 8);
  EXPECT_EQ(plan_owners(), "");
}

TEST_F(SlowLinkTest, SurvivorsOfAFailureKeepTheirLuns) {
  report_load("c", 70, 0);
  advance_time(2s, {"a", "b"});
  report_load("b", 70, 0);
  report_load("a", 10, 8);
  EXPECT_EQ(plan_owners(), "");
}

TEST_F(SlowLinkTest, OnlyOneServerIsSlowAndItStillReplacesAFailedOne) {
  report_load("a", 10, 8);
  luns_[0].set_server_name("b");
  report_load("a", 0, 0);
  report_load("b", 10, 8);
  EXPECT_EQ(plan_owners(), "");
  advance_time(2s, {"a"});
  EXPECT_EQ(plan_owners(), "aa");
}

TEST_F(MoveControllerTest, PauseOfTheLeaderMovesNothing) {
  add_lun({"a", "b"});
  advance_time(1s, {"a", "b"});
  now_ += 10s;
  advance_time(500ms, {"b"});
  EXPECT_EQ(plan_owners(), "");
}

TEST_F(MoveControllerTest, InterruptionRestartsTheFailbackDelay) {
  add_lun({"a", "b"});
  luns_[0].set_server_name("b");
  advance_time(kFailbackDelay - 1s, {"a", "b"});
  advance_time(2s, {"b"});
  advance_time(kFailbackDelay, {"a", "b"});
  EXPECT_EQ(plan_owners(), "");
  advance_time(250ms, {"a", "b"});
  EXPECT_EQ(plan_owners(), "a");
}

TEST_F(MoveControllerTest, OnlyTheOwnerFencesAnUnresponsiveWriter) {
  add_lun({"a", "b", "c"});
  add_unfenced_writer(/*is_fence_destructive=*/false);
  advance_time(5s, {"a", "b", "c"});
  EXPECT_EQ(select_writer("b", /*is_urgent=*/true), 0);
  advance_time(2s, {"b", "c"});
  EXPECT_EQ(select_writer("b"), 7);
  EXPECT_EQ(select_writer("c"), 0);
}

TEST_F(MoveControllerTest, DestructiveFenceWaitsUnlessItIsUrgent) {
  add_lun({"a", "b"});
  add_unfenced_writer(/*is_fence_destructive=*/true);
  advance_time(MoveController::kDrainTimeout - 1s, {"b"});
  EXPECT_EQ(select_writer("b"), 0);
  EXPECT_EQ(select_writer("b", /*is_urgent=*/true), 7);
  advance_time(1s, {"b"});
  EXPECT_EQ(select_writer("b"), 7);
}

TEST_F(MoveControllerTest, OnlyAReservationFencesAWriterWithoutStorage) {
  add_lun({"a", "b"});
  add_unfenced_writer(/*is_fence_destructive=*/false);
  unusable_name_ = "a";
  advance_time(MoveController::kMoveTimeout, {"a", "b"});
  EXPECT_EQ(select_writer("b"), 7);
  auto& path = *luns_[0].mutable_unfenced_writers(0)->mutable_path();
  path.set_is_fence_destructive(true);
  EXPECT_EQ(select_writer("b", /*is_urgent=*/true), 0);
}

TEST_F(MoveControllerTest, WriterWithoutStorageIsEndedUnlessALunNeedsIt) {
  add_lun({"a", "b"});
  add_unfenced_writer(/*is_fence_destructive=*/true);
  advance_time(1s, {"a", "b"});
  unusable_name_ = "a";
  advance_time(MoveController::kUrgentDrainTimeout, {"a", "b"});
  EXPECT_EQ(select_writer("b"), 0);
  EXPECT_EQ(select_writer("b", /*is_urgent=*/true), 7);
  advance_time(MoveController::kDrainTimeout, {"a", "b"});
  EXPECT_EQ(select_writer("b"), 7);
  add_lun({"a"});
  EXPECT_EQ(select_writer("b", /*is_urgent=*/true), 0);
}

class UnreachableServerTest : public MoveControllerTest {
 protected:
  UnreachableServerTest() {
    add_lun({"a", "b"});
    send_heartbeats(3s, {"a", "b"});
  }
  void send_heartbeats(Duration duration, const std::set<std::string>& names) {
    proto::LinkLoad load;
    load.set_active_mount_count(20);
    for (const TimePoint end_time = now_ + duration; now_ < end_time;) {
      advance_time(250ms, names);
      for (const std::string& name : names)
        controller_.record_link_load(name, load, now_);
    }
  }
  void report_server(const std::string& name, int mount_count) {
    for (int index = 0; index < mount_count; ++index)
      controller_.record_unreachable_server(name, std::to_string(index), now_);
  }
};

TEST_F(UnreachableServerTest, LunMovesOnceATenthOfTheMountsReportItsOwner) {
  report_server("a", 1);
  EXPECT_EQ(plan_owners(), "");
  report_server("a", 2);
  EXPECT_EQ(plan_owners(), "b");
  report_server("b", 2);
  send_heartbeats(250ms, {"a", "b"});
  EXPECT_EQ(plan_owners(), "");
}

TEST_F(UnreachableServerTest, ReportsOfAShortPauseMoveNothing) {
  send_heartbeats(1500ms, {"b"});
  report_server("a", 20);
  send_heartbeats(250ms, {"a", "b"});
  report_server("a", 20);
  EXPECT_EQ(plan_owners(), "");
}

TEST_F(MoveControllerTest, RestartedServerFencesItsPredecessor) {
  add_lun({"a", "b"});
  add_unfenced_writer(/*is_fence_destructive=*/true);
  luns_[0].mutable_paths(0)->set_identity("successor");
  advance_time(1s, {"a", "b"});
  EXPECT_EQ(select_writer("a"), 7);
  EXPECT_EQ(select_writer("b", /*is_urgent=*/true), 0);
}

TEST_F(MoveControllerTest, SecondProcessCannotReplaceAResponsivePath) {
  add_lun({"a", "b"});
  proto::RegisterLun request;
  request.mutable_lun()->set_server_name("a");
  proto::LunPath& path = *request.mutable_lun()->add_paths();
  path = luns_[0].paths(0);
  path.set_identity("other");
  const auto is_refused = [&] {
    return controller_.check_name_unused(luns_[0], request, now_).has_error();
  };
  advance_time(1s, {"a", "b"});
  EXPECT_FALSE(is_refused());
  request.set_require_same_address(true);
  EXPECT_TRUE(is_refused());
  request.set_require_same_address(false);
  path.set_server_address("elsewhere");
  EXPECT_TRUE(is_refused());
  advance_time(2s, {"b"});
  EXPECT_FALSE(is_refused());
}

}  // namespace
}  // namespace arenafs::metadata_server
