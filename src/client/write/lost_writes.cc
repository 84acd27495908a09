#include "client/write/lost_writes.h"

#include <algorithm>

#include "base/counter.h"

namespace arenafs {
namespace {

proto::ReportDataLoss make_report(InodeId inode_id, const WriteLoss& loss) {
  proto::ReportDataLoss report;
  report.set_inode_id(to_integer(inode_id));
  report.set_write_version(loss.write_version);
  report.set_is_writer_notified(loss.is_reported);
  report.set_lease_epoch(to_integer(loss.lease_epoch));
  report.set_lacked_space(loss.cause.code == ErrorCode::kNoSpace);
  return report;
}

}  // namespace

void LostWriteTable::record_loss(InodeId inode_id, WriteLoss loss) {
  COUNT_EVENT("client.writes_lost");
  if (const WriteLoss* earlier = losses_.find(inode_id)) {
    loss.first_offset = std::min(loss.first_offset, earlier->first_offset);
    loss.write_version = std::max(loss.write_version, earlier->write_version);
  }
  loss.loss_id = ++last_loss_id_;
  last_cause_ = loss.cause;
  store_loss(inode_id, std::move(loss));
}

void LostWriteTable::mark_reported(InodeId inode_id) {
  std::optional<WriteLoss> loss = find_loss(inode_id);
  if (loss && !std::exchange(loss->is_reported, true)) {
    store_loss(inode_id, std::move(*loss));
  }
}

std::optional<WriteLoss> LostWriteTable::find_loss(InodeId inode_id) {
  const WriteLoss* loss = losses_.find(inode_id);
  if (loss == nullptr) return std::nullopt;
  return *loss;
}

Task<Result<std::optional<WriteLoss>>> LostWriteTable::revalidate_loss(
    Operation operation, InodeId inode_id) {
  const std::optional<WriteLoss> initial_loss = find_loss(inode_id);
  if (!initial_loss) co_return initial_loss;
  CO_ASSIGN_OR_RETURN(
      const SharedQueryResult result,
      co_await session_.read(operation, make_inode_query(inode_id)));
  // The result does not cover a loss that was recorded during the query.
  const WriteLoss* loss = losses_.find(inode_id);
  if (loss != nullptr && loss->loss_id == initial_loss->loss_id &&
      result->attributes().write_version() > loss->write_version) {
    erase_loss(inode_id);
  }
  co_return find_loss(inode_id);
}

void LostWriteTable::store_loss(InodeId inode_id, WriteLoss loss) {
  failures_.report_data_loss(make_report(inode_id, loss));
  insert_loss(inode_id, std::move(loss));
}

void LostWriteTable::insert_loss(InodeId inode_id, WriteLoss loss) {
  const uint64_t heap_size = loss.cause.message.size();
  losses_.insert(inode_id, std::move(loss), heap_size);
}

}  // namespace arenafs
