#pragma once

#include <functional>
#include <vector>

#include "net/leader_channel.h"
#include "protocol/limits.h"
#include "simulation/simulated_process.h"

namespace arenafs::metadata_server {

using TestResponse = Result<proto::MetadataResponse>;

// A process that sends the requests that a test composes.
class TestCaller {
 public:
  TestCaller(SimulatedProcess& process, const Config& config,
             const Credentials& credentials)
      : process(process),
        channel_(process, credentials, config.metadata_servers) {}

  // Retries until the outcome is known.
  Task<TestResponse> send_request(proto::MetadataRequest request) {
    co_return co_await channel_.call(request, process.get_time() + 120s);
  }

  SimulatedProcess& process;

 protected:
  Task<TestResponse> send_once(proto::MetadataRequest request) {
    co_return co_await channel_.call_once(
        request, process.get_time() + 2 * kMaxServerWait,
        LeaderChannel::Lane::kLeases);
  }

 private:
  LeaderChannel channel_;
};

// A member that renews its leases, keeps a session and records its notices.
class TestMember : public TestCaller {
 public:
  using TestCaller::TestCaller;

  void start_tasks(uint64_t joined_generation) {
    generation = joined_generation;
    process.spawn(run_renewals());
    process.spawn(run_session());
  }

  Task<TestResponse> send_query(proto::Query query) {
    proto::MetadataRequest request;
    query.set_generation(generation);
    query.set_session_id(session_id);
    *request.mutable_query() = std::move(query);
    return send_request(std::move(request));
  }

  // Assigns the next sequence unless `mutation` has one.
  Task<TestResponse> send_mutation(proto::Mutation mutation) {
    proto::MetadataRequest request;
    mutation.set_generation(generation);
    if (mutation.sequence() == 0) mutation.set_sequence(++last_sequence);
    *request.mutable_mutation() = std::move(mutation);
    return send_request(std::move(request));
  }

  Task<TestResponse> send_poll(std::vector<uint64_t> closed_inode_ids) {
    proto::MetadataRequest request;
    proto::Poll& poll = *request.mutable_poll();
    poll.set_generation(generation);
    poll.set_session_id(session_id);
    poll.set_acknowledged_sequence(acknowledged_sequence_);
    if (std::exchange(answered_sequence_, acknowledged_sequence_) !=
        acknowledged_sequence_) {
      poll.set_answered_sequence(answered_sequence_);
    }
    poll.set_has_unlisted_creates(has_unlisted_creates);
    poll.mutable_closed_inode_ids()->Add(closed_inode_ids.begin(),
                                         closed_inode_ids.end());
    return send_once(std::move(request));
  }

  Task<void> report_closed(uint64_t inode_id) {
    const std::vector<uint64_t> inode_ids(1, inode_id);
    std::ignore = co_await send_poll(inode_ids);
  }

  Task<TestResponse> send_renewal() {
    proto::MetadataRequest request;
    request.mutable_renew()->set_generation(generation);
    request.mutable_renew()->set_session_id(session_id);
    return send_once(std::move(request));
  }

  uint64_t generation = 0;
  uint64_t session_id = 0;
  uint64_t last_sequence = 0;
  bool is_renewing = true;
  // The send time of the last successful renewal, plus its cache lease.
  TimePoint cache_expiry = TimePoint::min();
  // Sent with each StartSession.
  std::vector<uint64_t> open_inode_ids;
  bool has_unlisted_creates = false;
  std::vector<proto::Notice> notices;
  std::function<void(const proto::Notice&)> on_notice;

 private:
  Task<void> run_renewals() {
    while (true) {
      if (is_renewing) {
        const TimePoint send_time = process.get_time();
        const TestResponse response = co_await send_renewal();
        if (response.has_error(ErrorCode::kFenced)) co_return;
        if (response.has_error()) continue;
        cache_expiry =
            send_time +
            Duration(response.get_value().renewed().cache_lease_ns());
      }
      co_await process.sleep_for(300ms);
    }
  }

  Task<void> start_session() {
    proto::MetadataRequest request;
    proto::StartSession& start = *request.mutable_start_session();
    start.set_generation(generation);
    start.set_session_id(session_id + 1);
    start.set_has_unlisted_creates(has_unlisted_creates);
    start.mutable_open_inode_ids()->Add(open_inode_ids.begin(),
                                        open_inode_ids.end());
    std::ignore = co_await send_once(request);
    acknowledged_sequence_ = 0;
    ++session_id;
  }

  Task<void> run_session() {
    const std::vector<uint64_t> no_inode_ids;
    while (true) {
      const TestResponse response = co_await send_poll(no_inode_ids);
      if (response.has_error(ErrorCode::kFenced)) co_return;
      if (response.has_error(ErrorCode::kFailedPrecondition)) {
        co_await start_session();
      }
      if (response.has_error()) continue;
      for (const auto& notice : response.get_value().notices().notices()) {
        acknowledged_sequence_ = notice.sequence();
        notices.push_back(notice);
        if (on_notice) on_notice(notice);
      }
    }
  }

  uint64_t acknowledged_sequence_ = 0;
  uint64_t answered_sequence_ = 0;
};

}  // namespace arenafs::metadata_server
