#include "scrubber/checkpoint.h"

#include <algorithm>
#include <deque>

#include "base/checksum.h"
#include "net/channel.h"
#include "protocol/limits.h"
#include "protocol/metadata.pb.h"
#include "runtime/synchronization.h"

namespace arenafs::scrubber {
namespace {

using Mode = proto::ReadCheckpoint::Mode;

constexpr Duration kVerificationPollInterval = 50ms;
constexpr Duration kVerificationTimeout = 60s;

// Reads one checkpoint of one replica.
class ReplicaReader {
 public:
  ReplicaReader(ClusterAccess& access, const std::string& address,
                uint64_t log_index)
      : runtime_(access.runtime),
        channel_(access.runtime, access.credentials, address),
        log_index_(log_index) {}

  Task<Result<proto::ReplicaStatus>> fetch_status() {
    proto::MetadataRequest request;
    request.mutable_get_replica_status();
    CO_ASSIGN_OR_RETURN(proto::MetadataResponse response,
                        co_await call_replica(request));
    co_return std::move(*response.mutable_replica_status());
  }

  // Two names for one replica would count twice, and share its cursor.
  Task<Result<proto::CheckpointChunk>> probe_replica(
      std::string expected_name) {
    CO_ASSIGN_OR_RETURN(const proto::ReplicaStatus status,
                        co_await fetch_status());
    if (status.name() != expected_name) {
      co_return make_error(ErrorCode::kFailedPrecondition,
                           "{} answers at its address", status.name());
    }
    group_ = status.group();
    co_return co_await send_request(proto::ReadCheckpoint::PROBE);
  }

  // Empty unless the replica has answered the probe.
  const proto::GroupConfiguration& get_group() const { return group_; }

  // Reads to the end, unless `probe` has failed. `consume_chunk` may be null.
  Task<Result<uint64_t>> read_digest(Result<proto::CheckpointChunk> probe,
                                     const ChunkConsumer* consume_chunk) {
    if (probe.has_error()) co_return probe.get_error();
    const Mode mode = consume_chunk == nullptr ? proto::ReadCheckpoint::SKIP
                                               : proto::ReadCheckpoint::READ;
    uint64_t received_digest = 0;
    while (true) {
      CO_ASSIGN_OR_RETURN(proto::CheckpointChunk response,
                          co_await send_request(mode));
      if (response.has_digest()) {
        if (consume_chunk == nullptr || response.digest() == received_digest) {
          co_return response.digest();
        }
        co_return make_error(
            ErrorCode::kChecksumMismatch,
            "the received chunks have digest={:016x}, expected {:016x}",
            received_digest, response.digest());
      }
      if (consume_chunk != nullptr) {
        received_digest =
            compute_checksum(to_bytes(response.chunk()), received_digest);
        Task<Result<void>> consumption =
            (*consume_chunk)(std::move(*response.mutable_chunk()));
        CO_RETURN_IF_ERROR(co_await consumption);
      }
    }
  }

 private:
  Task<Result<proto::MetadataResponse>> call_replica(
      proto::MetadataRequest request) {
    CO_ASSIGN_OR_RETURN(auto reply,
                        co_await channel_.call<proto::MetadataResponse>(
                            ServiceId::kMetadata, request,
                            runtime_.get_time() + 2 * kMaxServerWait));
    co_return std::move(reply.message);
  }

  Task<Result<proto::CheckpointChunk>> send_request(Mode mode) {
    proto::MetadataRequest request;
    request.mutable_read_checkpoint()->set_log_index(log_index_);
    request.mutable_read_checkpoint()->set_mode(mode);
    CO_ASSIGN_OR_RETURN(proto::MetadataResponse response,
                        co_await call_replica(request));
    co_return std::move(*response.mutable_checkpoint_chunk());
  }

