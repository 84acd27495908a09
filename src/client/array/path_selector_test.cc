#include "client/array/path_selector.h"

#include <gtest/gtest.h>

#include "simulation/simulation.h"

namespace arenafs {
namespace {

class PathSelectorTest : public testing::Test {
 protected:
  PathSelectorTest() { load_route(); }
  void load_route() {
    lun_.Clear();
    lun_.set_server_name("owner");
    lun_.add_paths()->set_server_name("standby");
    lun_.add_paths()->set_server_name("owner");
  }
  Task<PathSelector::Response> send_request(std::string name) {
    ++request_counts_[name];
    co_await scheduler_.sleep_for(delays_[name] + 10ms);
    if (errors_.contains(name)) co_return make_error(errors_[name], "injected");
    co_return Reply<proto::BlockResponse>();
  }
  Task<void> run_read() {
    const TimePoint start_time = scheduler_.get_time();
    const PathSelector::Sender send = [this](const proto::LunPath& path) {
      return send_request(path.server_name());
    };
    response_.emplace(co_await selector_.send_read(lun_, send));
    latency_ = scheduler_.get_time() - start_time;
  }
  Duration measure_read() {
    response_.reset();
    scheduler_.spawn(run_read());
    simulation_.advance_clock(3s);
    return latency_;
  }

  Simulation simulation_;
  Scheduler& scheduler_ = simulation_.start_process("mount");
  proto::Lun lun_;
  PathSelector selector_{scheduler_, [this] { load_route(); }};
  std::map<std::string, Duration> delays_;
  std::map<std::string, int> request_counts_;
  std::map<std::string, ErrorCode> errors_;
  std::optional<PathSelector::Response> response_;
  Duration latency_{};
};

TEST_F(PathSelectorTest, SlowOwnerIsAvoidedTemporarily) {
  delays_["owner"] = 2s;
  EXPECT_EQ(measure_read() / 50ms, 3);
  EXPECT_LT(measure_read(), 100ms);
  simulation_.advance_clock(10s);
  EXPECT_EQ(measure_read() / 50ms, 3);
}

TEST_F(PathSelectorTest, SaturatedArrayGetsFewDuplicates) {
  delays_["owner"] = 2s;
  delays_["standby"] = 1s;
  for (int index = 0; index < 100; ++index) {
    scheduler_.spawn(run_read());
    simulation_.advance_clock(100ms);
  }
  simulation_.advance_clock(10s);
  EXPECT_EQ(request_counts_["owner"], 100);
  EXPECT_EQ(request_counts_["standby"], 1);
}

// The standby is not fast enough to win a race, which takes a factor of four.
TEST_F(PathSelectorTest, BusyOwnerSharesItsReadsWithAStandby) {
  delays_["owner"] = 900ms;
  delays_["standby"] = 300ms;
  const auto count_standby_requests = [this] {
    request_counts_.clear();
    for (int index = 0; index < 100; ++index) {
      scheduler_.spawn(run_read());
      simulation_.advance_clock(100ms);
    }
    return request_counts_["standby"];
  };
  EXPECT_GT(count_standby_requests(), 10);
  EXPECT_GT(request_counts_["owner"], 20);
  delays_["owner"] = 0s;
  simulation_.advance_clock(3s);
  EXPECT_EQ(count_standby_requests(), 0);
}

TEST_F(PathSelectorTest, AllReadsLeaveUnresponsiveOwner) {
  delays_["owner"] = 2s;
  for (int index = 0; index < 100; ++index) scheduler_.spawn(run_read());
  simulation_.advance_clock(3s);
  EXPECT_EQ(request_counts_["standby"], 100);
  EXPECT_LT(latency_, 700ms);
}

TEST_F(PathSelectorTest, RefusalStartsNextPathAtOnce) {
  errors_["owner"] = ErrorCode::kUnavailable;
  EXPECT_LT(measure_read(), 100ms);
  EXPECT_FALSE(response_.value().has_error());
}

TEST_F(PathSelectorTest, IoErrorIsFinalOnlyAfterEveryPath) {
  errors_["owner"] = ErrorCode::kIoError;
  EXPECT_LT(measure_read(), 100ms);
  EXPECT_FALSE(response_.value().has_error());
  errors_["standby"] = ErrorCode::kUnavailable;
  EXPECT_LT(measure_read(), 100ms);
  EXPECT_TRUE(response_.value().has_error(ErrorCode::kIoError));
}

TEST_F(PathSelectorTest, SlowReadFindsAStandbyThatItsRouteLacks) {
  lun_.mutable_paths()->DeleteSubrange(0, 1);
  delays_["owner"] = 2s;
  EXPECT_LT(measure_read(), 500ms);
}

TEST_F(PathSelectorTest, ErrorOfStandbyIsNotFinal) {
  delays_["owner"] = 2s;
  errors_["standby"] = ErrorCode::kIoError;
  EXPECT_GE(measure_read(), 2s);
  EXPECT_FALSE(response_.value().has_error());
}

}  // namespace
}  // namespace arenafs
