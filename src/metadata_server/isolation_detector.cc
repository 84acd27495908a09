#include "metadata_server/isolation_detector.h"

#include <spdlog/spdlog.h>

#include "base/counter.h"
#include "net/channel.h"

namespace arenafs::metadata_server {
namespace {

// A mount probes at least every 500 ms. One that has just started probes once.
constexpr Duration kMaxProbeInterval = 750ms;
constexpr Duration kMinSearchDuration = 500ms;
constexpr Duration kCheckInterval = 200ms;

// Returns zero if the replica at `address` does not answer in time.
Task<size_t> query_searching_mounts(Runtime& runtime,
                                    const Credentials& credentials,
                                    std::string address) {
  Channel channel(runtime, credentials, std::move(address));
  proto::MetadataRequest request;
  request.mutable_get_replica_status();
  const Result<Reply<proto::MetadataResponse>> reply =
      co_await channel.call<proto::MetadataResponse>(
          ServiceId::kMetadata, request, runtime.get_time() + kCheckInterval);
  if (reply.has_error()) co_return 0;
  co_return reply.get_value().message.replica_status().searching_mount_count();
}

// Returns the number of members that renew, unless they are at least half.
std::optional<size_t> count_remaining_members(const LeaderTerm& term) {
  const size_t silent_count =
      term.fences.count_silent_members(term.runtime.get_time());
  const size_t live_count = term.member_principals.size();
  if (2 * silent_count <= live_count) return std::nullopt;
  return live_count - silent_count;
}

}  // namespace

void SearchTracker::record_probe(const std::string& mount_name, TimePoint now) {
  Search& search = searches_[mount_name];
  if (search.last_probe_time + kMaxProbeInterval < now) search.start_time = now;
  search.last_probe_time = now;
}

size_t SearchTracker::count_searching_mounts(TimePoint now) const {
  return std::ranges::count_if(searches_, [now](const auto& entry) {
    const Search& search = entry.second;
    return now - search.last_probe_time <= kMaxProbeInterval &&
           search.last_probe_time - search.start_time >= kMinSearchDuration;
  });
}

Task<void> run_isolation_detector(std::shared_ptr<LeaderTerm> term,
                                  Credentials credentials) {
  while (true) {
    co_await term->runtime.sleep_for(kCheckInterval);
    if (!term->is_active()) co_return;
    if (!count_remaining_members(*term)) continue;
    const raft::Configuration group = term->replica.get_configuration();
    for (int index = 0; index < group.replicas_size(); ++index) {
      const std::string& name = group.replicas(index).name();
      if (!raft::is_voter(group, index) || name == credentials.principal.name) {
        continue;
      }
      const size_t searching_count = co_await query_searching_mounts(
          term->runtime, credentials, group.replicas(index).address());
      if (!term->is_active()) co_return;
      const std::optional<size_t> remaining_count =
          count_remaining_members(*term);
      if (!remaining_count || searching_count <= *remaining_count ||
          term->replica.transfer_leadership(name).has_error()) {
        continue;
      }
      COUNT_EVENT("metadata_server.isolated_leader_handed_over");
      spdlog::warn(
          "handing over to {}: {} mounts reach it, and {} members "
          "reach this leader",
          name, searching_count, *remaining_count);
      co_await term->runtime.sleep_for(term->timers.membership_renewal);
      break;
    }
  }
}

}  // namespace arenafs::metadata_server