  Runtime& runtime_;
  Channel channel_;
  uint64_t log_index_;
  proto::GroupConfiguration group_;
};

// Prefers a replica that has not failed, and then a follower.
size_t choose_source(
    const ClusterAccess& access,
    const std::vector<MetadataServerConfig>& servers,
    const std::vector<Result<proto::CheckpointChunk>>& probes) {
  const auto get_rank = [&](size_t index) {
    const bool has_error = probes[index].has_error();
    return std::tuple(has_error,
                      access.failed_source_names.contains(servers[index].name),
                      !has_error && probes[index].get_value().is_leader());
  };
  size_t source_index = 0;
  for (size_t index = 1; index < probes.size(); ++index) {
    if (get_rank(index) < get_rank(source_index)) source_index = index;
  }
  return source_index;
}

// Follows the latest configuration that a replica has reported.
std::set<std::string> list_learners(const std::deque<ReplicaReader>& readers) {
  const auto reader =
      std::ranges::max_element(readers, {}, [](const ReplicaReader& candidate) {
        return candidate.get_group().version();
      });
  std::set<std::string> names;
  for (const auto& replica : reader->get_group().replicas()) {
    if (replica.is_learner()) names.insert(replica.name());
  }
  return names;
}

Result<void> check_replicas(const Checkpoint& checkpoint) {
  const auto has_digest = [](const Checkpoint::Replica& replica) {
    return !replica.digest.has_error();
  };
  auto failed = checkpoint.replicas.begin() +
                static_cast<ptrdiff_t>(checkpoint.source_index);
  if (has_digest(*failed)) {
    if (checkpoint.has_majority(has_digest)) return {};
    failed = std::ranges::find_if_not(checkpoint.replicas, has_digest);
    if (failed == checkpoint.replicas.end()) {
      return make_error(ErrorCode::kUnavailable, "no voter is known");
    }
  }
  return make_error(ErrorCode::kUnavailable,
                    "cannot read the metadata of {}: {}", failed->name,
                    failed->digest.get_error().message);
}

}  // namespace

bool Checkpoint::has_majority(
    const std::function<bool(const Replica&)>& predicate) const {
  int balance = 0;
  for (const Replica& replica : replicas) {
    if (learner_names.contains(replica.name)) continue;
    balance += predicate(replica) ? 1 : -1;
  }
  return balance > 0;
}

Task<Result<uint64_t>> open_checkpoint(ClusterAccess& access, bool is_backup) {
  proto::ScrubRequest request;
  request.mutable_open_checkpoint()->set_is_backup(is_backup);
  CO_ASSIGN_OR_RETURN(const proto::ScrubResponse response,
                      co_await access.call_leader(request));
  co_return response.checkpoint_index();
}

Task<Result<Checkpoint>> read_checkpoint(ClusterAccess& access,
                                         uint64_t log_index,
                                         const ChunkConsumer& consume_chunk) {
  Checkpoint checkpoint{.log_index = log_index};
  const std::vector<MetadataServerConfig> servers = access.list_replicas();
  std::deque<ReplicaReader> readers;
  std::vector<Task<Result<proto::CheckpointChunk>>> probe_tasks;
  for (const MetadataServerConfig& server : servers) {
    readers.emplace_back(access, server.address, checkpoint.log_index);
    probe_tasks.push_back(readers.back().probe_replica(server.name));
  }
  const auto probes =
      co_await collect_all(access.runtime, std::move(probe_tasks));

  checkpoint.source_index = choose_source(access, servers, probes);
  std::vector<Task<Result<uint64_t>>> read_tasks;
  for (size_t index = 0; index < servers.size(); ++index) {
    read_tasks.push_back(readers[index].read_digest(
        probes[index],
        index == checkpoint.source_index ? &consume_chunk : nullptr));
  }
  const auto digests =
      co_await collect_all(access.runtime, std::move(read_tasks));
  for (size_t index = 0; index < servers.size(); ++index) {
    checkpoint.replicas.push_back(
        {servers[index].name, digests[index], servers[index].address});
  }
  checkpoint.learner_names = list_learners(readers);
  std::set<std::string>& failed_names = access.failed_source_names;
  // A second failure of one source means that every candidate has had its turn.
  if (!digests[checkpoint.source_index].has_error() ||
      !failed_names.insert(servers[checkpoint.source_index].name).second) {
    failed_names.clear();
  }
  CO_RETURN_IF_ERROR(check_replicas(checkpoint));
  co_return std::move(checkpoint);
}

Task<Result<std::string>> wait_for_file_verification(
    ClusterAccess& access, Checkpoint::Replica replica, uint64_t log_index) {
  ReplicaReader reader(access, replica.address, log_index);
  const TimePoint deadline = access.runtime.get_time() + kVerificationTimeout;
  while (access.runtime.get_time() < deadline) {
    CO_ASSIGN_OR_RETURN(const proto::ReplicaStatus status,
                        co_await reader.fetch_status());
    const uint64_t pending_index = status.pending_verification_index();
    if (pending_index == 0 || pending_index > log_index) {
      co_return status.file_damage();
    }
    co_await access.runtime.sleep_for(kVerificationPollInterval);
  }
  co_return make_error(ErrorCode::kTimeout,
                       "it has not read its files back within {} s",
                       kVerificationTimeout / 1s);
}

}  // namespace arenafs::scrubber
