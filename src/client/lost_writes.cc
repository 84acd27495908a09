#include "client/lost_writes.h"

#include <algorithm>

#include "base/counter.h"
#include "protocol/timestamp.h"

namespace arenafs {
namespace {

// A compaction changes only the data version, and utimensat(2) only the time.
bool is_rewritten(const WriteLoss& loss, const proto::Attributes& attributes) {
  const proto::Timestamp time = make_timestamp(loss.modification_time_ns);
  return attributes.data_version() > loss.data_version &&
         (attributes.modification_time().seconds() != time.seconds() ||
          attributes.modification_time().nanoseconds() != time.nanoseconds());
}

}  // namespace

void LostWriteTable::record_loss(InodeId inode_id, WriteLoss loss) {
  COUNT_EVENT("client.writes_lost");
  if (const WriteLoss* earlier = losses_.find(inode_id)) {
    loss.first_offset = std::min(loss.first_offset, earlier->first_offset);
  }
  loss.loss_id = ++last_loss_id_;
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
      is_rewritten(*loss, result->attributes())) {
    erase_loss(inode_id);
  }
  co_return find_loss(inode_id);
}

void LostWriteTable::store_loss(InodeId inode_id, WriteLoss loss) {
  const uint64_t heap_size = loss.cause.message.size();
  losses_.insert(inode_id, std::move(loss), heap_size);
}

}  // namespace arenafs
