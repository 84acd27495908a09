#include "block_server/records/retired_name_store.h"

#include <vector>

#include "block_server/records/record_file.h"

namespace arenafs::block {
namespace {

// Leaves room in a block for the header of the record and one more name.
constexpr size_t kMinFullRecordSize = kBlockSize - 1280;

// Returns an empty list with log_index=0 unless the copy is whole.
Task<proto::RetiredNames> read_copy(RecordFile& file, uint64_t first_offset) {
  proto::RetiredNames list;
  for (uint64_t offset = 0; offset < kRetiredNamesSize; offset += kBlockSize) {
    proto::RetiredNames record;
    const Result<void> result =
        co_await file.read_record(first_offset + offset, record);
    if (result.has_error() ||
        (offset > 0 && record.log_index() != list.log_index())) {
      break;
    }
    list.MergeFrom(record);
    if (static_cast<uint64_t>(list.names_size()) == list.total_count()) {
      co_return list;
    }
  }
  co_return proto::RetiredNames();
}

Task<Result<void>> write_copy(RecordFile& file, uint64_t first_offset,
                              const proto::RetiredNames& list) {
  std::vector<proto::RetiredNames> records(1);
  for (const std::string& name : list.names()) {
    if (records.back().ByteSizeLong() >= kMinFullRecordSize) {
      records.emplace_back();
    }
    records.back().add_names(name);
  }
  if (records.size() * kBlockSize > kRetiredNamesSize) {
    co_return make_error(ErrorCode::kNoSpace,
                         "name_count={} retired names exceed {} bytes",
                         list.names_size(), kRetiredNamesSize);
  }
  for (size_t index = 0; index < records.size(); ++index) {
    records[index].set_log_index(list.log_index());
    records[index].set_total_count(list.names_size());
    CO_RETURN_IF_ERROR(co_await file.write_record(
        first_offset + index * kBlockSize, records[index]));
  }
  co_return {};
}

}  // namespace

Task<Result<void>> RetiredNameStore::store_names(proto::RetiredNames list) {
  const std::optional<Semaphore::Permit> permit = write_mutex_.try_acquire();
  if (!permit) {
    co_return Error{ErrorCode::kBusy, "the retired names are being written"};
  }
  std::vector<Task<Result<void>>> writes;
  writes.reserve(luns_.size());
  for (const auto& [lun_id, lun] : luns_) {
    writes.push_back(store_on_lun(lun_id, list));
  }
  const std::vector<Result<void>> results =
      co_await collect_all(runtime_, std::move(writes));
  Result<void> outcome = Error{ErrorCode::kUnavailable, "no LUN is attached"};
  for (const Result<void>& result : results) {
    if (outcome.has_error()) outcome = result;
  }
  co_return outcome;
}

Task<Result<void>> RetiredNameStore::store_on_lun(
    LunId lun_id, const proto::RetiredNames& list) {
  RecordFile file;
  CO_RETURN_IF_ERROR(
      co_await file.open(runtime_.get_storage(), paths_.at(lun_id)));
  // The older copy is written first, so a crash leaves the newer one whole.
  std::multimap<uint64_t, uint64_t> offsets_by_index;
  for (const uint64_t offset : kRetiredNamesOffsets) {
    const proto::RetiredNames stored = co_await read_copy(file, offset);
    offsets_by_index.emplace(stored.log_index(), offset);
  }
  Ownership& ownership = luns_.at(lun_id).get_reserved_area().get_ownership();
  for (const auto& [log_index, offset] : offsets_by_index) {
    if (log_index >= list.log_index()) break;
    CO_RETURN_IF_ERROR(co_await ownership.wait_until_held());
    CO_RETURN_IF_ERROR(co_await write_copy(file, offset, list));
  }
  co_return {};
}

Task<proto::RetiredNames> RetiredNameStore::load_names() {
  proto::RetiredNames latest;
  for (const auto& [lun_id, lun] : luns_) {
    RecordFile file;
    const Result<void> opened =
        co_await file.open(runtime_.get_storage(), paths_.at(lun_id));
    if (opened.has_error()) continue;
    for (const uint64_t offset : kRetiredNamesOffsets) {
      proto::RetiredNames stored = co_await read_copy(file, offset);
      if (stored.log_index() > latest.log_index()) latest = std::move(stored);
    }
  }
  co_return latest;
}

}  // namespace arenafs::block
