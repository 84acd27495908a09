#include "net/leader_channel.h"

#include <absl/cleanup/cleanup.h>
#include <absl/strings/str_join.h>

#include <algorithm>
#include <array>
#include <deque>
#include <set>

#include "base/counter.h"
#include "config/address_overrides.h"
#include "net/channel.h"
#include "protocol/limits.h"
#include "runtime/synchronization.h"

namespace arenafs {
namespace {

// A call that is unanswered for this long starts probes of the other replicas.
constexpr Duration kOverdueDelay = 150ms;
// A lost connection needs a short timeout, and a slow link a long one. After
// the short one has expired, a second probe runs beside it on another
// connection.
constexpr Duration kProbeTimeout = 1s;
constexpr Duration kSlowProbeTimeout = 10s;
// Probe rounds are between a half and the whole of one of these apart.
constexpr Duration kSearchInterval = 100ms;
constexpr Duration kOverdueInterval = 250ms;
constexpr Duration kOutageInterval = 500ms;
// A search that lasts this long continues at kOutageInterval.
constexpr Duration kOutageDelay = 10s;
// For this long, a search ignores leaders below the term of the last one. Only
// a restored store has a legitimate one.
constexpr Duration kLowerTermDelay = 3s;
// A longer search accepts a follower that offers to relay. An election is over
// by then.
constexpr Duration kRelayDelay = 1s;

// The leader is silent once another replica has answered this many probes while
// a renewal was waiting, and the leader has answered nothing. A count, unlike a
// timeout, does not mistake a slow network for that.
constexpr uint64_t kSilenceProbeCount = 3;

constexpr size_t kLaneCount = 2;
// Bounds the current and former replicas that one channel knows.
constexpr size_t kMaxReplicaCount = 256;

// WatchLun is a long poll too, but counts as an ordinary request: block servers
// are few, and new grants are unusable until they follow the new leader.
Duration get_overdue_delay(const proto::MetadataRequest& request) {
  const bool is_long_poll = request.has_poll() ||
                            request.query().test_lock().wait() ||
                            request.query().test_lock().checks_releases();
  return is_long_poll ? kMaxServerWait + kOverdueDelay : kOverdueDelay;
}

struct Probe {
  Channel channel;
  Duration timeout;
  bool is_pending = false;
};

struct Replica {
  Replica(Runtime& runtime, const Credentials& credentials,
          const MetadataServerConfig& server)
      : name(server.name),
        address(server.address),
        lanes{Channel(runtime, credentials, server.address),
              Channel(runtime, credentials, server.address)},
        probe{Channel(runtime, credentials, server.address), kProbeTimeout},
        slow_probe{Channel(runtime, credentials, server.address),
                   kSlowProbeTimeout} {}

  void disconnect_lanes() {
    for (Channel& channel : lanes) channel.disconnect();
  }

