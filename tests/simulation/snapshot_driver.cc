#include "tests/simulation/snapshot_driver.h"

#include <sys/stat.h>

#include "base/counter.h"
#include "metadata/inodes.h"
#include "protocol/directory_snapshot.h"
#include "tests/simulation/recorded_client.h"
#include "tests/simulation/scrub_checks.h"

namespace arenafs {
namespace {

// More would keep the small arrays full.
constexpr size_t kMaxSnapshotCount = 4;

// Stands for a wrong answer.
template <typename... Arguments>
Error make_mismatch(fmt::format_string<Arguments...> format,
                    Arguments&&... arguments) {
  return make_error(ErrorCode::kFailedPrecondition, format,
                    std::forward<Arguments>(arguments)...);
}

std::string describe_attributes(proto::Attributes attributes,
                                bool have_extents_moved) {
  attributes.clear_inode_id();
  attributes.clear_snapshot_id();
  if (have_extents_moved) attributes.clear_data_version();
  return attributes.ShortDebugString();
}

Task<Result<Content>> read_content(Client& client, InodeId inode_id,
                                   uint64_t size) {
  CO_ASSIGN_OR_RETURN(const OpenedFile file,
                      co_await client.open_file(inode_id, {}));
  const Result<BufferList> buffers =
      co_await client.read(file.handle, 0, size + kCellSize);
  CO_RETURN_IF_ERROR(co_await client.close_file(file.handle));
  if (buffers.has_error()) co_return buffers.get_error();
  std::string bytes;
  for (const Buffer& buffer : buffers.get_value())
    bytes += to_string_view(buffer.get_span());
  co_return Content::decode(to_bytes(bytes));
}

}  // namespace

SnapshotDriver::SnapshotDriver(Cluster& cluster,
                               std::vector<InodeId> directory_ids)
    : cluster_(cluster),
      directory_ids_(std::move(directory_ids)),
      random_(cluster.get_simulation().get_random().get_next()) {
  directory_ids_.push_back(kRootInodeId);
  cluster_.get_checkers().log.set_command_observer(
      std::bind_front(&SnapshotDriver::observe_command, this));
  schedule_operation();
}

void SnapshotDriver::observe_command(const proto::Command& command,
                                     const proto::MetadataResponse& response) {
  for (const proto::DirectorySnapshot& description :
       response.directory_snapshot().snapshots()) {
    if (snapshots_.contains(description.id())) continue;
    const auto snapshot = std::make_shared<Snapshot>(Snapshot{description});
    copy_tree(InodeId{description.root_id()}, *snapshot);
    snapshots_[description.id()] = snapshot;
  }
  if (const auto deleted =
          snapshots_.extract(command.directory_snapshot().delete_id())) {
    deleted.mapped()->is_deleted = true;
    for (const auto& [inode_id, copy] : deleted.mapped()->inodes) {
      cluster_.get_checkers().array.set_references(copy.reference_id,
                                                   Content());
    }
  }
}

void SnapshotDriver::copy_tree(InodeId inode_id, Snapshot& snapshot) {
  if (snapshot.inodes.contains(inode_id)) return;
  const metadata::State& state = get_reference_tables(cluster_);
  InodeCopy& copy = snapshot.inodes[inode_id];
  metadata::store_attributes(inode_id, state.inodes.get_row(inode_id),
                             copy.attributes);
  if (S_ISREG(copy.attributes.mode()))
    copy.content = cluster_.get_checkers().model.get_content(inode_id);
  copy.reference_id = InodeId{UINT64_MAX - ++copy_count_};
  cluster_.get_checkers().array.set_references(copy.reference_id, copy.content);
  for (const auto& [key, entry] :
       state.entries.get_range({inode_id, 0}, {inode_id, UINT64_MAX})) {
    copy.entries[std::string(entry.name.get_text())] = entry.inode_id;
    copy_tree(entry.inode_id, snapshot);
  }
}

void SnapshotDriver::schedule_operation() {
  cluster_.get_simulation().schedule_after(random_.get_between(0s, 400ms),
                                           [this] {
                                             if (is_stopped_) return;
                                             start_operation();
                                             schedule_operation();
                                           });
}

void SnapshotDriver::start_operation() {
  if (snapshots_.empty() ||
      (snapshots_.size() < kMaxSnapshotCount && random_.get_bool(0.3))) {
    proto::DirectorySnapshotCommand command;
    command.mutable_create()->set_root_id(
        to_integer(random_.pick_element(directory_ids_)));
    command.mutable_create()->set_name(std::to_string(random_.get_next()));
    return send_command(command);
  }
  const SnapshotPointer snapshot =
      std::next(snapshots_.begin(), random_.get_below(snapshots_.size()))
          ->second;
  const std::vector<Node*> clients = cluster_.get_nodes(Role::kMount);
  Node& node = *random_.pick_element(clients);
  if (random_.get_bool(0.25)) {
    request_deletion(snapshot->description.id());
  } else if (node.is_running()) {
    cluster_.get_simulation().start_task(
        *node.process, read_snapshot(node.client->get_client(), snapshot));
  }
}

void SnapshotDriver::send_command(
    const proto::DirectorySnapshotCommand& command) {
  proto::MetadataRequest request;
  *request.mutable_directory_snapshot()->mutable_command() = command;
  cluster_.send_admin_request(std::move(request));
}

void SnapshotDriver::request_deletion(uint64_t snapshot_id) {
  proto::DirectorySnapshotCommand command;
  command.set_delete_id(snapshot_id);
  send_command(command);
}

// Reports a wrong answer, and returns the errors of faults.
Task<Result<void>> SnapshotDriver::read_snapshot(Client& client,
                                                 SnapshotPointer snapshot) {
  const InodeId root_id{snapshot->description.root_id()};
  Result<proto::Attributes> top =
      co_await client.look_up(root_id, kSnapshotListName);
  if (!top.has_error())
    top = co_await client.look_up(InodeId{top.get_value().inode_id()},
                                  snapshot->description.name());
  Result<void> result;
  if (top.has_error()) {
    result = top.get_error();
  } else {
    result = co_await compare_tree(client, *snapshot, root_id, top.get_value());
  }
  if (!result.has_error()) COUNT_EVENT("simulation.snapshot_compared");
  // The client can look it up before the leader has revealed its creation.
  if (top.has_error()) co_return result;
  if ((result.has_error(ErrorCode::kStaleInode) && !snapshot->is_deleted) ||
      result.has_error(ErrorCode::kNotFound) ||
      result.has_error(ErrorCode::kFailedPrecondition)) {
    cluster_.get_checkers().violations.report("snapshot_id={}: {}",
                                              snapshot->description.id(),
                                              result.get_error().message);
  }
  co_return result;
}

Task<Result<void>> SnapshotDriver::compare_tree(Client& client,
                                                const Snapshot& snapshot,
                                                InodeId inode_id,
                                                proto::Attributes actual) {
  const InodeCopy& expected = snapshot.inodes.at(inode_id);
  const InodeId actual_id{actual.inode_id()};
  const bool have_extents_moved =
      cluster_.get_checkers().array.has_moved_extent();
  const std::string actual_text =
      describe_attributes(actual, have_extents_moved);
  const std::string expected_text =
      describe_attributes(expected.attributes, have_extents_moved);
  if (actual_text != expected_text) {
    co_return make_mismatch("inode_id={} has {}, expected {}", inode_id,
                            actual_text, expected_text);
  }
  if (S_ISREG(actual.mode())) {
    CO_ASSIGN_OR_RETURN(
        const Content content,
        co_await read_content(client, actual_id, actual.size()));
    if (content.has_same_bytes(expected.content)) co_return {};
    co_return make_mismatch("inode_id={} has {}, expected {}", inode_id,
                            content.to_string(), expected.content.to_string());
  }
  if (!S_ISDIR(actual.mode())) co_return {};
  CO_ASSIGN_OR_RETURN(const DirectoryPage page,
                      co_await client.list_directory(actual_id, 0));
  if (page.entries.size() != expected.entries.size()) {
    co_return make_mismatch("inode_id={} has {} entries, expected {}", inode_id,
                            page.entries.size(), expected.entries.size());
  }
  for (const auto& entry : expected.entries) {
    CO_ASSIGN_OR_RETURN(const proto::Attributes child,
                        co_await client.look_up(actual_id, entry.first));
    CO_RETURN_IF_ERROR(
        co_await compare_tree(client, snapshot, entry.second, child));
  }
  co_return {};
}

Result<void> SnapshotDriver::finish_run() {
  is_stopped_ = true;
  // The requests in progress end within this time.
  cluster_.get_simulation().advance_clock(5s);
  Node& node = *cluster_.get_nodes(Role::kMount).front();
  const std::map<uint64_t, SnapshotPointer> snapshots = snapshots_;
  for (const auto& [snapshot_id, snapshot] : snapshots) {
    Result<void> result = cluster_.run_task(
        node, read_snapshot(node.client->get_client(), snapshot));
    const bool is_damaged = result.has_error(ErrorCode::kChecksumMismatch) &&
                            cluster_.get_checkers().array.is_damaged();
    if (result.has_error() && !is_damaged && !snapshot->is_deleted)
      return result;
  }
  const bool are_deleted = cluster_.poll_until([&] {
    if (!snapshots_.empty()) request_deletion(snapshots_.begin()->first);
    return get_reference_tables(cluster_)
        .directory_snapshots.get_rows()
        .empty();
  });
  if (are_deleted) return {};
  return make_error(ErrorCode::kTimeout, "the snapshots are not pruned");
}

}  // namespace arenafs
