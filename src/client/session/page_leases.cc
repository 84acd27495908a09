#include "client/session/page_leases.h"

#include "client/session/session.h"
#include "protocol/page_lease.h"

namespace arenafs {
namespace {

void describe_lease(InodeId inode_id, uint64_t lease_id,
                    proto::PageLease& message) {
  message.set_inode_id(to_integer(inode_id));
  message.set_lease_id(lease_id);
}

proto::Mutation make_lease_mutation(InodeId inode_id,
                                    proto::FileLock::Type type) {
  proto::Mutation mutation;
  *mutation.mutable_set_lock() = make_page_lease(inode_id, type);
  return mutation;
}

}  // namespace

Task<Result<void>> PageLeases::acquire_lease(InodeId inode_id,
                                             bool is_exclusive,
                                             bool is_for_write,
                                             bool erases_data) {
  CO_ASSIGN_OR_RETURN(const Operation operation, membership_.begin_operation());
  if (is_exclusive) {
    proto::Mutation mutation =
        make_lease_mutation(inode_id, proto::FileLock::EXCLUSIVE);
    mutation.set_spares_holders(!is_for_write);
    mutation.set_erases_data(erases_data);
    CO_RETURN_IF_ERROR(co_await metadata_.run_mutation(operation, mutation));
    co_return {};
  }
  CO_ASSIGN_OR_RETURN(const uint64_t session_id,
                      co_await session_.wait_for_id(operation));
  shared_leases_[inode_id] = {.id = ++last_lease_id_};
  proto::MetadataRequest request;
  proto::UpdatePageLeases& update = *request.mutable_update_page_leases();
  update.set_generation(to_integer(operation.generation));
  update.set_session_id(session_id);
  update.set_has_cache_lease(session_.use_cache());
  describe_lease(inode_id, last_lease_id_, *update.mutable_requested());
  CO_RETURN_IF_ERROR(co_await metadata_.call(operation, request));
  // The next session has not listed the lease.
  if (session_.get_id() != session_id) {
    co_return make_error(ErrorCode::kWouldBlock, "session_id={} has ended",
                         session_id);
  }
  shared_leases_.at(inode_id).generation = operation.generation;
  co_return {};
}

Task<void> PageLeases::release_lease(InodeId inode_id, bool is_exclusive) {
  if (is_exclusive) {
    std::ignore = co_await metadata_.run_mutation(
        membership_.begin_background_operation(),
        make_lease_mutation(inode_id, proto::FileLock::UNLOCKED));
  } else if (const auto node = shared_leases_.extract(inode_id)) {
    queue_release(inode_id, node.mapped().id);
  }
}

void PageLeases::handle_recall(const proto::PageLease& recalled) {
  const InodeId inode_id{recalled.inode_id()};
  const auto lease = shared_leases_.find(inode_id);
  if (recalled.lease_id() == 0 || (lease != shared_leases_.end() &&
                                   lease->second.id == recalled.lease_id())) {
    recall_lease(inode_id);
  } else {
    // The release can have overtaken a delayed request.
    queue_release(inode_id, recalled.lease_id());
  }
}

void PageLeases::list_shared_leases(proto::StartSession& request) const {
  for (const auto& [inode_id, lease] : shared_leases_) {
    if (lease.generation == Generation{request.generation()})
      describe_lease(inode_id, lease.id, *request.add_page_leases());
  }
}

void PageLeases::queue_release(InodeId inode_id, uint64_t lease_id) {
  uint64_t& released_id = released_lease_ids_[inode_id];
  released_id = std::max(released_id, lease_id);
  if (!std::exchange(is_sending_releases_, true))
    runtime_.spawn(send_releases());
}

Task<void> PageLeases::send_releases() {
  while (!released_lease_ids_.empty()) {
    const Operation operation = membership_.begin_background_operation();
    proto::MetadataRequest request;
    proto::UpdatePageLeases& update = *request.mutable_update_page_leases();
    update.set_generation(to_integer(operation.generation));
    for (const auto& [inode_id, lease_id] : released_lease_ids_) {
      describe_lease(inode_id, lease_id, *update.add_released());
    }
    released_lease_ids_.clear();
    // After a failure, the leader recalls these leases when it needs them.
    std::ignore = co_await metadata_.call(operation, request);
  }
  is_sending_releases_ = false;
}

}  // namespace arenafs
