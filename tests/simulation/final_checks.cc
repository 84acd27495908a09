#include "tests/simulation/final_checks.h"

#include <sys/stat.h>

#include "client/write/memory_budget.h"
#include "tests/simulation/recorded_client.h"
#include "tests/simulation/scrub_checks.h"

namespace arenafs {
namespace {

constexpr uint64_t kReadLength = 512 * kKiB;
// Clients beyond these only write.
constexpr size_t kMaxReaderCount = 3;

struct TreeEntry {
  EntryName name;
  InodeId inode_id{};
  uint32_t mode = 0;
};

// Appends the entries under `directory_id`, each after its children.
Task<Result<void>> list_tree(RecordedClient& client, InodeId directory_id,
                             std::vector<TreeEntry>& tree) {
  const std::vector<std::string> no_names;
  CO_ASSIGN_OR_RETURN(const auto entries,
                      co_await client.list_directory(directory_id, no_names));
  for (const proto::DirectoryEntry& entry : entries) {
    const InodeId inode_id{entry.inode_id()};
    if (S_ISDIR(entry.mode())) {
      CO_RETURN_IF_ERROR(co_await list_tree(client, inode_id, tree));
    }
    tree.push_back({{directory_id, entry.name()}, inode_id, entry.mode()});
  }
  co_return {};
}

Task<Result<void>> read_and_lock(RecordedClient& client, OpenFile& file) {
  for (uint64_t offset = 0;; offset += kReadLength) {
    const Result<Content> data =
        co_await client.read(file, offset, kReadLength);
    // The recorded client accepts this only if the array is damaged.
    if (data.has_error(ErrorCode::kChecksumMismatch)) break;
    if (data.has_error()) co_return data.get_error();
    if (data.get_value().get_size() < kReadLength) break;
  }
  proto::FileLock lock;
  lock.set_type(proto::FileLock::EXCLUSIVE);
  lock.set_last_offset(INT64_MAX);
  CO_RETURN_IF_ERROR(co_await client.set_lock(file, lock, 100s));
  lock.set_is_flock(true);
  co_return co_await client.set_lock(file, lock, 100s);
}

Task<Result<void>> read_files(RecordedClient& client) {
  std::vector<TreeEntry> tree;
  CO_RETURN_IF_ERROR(co_await list_tree(client, kRootInodeId, tree));
  const OpenMode read_only;
  for (const TreeEntry& entry : tree) {
    if (!S_ISREG(entry.mode)) continue;
    CO_ASSIGN_OR_RETURN(OpenFile file,
                        co_await client.open_file(entry.inode_id, read_only));
    const Result<void> result = co_await read_and_lock(client, file);
    CO_RETURN_IF_ERROR(co_await client.close_file(file));
    if (result.has_error()) co_return result.get_error();
  }
  co_return {};
}

Task<Result<void>> delete_files(RecordedClient& client) {
  std::vector<TreeEntry> tree;
  CO_RETURN_IF_ERROR(co_await list_tree(client, kRootInodeId, tree));
  for (const TreeEntry& entry : tree) {
    CO_RETURN_IF_ERROR(
        co_await client.remove_entry(entry.name, S_ISDIR(entry.mode)));
  }
  co_return {};
}

Task<Result<void>> write_file(RecordedClient& client, std::string name) {
  const EntryName entry{.name = name};
  CO_ASSIGN_OR_RETURN(OpenFile file, co_await client.create_file(entry));
  const Result<void> result = co_await client.write(file, 0, kBlockSize);
  CO_RETURN_IF_ERROR(co_await client.close_file(file));
  if (result.has_error()) co_return result.get_error();
  co_return co_await client.remove_entry(entry, /*is_directory=*/false);
}

// Lets each client learn of a fence, and finish or drop its background work.
Result<void> wait_for_recovery(Cluster& cluster) {
  const metadata::StateMachine& state =
      cluster.get_checkers().log.get_reference_state();
  const std::vector<Node*> clients = cluster.get_nodes(Role::kMount);
  const size_t member_count =
      clients.size() + cluster.get_nodes(Role::kScrubber).size();
  const Duration stable_period = cluster.get_config().timers.membership_lease;
  Duration last_change_time = cluster.get_simulation().get_time();
  const auto is_stable = [&] {
    const Duration now = cluster.get_simulation().get_time();
    const bool is_healthy =
        cluster.find_leader() != nullptr &&
        state.list_live_members().size() == member_count &&
        std::ranges::all_of(clients, [&](Node* node) {
          auto& client = node->client->get_client();
          // The upload for a failed close can outlast the faults by a timeout.
          return state.find_live_member_name(client.get_generation()) !=
                     nullptr &&
                 client.get_write_budget().get_used_size() == 0;
        });
    if (!is_healthy) last_change_time = now;
    return now - last_change_time > stable_period;
  };
  if (cluster.poll_until(is_stable) && cluster.wait_until_clients_live(0s)) {
    return {};
  }
  return make_error(ErrorCode::kTimeout, "not every client is live");
}

Result<void> wait_for_convergence(Cluster& cluster) {
  const metadata::StateMachine& state =
      cluster.get_checkers().log.get_reference_state();
  proto::Usage usage;
  const bool is_empty = cluster.poll_until([&] {
    usage = state.get_status().usage();
    return usage.free_bytes() == usage.capacity_bytes() &&
           usage.inode_count() == 1;
  });
  if (!is_empty) {
    return make_error(ErrorCode::kTimeout, "the empty volume has usage {}",
                      usage.ShortDebugString());
  }
  const uint64_t log_index = state.get_applied_index();
  for (Node* node : cluster.get_nodes(Role::kMetadataServer)) {
    if (!cluster.poll_until([&] {
          return node->get_replica_status().applied_index >= log_index;
        })) {
      return make_error(ErrorCode::kTimeout, "{} does not catch up: {}",
                        node->name, node->get_replica_status().recovery_reason);
    }
  }
  const proto::ClusterStatus status = state.get_status();
  for (const proto::Lun& lun : status.luns()) {
    if (!cluster.poll_until(
            [&] { return !state.needs_confirmation(LunId{lun.lun_id()}); })) {
      return make_error(ErrorCode::kTimeout, "lun_id={} does not confirm",
                        lun.lun_id());
    }
  }
  return {};
}

Result<void> check_progress(
    Cluster& cluster, const std::function<Result<void>()>& after_recovery) {
  RETURN_IF_ERROR(wait_for_recovery(cluster));
  RETURN_IF_ERROR(check_final_findings(cluster));
  if (after_recovery) RETURN_IF_ERROR(after_recovery());
  cluster.get_checkers().are_faults_expected = false;
  cluster.get_checkers().are_read_errors_expected = false;
  const std::vector<Node*> clients = cluster.get_nodes(Role::kMount);
  for (Node* node :
       std::span(clients).first(std::min(clients.size(), kMaxReaderCount))) {
    RETURN_IF_ERROR(cluster.run_task(*node, read_files(*node->client)));
  }
  RETURN_IF_ERROR(
      cluster.run_task(*clients.back(), delete_files(*clients.back()->client)));
  for (Node* node : clients) {
    RETURN_IF_ERROR(
        cluster.run_task(*node, write_file(*node->client, node->name)));
  }
  return wait_for_convergence(cluster);
}

}  // namespace

void run_final_checks(Cluster& cluster,
                      const std::function<Result<void>()>& after_recovery) {
  Checkers& checkers = cluster.get_checkers();
  if (!checkers.violations.empty()) return;
  spdlog::info("final checks start");
  const Result<void> result = check_progress(cluster, after_recovery);
  if (result.has_error()) {
    checkers.violations.report("progress: {}", result.get_error().message);
  }
  for (const std::string& message :
       checkers.log.get_reference_state().check_invariants()) {
    checkers.violations.report("I6: {}", message);
  }
  checkers.history.check_observations(checkers.violations);
}

}  // namespace arenafs
