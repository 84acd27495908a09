// Creates, deletes and schedules the snapshots of a directory.
#include "protocol/directory_snapshot.h"

#include <absl/strings/escaping.h>
#include <fmt/chrono.h>

#include "metadata/directories.h"
#include "metadata/directory_snapshots/catalog.h"
#include "metadata/directory_snapshots/saved_rows.h"
#include "metadata/inodes.h"
#include "metadata/operations/operations.h"
#include "metadata/size_limit.h"
#include "protocol/limits.h"

namespace arenafs::metadata {
namespace {

using Command = proto::DirectorySnapshotCommand;

Result<void> check_root(Context& context, InodeId root_id) {
  context.effects.read_keys.push_back({root_id});
  ASSIGN_OR_RETURN(const InodeRow* root,
                   find_directory(context.state, root_id));
  if (root->link_count == 0)
    return make_error(ErrorCode::kNotFound, "inode_id={} was removed", root_id);
  ASSIGN_OR_RETURN(const EntrySlot slot,
                   find_entry(context.state, root_id, kSnapshotListName));
  if (!slot.is_present()) return {};
  return make_error(ErrorCode::kAlreadyExists,
                    "the directory has an entry named {}, which its snapshots "
                    "would hide: rename it",
                    kSnapshotListName);
}

Result<void> check_snapshot_name(const State& state, InodeId root_id,
                                 const std::string& name) {
  if (name.empty() || name.size() > kMaxNameLength || name == "." ||
      name == ".." ||
      name.find_first_of(std::string_view("/\0", 2)) != std::string::npos) {
    return make_error(ErrorCode::kInvalidArgument,
                      "the snapshot name \"{}\" is invalid: it must have 1 to "
                      "{} bytes and no slash, and must not be . or ..",
                      absl::CHexEscape(name.substr(0, kMaxNameLength)),
                      kMaxNameLength);
  }
  if (find_named_snapshot(state, root_id, name) == SnapshotId{}) return {};
  return make_error(ErrorCode::kAlreadyExists,
                    "the directory already has a snapshot named \"{}\"",
                    absl::CHexEscape(name));
}

// Snapshots are refused before files are, because each one turns later changes
// into growth.
Result<void> check_capacity(const Context& context, InodeId root_id) {
  const auto snapshots = get_snapshots(context.state, root_id);
  if (static_cast<uint64_t>(std::distance(
          snapshots.begin(), snapshots.end())) >= kMaxSnapshotsPerDirectory) {
    return make_error(
        ErrorCode::kNoSpace,
        "the directory has the maximum of {} snapshots: delete one",
        kMaxSnapshotsPerDirectory);
  }
  const uint64_t limit = context.state_size_limit;
  const uint64_t size = compute_state_size(context);
  if (limit == 0 || size < limit - limit / 8) return {};
  return make_error(
      ErrorCode::kNoSpace,
      "the metadata takes size={} of the replicas' memory, and a new snapshot "
      "needs it below 7/8 of its limit {}: delete snapshots or files",
      size, limit);
}

void change_snapshot_list(Context& context, InodeId root_id,
                          SnapshotId snapshot_id) {
  // The data version makes the mounts check the entries in their kernels.
  edit_inode(context, root_id).data_version = context.log_index;
  context.effects.changed_keys.push_back({root_id, kSnapshotListName});
  context.effects.changed_keys.push_back(make_snapshot_key(snapshot_id));
}

// `row` has the root and the name.
Result<SnapshotId> create_snapshot(Context& context, DirectorySnapshotRow row) {
  State& state = context.state;
  RETURN_IF_ERROR(check_root(context, row.root_id));
  RETURN_IF_ERROR(check_snapshot_name(state, row.root_id, row.name));
  RETURN_IF_ERROR(check_capacity(context, row.root_id));
  const SnapshotId snapshot_id{context.log_index};
  change_snapshot_list(context, row.root_id, snapshot_id);
  row.time = context.time;
  row.last_inode_id = state.globals.last_inode_id;
  row.totals = state.directories.get_row(row.root_id).totals;
  state.indexes.root_snapshots.emplace(row.root_id, snapshot_id);
  state.directory_snapshots.put_row(snapshot_id, std::move(row));
  return snapshot_id;
}

void delete_snapshot(Context& context, SnapshotId snapshot_id) {
  State& state = context.state;
  context.effects.read_keys.push_back(make_snapshot_key(snapshot_id));
  if (find_snapshot(state, snapshot_id).has_error()) return;
  DirectorySnapshotRow& row = state.directory_snapshots.edit_row(snapshot_id);
  row.is_deleted = true;
  state.indexes.root_snapshots.erase({row.root_id, snapshot_id});
  state.indexes.deleted_snapshot_ids.insert(snapshot_id);
  change_snapshot_list(context, row.root_id, snapshot_id);
}

Result<SnapshotId> apply_create(Context& context,
                                const Command::Create& request) {
  const InodeId root_id{request.root_id()};
  const SnapshotId existing_id =
      find_named_snapshot(context.state, root_id, request.name());
  if (existing_id != SnapshotId{} && request.request_id() != 0 &&
      context.state.directory_snapshots.get_row(existing_id).request_id ==
          request.request_id()) {
    return existing_id;
  }
  return create_snapshot(context, {.root_id = root_id,
                                   .name = request.name(),
                                   .request_id = request.request_id()});
}

Result<void> set_schedule(Context& context,
                          const proto::SnapshotSchedule& request) {
  auto& schedules = context.state.snapshot_schedules;
  const ScheduleKey key{InodeId{request.root_id()}, request.period_seconds()};
  if (request.keep_count() == 0) {
    schedules.erase_row(key);
    return {};
  }
  RETURN_IF_ERROR(check_root(context, key.root_id));
  if (key.period_seconds == 0 ||
      key.period_seconds > kMaxSchedulePeriodSeconds ||
      request.keep_count() >= kMaxSnapshotsPerDirectory) {
    return make_error(
        ErrorCode::kInvalidArgument,
        "period_seconds={} must be 1 to {}, and keep_count={} below {}",
        key.period_seconds, kMaxSchedulePeriodSeconds, request.keep_count(),
        kMaxSnapshotsPerDirectory);
  }
  if (schedules.find_row(key) == nullptr) {
    const auto rows =
        schedules.get_range({key.root_id, 0}, {key.root_id, kMaxUint64});
    if (static_cast<uint64_t>(std::distance(rows.begin(), rows.end())) ==
        kMaxSchedulesPerDirectory) {
      return make_error(ErrorCode::kNoSpace,
                        "the directory has the maximum of {} schedules",
                        kMaxSchedulesPerDirectory);
    }
    schedules.put_row(key, {});
  }
  schedules.edit_row(key).keep_count = request.keep_count();
  return {};
}

// A failure deletes nothing: the old snapshots are then the only ones.
Result<void> run_schedule(Context& context, ScheduleKey key) {
  State& state = context.state;
  const ScheduleRow* schedule = state.snapshot_schedules.find_row(key);
  const auto seconds = static_cast<uint64_t>(context.time.seconds);
  if (schedule == nullptr || !schedule->is_due(key, seconds)) return {};
  const uint64_t start_seconds = seconds - seconds % key.period_seconds;
  const std::string name = fmt::format(
      "{}-{:%Y%m%dT%H%M%SZ}", format_schedule_period(key.period_seconds),
      fmt::gmtime(static_cast<std::time_t>(start_seconds)));
  if (find_named_snapshot(state, key.root_id, name) == SnapshotId{}) {
    RETURN_IF_ERROR(
        create_snapshot(context, {.root_id = key.root_id,
                                  .name = name,
                                  .period_seconds = key.period_seconds}));
  }
  state.snapshot_schedules.edit_row(key).due_seconds =
      start_seconds + key.period_seconds;
  std::vector<SnapshotId> snapshot_ids;
  for (const auto& [root_id, snapshot_id] : get_snapshots(state, key.root_id)) {
    if (state.directory_snapshots.get_row(snapshot_id).period_seconds ==
        key.period_seconds)
      snapshot_ids.push_back(snapshot_id);
  }
  for (size_t index = 0; index + schedule->keep_count < snapshot_ids.size();
       ++index) {
    delete_snapshot(context, snapshot_ids[index]);
  }
  return {};
}

}  // namespace

Result<proto::DirectorySnapshotResponse> apply_directory_snapshot(
    Context& context, const Command& request) {
  proto::DirectorySnapshotResponse response;
  // A snapshot reveals every earlier mutation.
  if (request.has_create() || request.has_run_schedule())
    context.effects.read_keys.push_back(make_wildcard_key());
  switch (request.kind_case()) {
    case Command::kCreate: {
      ASSIGN_OR_RETURN(const SnapshotId snapshot_id,
                       apply_create(context, request.create()));
      *response.add_snapshots() = describe_snapshot(context.state, snapshot_id);
      break;
    }
    case Command::kDeleteId:
      delete_snapshot(context, SnapshotId{request.delete_id()});
      break;
    case Command::kSetSchedule:
      RETURN_IF_ERROR(set_schedule(context, request.set_schedule()));
      break;
    case Command::kRunSchedule:
      RETURN_IF_ERROR(
          run_schedule(context, {InodeId{request.run_schedule().root_id()},
                                 request.run_schedule().period_seconds()}));
      break;
    case Command::kPrune:
      prune_saved_rows(context, kPruneRowLimit);
      break;
    case Command::KIND_NOT_SET:
      return make_error(ErrorCode::kNotSupported, "unknown snapshot command");
  }
  deduplicate_keys(context.effects);
  return response;
}

}  // namespace arenafs::metadata