  std::string name;
  std::string address;
  // A leader has reported a group without it.
  bool is_removed = false;
  std::array<Channel, kLaneCount> lanes;
  Probe probe;
  Probe slow_probe;
  // Whether the last `probe` has timed out.
  bool is_slow = false;
  // Its last reply to a probe or a renewal was too late for `probe`. Unlike
  // `is_slow`, it outlasts a restart of the replica.
  bool has_slow_link = false;
  // The start of the running probe_standby_connection().
  std::optional<TimePoint> standby_probe_time;
  // Its replies to probes during the current wait of a renewal, since the
  // leader's last reply.
  uint64_t overtaking_reply_count = 0;
  // Why the last probe did not find a leader.
  Error probe_error{ErrorCode::kTimeout, "no reply"};
};

}  // namespace

// Its tasks share ownership, so the LeaderChannel may be destroyed before them.
class LeaderChannel::Implementation
    : public std::enable_shared_from_this<Implementation> {
 public:
  Implementation(Runtime& runtime, const Credentials& credentials,
                 const std::vector<MetadataServerConfig>& servers)
      : runtime_(runtime),
        credentials_(credentials),
        addresses_(servers),
        search_progressed_(runtime),
        probe_due_(runtime) {
    for (const MetadataServerConfig& server : servers) {
      replicas_.emplace_back(runtime, credentials, server);
    }
  }

  static Task<Result<proto::MetadataResponse>> call_once(
      std::shared_ptr<Implementation> self,
      const proto::MetadataRequest& request, TimePoint deadline, size_t lane) {
    const uint64_t cancellation_count = self->cancellation_counts_[lane];
    if (self->leader_ == nullptr) {
      const TimePoint wait_time = self->get_time();
      CO_RETURN_IF_ERROR(co_await self->wait_for_leader(deadline, lane));
      if (static_cast<Lane>(lane) == Lane::kLeases && deadline != kNoDeadline)
        deadline += self->get_time() - wait_time;
    }
    const uint64_t leader_epoch = self->leader_epoch_;
    Replica& leader = *self->leader_;
    const TimePoint start_time = self->runtime_.get_time();
    const auto position =
        self->add_overdue_time(start_time + get_overdue_delay(request));
    const absl::Cleanup unregister = [&] {
      self->overdue_times_.erase(position);
    };
    self->is_renewal_unanswered_ |= request.has_renew();
    std::unique_ptr<proto::MetadataRequest> relayed_request;
    if (self->is_relayed_) {
      relayed_request = std::make_unique<proto::MetadataRequest>(request);
      relayed_request->set_should_relay(true);
    }
    const proto::MetadataRequest& sent_request =
        relayed_request ? *relayed_request : request;
    Result<Reply<proto::MetadataResponse>> reply =
        co_await leader.lanes[lane].call<proto::MetadataResponse>(
            ServiceId::kMetadata, sent_request, deadline);
    if (!reply.has_error() || !is_transport_error(reply.get_error())) {
      self->reset_overtaking_replies();
      if (request.has_renew()) self->is_renewal_unanswered_ = false;
    }
    if (!reply.has_error()) {
      if (request.has_renew())
        leader.has_slow_link = self->get_time() - start_time > kProbeTimeout;
      if (reply.get_value().message.group_version() != self->group_version_ &&
          leader_epoch == self->leader_epoch_) {
        self->start_probe(*self->leader_);
      }
      co_return std::move(reply.get_value().message);
    }

    const bool is_leader_failure =
        (is_transport_error(reply.get_error()) ||
         reply.has_error(ErrorCode::kUnauthenticated)) &&
        start_time < deadline &&
        cancellation_count == self->cancellation_counts_[lane];
    if (is_leader_failure && leader_epoch == self->leader_epoch_) {
      COUNT_EVENT("net.leader_lost");
      self->set_leader(nullptr);
    }
    co_return reply.get_error();
  }

  void cancel_calls(size_t lane) {
    ++cancellation_counts_[lane];
    if (last_leader_ != nullptr) last_leader_->lanes[lane].disconnect();
    search_progressed_.notify_all();
  }

  void stop() {
    is_stopped_ = true;
    probe_due_.notify_one();
    for (Replica& replica : replicas_) {
      replica.probe.channel.disconnect();
      replica.slow_probe.channel.disconnect();
    }
  }

  TimePoint get_time() const { return runtime_.get_time(); }

  std::vector<MetadataServerConfig> list_replicas() const {
    std::vector<MetadataServerConfig> servers;
    for (const Replica& replica : replicas_) {
      if (!replica.is_removed)
        servers.push_back({replica.name, replica.address});
    }
    return servers;
  }

  void add_replicas(const std::vector<MetadataServerConfig>& servers) {
    addresses_ = AddressOverrides(servers);
    for (const MetadataServerConfig& server : servers)
      add_replica(server, /*is_current=*/true);
  }

  void learn_replica(const MetadataServerConfig& server) {
    for (const Replica& replica : replicas_) {
      if (!replica.is_removed && replica.name == server.name) return;
    }
    add_replica(
        {server.name, addresses_.resolve_address(server.name, server.address)},
        /*is_current=*/false);
  }

 private:
  void reset_overtaking_replies() {
    for (Replica& replica : replicas_) replica.overtaking_reply_count = 0;
  }

  void add_replica(const MetadataServerConfig& server, bool is_current) {
    const auto known = std::find_if(replicas_.begin(), replicas_.end(),
                                    [&](const Replica& replica) {
                                      return replica.name == server.name &&
                                             replica.address == server.address;
                                    });
    if (known == replicas_.end()) {
      if (replicas_.size() == kMaxReplicaCount) return;
      COUNT_EVENT("net.replica_learned");
      replicas_.emplace_back(runtime_, credentials_, server);
    } else if (is_current) {
      known->is_removed = false;
    }
  }

  Task<Result<void>> wait_for_leader(TimePoint deadline, size_t lane) {
    const uint64_t cancellation_count = cancellation_counts_[lane];
    const uint64_t refusal_count = refusal_count_;
    if (!search_start_time_) search_start_time_ = get_time();
    const auto position = add_overdue_time(get_time());
    const absl::Cleanup unregister = [&] { overdue_times_.erase(position); };
    while (cancellation_count == cancellation_counts_[lane]) {
      if (leader_ != nullptr) co_return {};
      if (refusal_count != refusal_count_ || get_time() >= deadline) {
        co_return make_search_error();
      }
      co_await search_progressed_.wait(deadline);
    }
    co_return make_error(ErrorCode::kUnavailable, "the call was cancelled");
  }

  size_t count_probe_errors(ErrorCode code) const {
    return std::count_if(replicas_.begin(), replicas_.end(),
                         [&](const Replica& replica) {
                           return replica.probe_error.code == code;
                         });
  }

  bool is_refused_by_majority() const {
    return 2 * count_probe_errors(ErrorCode::kUnauthenticated) >
           list_replicas().size();
  }

  Error make_search_error() const {
    std::vector<std::string> reasons;
    for (const Replica& replica : replicas_) {
      if (replica.is_removed) continue;
      reasons.push_back(replica.name + ": " + replica.probe_error.message);
    }
    const bool is_refused =
        is_refused_by_majority() ||
        (count_probe_errors(ErrorCode::kUnauthenticated) > 0 &&
         count_probe_errors(ErrorCode::kNotLeader) == 0);
    if (is_refused) {
      return make_error(ErrorCode::kUnauthenticated,
                        "the handshake with the metadata servers failed ({})",
                        absl::StrJoin(reasons, "; "));
    }
    return make_error(ErrorCode::kTimeout, "found no metadata leader ({})",
                      absl::StrJoin(reasons, "; "));
  }

  std::multiset<TimePoint>::iterator add_overdue_time(TimePoint time) {
    if (!std::exchange(is_prober_started_, true)) {
      runtime_.spawn(run_prober(shared_from_this()));
    }
    if (std::max(time, next_round_time_) < prober_wake_time_) {
      probe_due_.notify_one();
    }
    return overdue_times_.insert(overdue_times_.end(), time);
  }

  static Task<void> run_prober(std::shared_ptr<Implementation> self) {
    while (!self->is_stopped_) {
      self->prober_wake_time_ =
          self->overdue_times_.empty()
              ? kNoDeadline
              : std::max(*self->overdue_times_.begin(), self->next_round_time_);
      if (self->prober_wake_time_ <= self->get_time()) {
        self->start_probe_round();
      } else {
        co_await self->probe_due_.wait(self->prober_wake_time_);
      }
    }
  }

  // A replica has a bounded number of probes pending, so a dead one delays no
  // round.
  void start_probe_round() {
    for (Replica& replica : replicas_) {
      // A restored store can consist of replicas that were removed.
      const bool is_candidate =
          !replica.is_removed || get_search_duration() >= kLowerTermDelay;
      if (&replica != leader_ && is_candidate) start_probe(replica);
    }
    Duration interval = leader_ != nullptr ? kOverdueInterval : kSearchInterval;
    if (get_search_duration() >= kOutageDelay) interval = kOutageInterval;
    const Duration jitter(runtime_.get_random() % (interval.count() / 2));
    next_round_time_ = get_time() + interval - jitter;
  }

  void start_probe(Replica& replica) {
    start_probe(replica, replica.probe);
    if (replica.is_slow || replica.has_slow_link)
      start_probe(replica, replica.slow_probe);
    if (replica.has_slow_link) start_standby_probe(replica);
  }

  void start_probe(Replica& replica, Probe& probe) {
    if (std::exchange(probe.is_pending, true)) return;
    runtime_.spawn(probe_replica(shared_from_this(), replica, probe));
  }

  static Task<void> probe_replica(std::shared_ptr<Implementation> self,
                                  Replica& replica, Probe& probe) {
    COUNT_EVENT("net.leader_probe");
    proto::MetadataRequest request;
    request.mutable_get_replica_status()->set_is_leader_silent(
        replica.overtaking_reply_count >= kSilenceProbeCount);
    const Result<Reply<proto::MetadataResponse>> reply =
        co_await probe.channel.call<proto::MetadataResponse>(
            ServiceId::kMetadata, request, self->get_time() + probe.timeout);
    probe.is_pending = false;
    if (&probe == &replica.probe) {
      replica.is_slow = reply.has_error(ErrorCode::kTimeout);
      if (!reply.has_error()) self->close_standby_connection(replica);
    } else if (!reply.has_error()) {
      replica.has_slow_link |= replica.is_slow;
      self->start_standby_probe(replica);
    } else {
      if (&replica != self->leader_ && !self->is_stopped_)
        replica.lanes[to_integer(Lane::kLeases)].disconnect();
      co_return;
    }
    if (!reply.has_error()) {
      if (self->is_renewal_unanswered_) ++replica.overtaking_reply_count;
      self->apply_status(replica, reply.get_value().message.replica_status());
      co_return;
    }
    replica.probe_error = reply.get_error();
    if (reply.has_error(ErrorCode::kUnauthenticated) &&
        self->is_refused_by_majority()) {
      ++self->refusal_count_;
      self->search_progressed_.notify_all();
    }
  }

  // On a slow link, a handshake after the election would delay the first
  // renewal beyond the lease.
  void start_standby_probe(Replica& replica) {
    if (&replica == leader_ || is_stopped_ || replica.standby_probe_time)
      return;
    replica.standby_probe_time = get_time();
    runtime_.spawn(probe_standby_connection(shared_from_this(), replica));
  }

  // Call it after a reply to a short probe. On a fast link nothing probes the
  // standby connection, so it can be dead. An overdue probe can have opened it
  // during a partition.
  void close_standby_connection(Replica& replica) {
    replica.has_slow_link = false;
    const bool is_overdue =
        replica.standby_probe_time &&
        get_time() - *replica.standby_probe_time > kProbeTimeout;
    if (&replica != last_leader_ || (&replica != leader_ && is_overdue))
      replica.lanes[to_integer(Lane::kLeases)].disconnect();
  }

  // Opens the connection, and keeps a firewall from expiring it. A timeout
  // closes it.
  static Task<void> probe_standby_connection(
      std::shared_ptr<Implementation> self, Replica& replica) {
    proto::MetadataRequest request;
    request.mutable_get_replica_status();
    Channel& channel = replica.lanes[to_integer(Lane::kLeases)];
    std::ignore = co_await channel.call<proto::MetadataResponse>(
        ServiceId::kMetadata, request, self->get_time() + kSlowProbeTimeout);
    replica.standby_probe_time.reset();
  }

  // Only the leader's group removes replicas: that of another can be obsolete.
  void learn_replicas(const proto::GroupConfiguration& group,
                      bool is_from_leader) {
    if (is_from_leader && !group.replicas().empty()) {
      group_version_ = group.version();
      for (Replica& replica : replicas_) replica.is_removed = true;
    }
    for (const proto::GroupConfiguration::Replica& member : group.replicas()) {
      if (member.name().empty()) continue;
      const MetadataServerConfig server{
          member.name(), addresses_.resolve_replica_address(member)};
      add_replica(server, is_from_leader || group.version() > group_version_);
    }
  }

  void apply_status(Replica& replica, const proto::ReplicaStatus& status) {
    replica.probe_error = make_error(
        ErrorCode::kNotLeader, "{} in term {}",
        status.is_leader() ? "led" : "not the leader", status.term());
    if (!status.recovery_reason().empty()) {
      replica.probe_error.message = status.recovery_reason();
    }
    const bool is_acceptable = status.term() > leader_term_ ||
                               ((leader_ == nullptr || is_relayed_) &&
                                (status.term() == leader_term_ ||
                                 get_search_duration() >= kLowerTermDelay));
    learn_replicas(status.group(), status.is_leader() &&
                                       (is_acceptable || &replica == leader_));
    const bool is_relay =
        status.can_relay() && get_search_duration() >= kRelayDelay;
    if ((!status.is_leader() && !is_relay) || !is_acceptable) return;

    COUNT_EVENT("net.leader_found");
    leader_term_ = status.term();
    set_leader(&replica);
    is_relayed_ = is_relay;
    reset_overtaking_replies();
    Replica* const predecessor = std::exchange(last_leader_, &replica);
    if (predecessor != nullptr && predecessor != &replica)
      predecessor->disconnect_lanes();
    search_progressed_.notify_all();
  }

  void set_leader(Replica* leader) {
    leader_ = leader;
    is_relayed_ = false;
    ++leader_epoch_;
    search_start_time_.reset();
  }

  Duration get_search_duration() const {
    return search_start_time_ ? get_time() - *search_start_time_ : Duration{};
  }

  Runtime& runtime_;
  const Credentials credentials_;
  AddressOverrides addresses_;
  std::deque<Replica> replicas_;
  // Of the group that a leader has last reported.
  uint64_t group_version_ = 0;
  // Null during a search.
  Replica* leader_ = nullptr;
  // The last `leader_` that was not null. Only its lanes can have calls.
  Replica* last_leader_ = nullptr;
  // Whether `leader_` is a follower that passes the requests on.
  bool is_relayed_ = false;
  uint64_t leader_term_ = 0;
  // Changes with `leader_`, so that an old call's failure starts no search.
  uint64_t leader_epoch_ = 0;
  std::optional<TimePoint> search_start_time_;
  std::array<uint64_t, kLaneCount> cancellation_counts_{};
  // Counts the probes after which a majority failed the handshake.
  uint64_t refusal_count_ = 0;
  Condition search_progressed_;

  // For each call in progress, the time from which it requires probes.
  std::multiset<TimePoint> overdue_times_;
  TimePoint next_round_time_ = TimePoint::min();
  TimePoint prober_wake_time_ = kNoDeadline;
  Condition probe_due_;
  bool is_renewal_unanswered_ = false;
  bool is_prober_started_ = false;
  bool is_stopped_ = false;
};

LeaderChannel::LeaderChannel(Runtime& runtime, const Credentials& credentials,
                             const std::vector<MetadataServerConfig>& servers)
    : implementation_(
          std::make_shared<Implementation>(runtime, credentials, servers)) {}

LeaderChannel::~LeaderChannel() { implementation_->stop(); }

Task<Result<proto::MetadataResponse>> LeaderChannel::call_once(
    const proto::MetadataRequest& request, TimePoint deadline, Lane lane) {
  return Implementation::call_once(implementation_, request, deadline,
                                   to_integer(lane));
}

Task<Result<proto::MetadataResponse>> LeaderChannel::call(
    const proto::MetadataRequest& request, TimePoint deadline) {
  while (true) {
    Result<proto::MetadataResponse> response =
        co_await call_once(request, deadline);
    if (!response.has_error() || !is_transport_error(response.get_error()) ||
        implementation_->get_time() >= deadline) {
      co_return std::move(response);
    }
  }
}

std::vector<MetadataServerConfig> LeaderChannel::list_replicas() const {
  return implementation_->list_replicas();
}

void LeaderChannel::add_replicas(
    const std::vector<MetadataServerConfig>& servers) {
  implementation_->add_replicas(servers);
}

void LeaderChannel::learn_replica(const MetadataServerConfig& server) {
  implementation_->learn_replica(server);
}

void LeaderChannel::cancel_calls(Lane lane) {
  implementation_->cancel_calls(to_integer(lane));
}

}  // namespace arenafs
