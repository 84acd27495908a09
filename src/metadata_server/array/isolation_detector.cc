#include "metadata_server/array/isolation_detector.h"

#include <spdlog/spdlog.h>

#include "base/counter.h"
#include "metadata_server/array/array_watermark_store.h"
#include "net/channel.h"
#include "protocol/limits.h"

namespace arenafs::metadata_server {
namespace {

// A mount probes at least every 500 ms. One that has just started probes once.
constexpr Duration kMaxProbeInterval = 750ms;
constexpr Duration kMinSearchDuration = 500ms;
constexpr Duration kCheckInterval = 200ms;

// A block server that reaches the leader repeats a long poll.
constexpr Duration kBlockServerSilence = kMaxServerWait + 1s;
// Exceeds the time in which a mount that reaches a new leader sends its join.
constexpr Duration kJoinSilence = 3s;
// For this long, block servers attract no handover to a replica that the mounts
// did not reach.
constexpr Duration kHandoverBackoff = 60s;

// Returns an empty status if the replica at `address` does not answer in time.
Task<proto::ReplicaStatus> query_status(Runtime& runtime,
                                        const Credentials& credentials,
                                        std::string address) {
  Channel channel(runtime, credentials, std::move(address));
  proto::MetadataRequest request;
  request.mutable_get_replica_status();
  const Result<Reply<proto::MetadataResponse>> reply =
      co_await channel.call<proto::MetadataResponse>(
          ServiceId::kMetadata, request, runtime.get_time() + kCheckInterval);
  if (reply.has_error()) co_return proto::ReplicaStatus();
  co_return reply.get_value().message.replica_status();
}

// Returns the number of mounts that renew, unless they are at least half.
// If only replies are lost, one more renewal of each mount arrives, so the
// first lease would end before most mounts are silent. From the first silent
// mount on, the `unanswered_count` mounts that report the loss therefore count
// as silent.
std::optional<size_t> count_remaining_mounts(const LeaderTerm& term,
                                             const Reachability& reachability,
                                             size_t unanswered_count) {
  const TimePoint now = term.runtime.get_time();
  const size_t live_count = term.fences.count_live_mounts();
  size_t silent_count = term.fences.count_silent_mounts(now);
  if (silent_count > 0) {
    silent_count = std::clamp(unanswered_count, silent_count, live_count);
  }
  if (live_count == 0 &&
      term.health.get_healthy_duration(reachability.last_mount_time, now) >=
          kJoinSilence) {
    return 0;
  }
  if (2 * silent_count <= live_count) return std::nullopt;
  return live_count - silent_count;
}

// Returns the number of block servers that send requests, unless all do.
std::optional<size_t> count_remaining_block_servers(const LeaderTerm& term) {
  const auto is_silent = [&](TimePoint request_time) {
    return term.health.get_healthy_duration(
               request_time, term.runtime.get_time()) >= kBlockServerSilence;
  };
  const auto& request_times = term.block_server_request_times;
  bool has_silent_server = false;
  for (const auto& [name, address] :
       term.watermark_store.get_directory().list_addresses()) {
    const auto entry = request_times.find(name);
    has_silent_server |= is_silent(
        entry == request_times.end() ? TimePoint::min() : entry->second);
  }
  if (!has_silent_server) return std::nullopt;
  return std::count_if(
      request_times.begin(), request_times.end(),
      [&](const auto& entry) { return !is_silent(entry.second); });
}

// Returns why the replica that `searching_count` processes reach is the better
// leader, or nothing.
std::optional<std::string> find_handover_cause(
    std::string_view kind, size_t searching_count,
    std::optional<size_t> remaining_count) {
  if (!remaining_count || searching_count <= *remaining_count)
    return std::nullopt;
  return fmt::format("{} {} reach it, and {} reach this leader",
                     searching_count, kind, *remaining_count);
}

}  // namespace

void SearchTracker::record_probe(const std::string& name, TimePoint now,
                                 bool is_leader_silent) {
  Search& search = searches_[name];
  if (search.last_probe_time + kMaxProbeInterval < now) search.start_time = now;
  search.last_probe_time = now;
  search.is_leader_silent = is_leader_silent;
}

bool SearchTracker::Search::is_active(TimePoint now) const {
  return now - last_probe_time <= kMaxProbeInterval &&
         last_probe_time - start_time >= kMinSearchDuration;
}

size_t SearchTracker::count_searches(TimePoint now) const {
  return std::ranges::count_if(searches_, [now](const auto& entry) {
    return entry.second.is_active(now);
  });
}

size_t SearchTracker::count_unanswered_searches(TimePoint now) const {
  return std::ranges::count_if(searches_, [now](const auto& entry) {
    return entry.second.is_active(now) && entry.second.is_leader_silent;
  });
}

void Reachability::describe_searches(TimePoint now,
                                     proto::ReplicaStatus& status) const {
  status.set_searching_mount_count(mount_searches.count_searches(now));
  status.set_unanswered_mount_count(
      mount_searches.count_unanswered_searches(now));
  if (now >= mount_handover_time + kHandoverBackoff) {
    status.set_searching_block_server_count(
        block_server_searches.count_searches(now));
  }
}

Task<void> run_isolation_detector(std::shared_ptr<LeaderTerm> term,
                                  Credentials credentials,
                                  AddressOverrides addresses,
                                  Reachability& reachability) {
  while (true) {
    co_await term->runtime.sleep_for(kCheckInterval);
    if (!term->is_active()) co_return;
    // The followers still count the probes of mounts that have just left.
    if (term->fences.count_live_mounts() > 0)
      reachability.last_mount_time = term->runtime.get_time();
    if (!count_remaining_mounts(*term, reachability,
                                /*unanswered_count=*/SIZE_MAX) &&
        !count_remaining_block_servers(*term))
      continue;
    const raft::Configuration group = term->replica.get_configuration();
    for (int index = 0; index < group.replicas_size(); ++index) {
      const std::string& name = group.replicas(index).name();
      if (!raft::is_voter(group, index) || name == credentials.principal.name) {
        continue;
      }
      const proto::ReplicaStatus status = co_await query_status(
          term->runtime, credentials,
          addresses.resolve_replica_address(group.replicas(index)));
      if (!term->is_active()) co_return;
      if (!term->replica.is_leader()) co_return;
      const std::optional<std::string> mount_cause = find_handover_cause(
          "mounts", status.searching_mount_count(),
          count_remaining_mounts(*term, reachability,
                                 status.unanswered_mount_count()));
      const std::optional<std::string> cause =
          mount_cause
              ? mount_cause
              : find_handover_cause("block servers",
                                    status.searching_block_server_count(),
                                    count_remaining_block_servers(*term));
      if (!cause || term->replica.transfer_leadership(name).has_error()) {
        continue;
      }
      if (mount_cause)
        reachability.mount_handover_time = term->runtime.get_time();
      COUNT_EVENT("metadata_server.isolated_leader_handed_over");
      spdlog::warn("handing over to {}: {}", name, *cause);
      co_await term->runtime.sleep_for(term->timers.membership_renewal);
      break;
    }
  }
}

}  // namespace arenafs::metadata_server
