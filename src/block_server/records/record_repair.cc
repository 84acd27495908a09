#include <algorithm>
#include <map>

#include "block_server/block_server.h"
#include "block_server/records/locked_file.h"
#include "block_server/records/record_file.h"

namespace arenafs {
namespace {

// Returns the uuid of the record at `offset`, or zero if it is invalid.
template <typename Record>
Task<uint64_t> read_uuid(block::RecordFile& file, uint64_t offset) {
  Record record;
  const Result<void> result = co_await file.read_record(offset, record);
  co_return result.has_error() ? 0 : record.uuid();
}

// Returns the uuid of each record by its offset.
Task<std::map<uint64_t, uint64_t>> read_uuids(block::RecordFile& file) {
  std::map<uint64_t, uint64_t> uuids;
  for (const uint64_t offset : block::kLabelOffsets) {
    uuids[offset] = co_await read_uuid<proto::LunLabel>(file, offset);
  }
  for (const uint64_t sequence : {0, 1}) {
    const uint64_t offset = block::get_progress_offset(sequence);
    uuids[offset] = co_await read_uuid<proto::LogProgress>(file, offset);
  }
  uuids[block::kOwnerOffset] =
      co_await read_uuid<proto::LunOwner>(file, block::kOwnerOffset);
  co_return uuids;
}

Result<void> check_uuids(const std::map<uint64_t, uint64_t>& uuids,
                         uint64_t expected_uuid, bool force) {
  uint64_t other_uuid = 0;
  for (const auto& [offset, uuid] : uuids) {
    if (uuid == expected_uuid) return {};
    other_uuid = std::max(other_uuid, uuid);
  }
  if (other_uuid != 0) {
    return make_error(
        ErrorCode::kFailedPrecondition,
        "it holds another LUN: expected uuid={:016x}, actual uuid={:016x}",
        expected_uuid, other_uuid);
  }
  if (force) return {};
  return Error{ErrorCode::kFailedPrecondition,
               "no record shows that it is this LUN; if the path is right, "
               "pass --force"};
}

Task<Result<void>> execute_repair(Runtime& runtime, const Config& config,
                                  const LunConfig& lun,
                                  const proto::Lun& registration, bool force) {
  CO_ASSIGN_OR_RETURN(const auto lock,
                      co_await block::open_locked_file(runtime, lun.path, {}));
  block::RecordFile file;
  CO_RETURN_IF_ERROR(co_await file.open(runtime.get_storage(), lun.path));
  const std::map<uint64_t, uint64_t> uuids = co_await read_uuids(file);
  const uint64_t uuid = registration.uuid();
  CO_RETURN_IF_ERROR(check_uuids(uuids, uuid, force));

  proto::LogProgress progress;
  progress.set_uuid(uuid);
  // A server restores a single copy itself, without lowering the watermark.
  if (uuids.at(block::get_progress_offset(0)) != uuid &&
      uuids.at(block::get_progress_offset(1)) != uuid) {
    CO_RETURN_IF_ERROR(
        co_await file.write_record(block::get_progress_offset(0), progress));
  }
  proto::LunLabel label;
  label.set_volume_id(config.volume_id);
  label.set_lun_id(registration.lun_id());
  label.set_uuid(uuid);
  label.set_first_arena_offset(registration.first_arena_offset());
  label.set_arena_size(registration.arena_size());
  label.set_arena_count(registration.arena_count());
  label.set_size(label.first_arena_offset() +
                 label.arena_count() * label.arena_size());
  for (const uint64_t offset : block::kLabelOffsets) {
    if (uuids.at(offset) != uuid)
      CO_RETURN_IF_ERROR(co_await file.write_record(offset, label));
  }
  co_return {};
}

}  // namespace

Task<Result<void>> repair_lun_records(Runtime& runtime, const Config& config,
                                      const LunConfig& lun,
                                      const proto::Lun& registration,
                                      bool force) {
  const auto result =
      co_await execute_repair(runtime, config, lun, registration, force);
  if (!result.has_error()) co_return {};
  co_return make_error(result.get_error().code, "cannot repair LUN {} ({}): {}",
                       lun.id, lun.path, result.get_error().message);
}

}  // namespace arenafs
