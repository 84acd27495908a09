// The client's life cycle, and its operations on names and attributes.
#include "client/client.h"

#include "base/counter.h"
#include "client/write/loss_checks.h"
#include "protocol/limits.h"

namespace arenafs {
namespace {

Task<Result<SharedQueryResult>> read_entry(ClientComponents& client,
                                           Operation operation,
                                           uint64_t parent_id,
                                           std::string name) {
  if (name.size() > kMaxNameLength) {
    co_return make_error(ErrorCode::kNameTooLong, "name length={} exceeds {}",
                         name.size(), kMaxNameLength);
  }
  proto::Query query;
  query.mutable_lookup()->set_parent_id(parent_id);
  query.mutable_lookup()->set_name(std::move(name));
  co_return co_await client.session.read(operation, std::move(query));
}

Task<Result<InodeId>> resolve_entry(ClientComponents& client,
                                    Operation operation, uint64_t parent_id,
                                    std::string name) {
  if (const auto inode_id = client.session.find_entry(parent_id, name)) {
    co_return *inode_id;
  }
  CO_ASSIGN_OR_RETURN(
      const SharedQueryResult entry,
      co_await read_entry(client, operation, parent_id, std::move(name)));
  co_return InodeId{entry->attributes().inode_id()};
}

Task<Result<SharedQueryResult>> read_metadata(ClientComponents& client,
                                              proto::Query query) {
  CO_ASSIGN_OR_RETURN(const Operation operation,
                      client.membership.begin_operation());
  co_return co_await client.session.read(operation, std::move(query));
}

// Applies `mutation` after the pending writes to `inode_id`, which may be zero.
Task<Result<proto::Attributes>> apply_mutation(ClientComponents& client,
                                               proto::Mutation mutation,
                                               InodeId inode_id = {}) {
  CO_ASSIGN_OR_RETURN(Operation operation, client.membership.begin_operation());
  // tar and cp set the time after their last write. One commit does that and
  // releases the write lease, so that their close needs no mutation.
  if (const auto inode = client.inodes.find(inode_id);
      inode && inode->writer && inode->writer->get_pending_attributes() &&
      mutation.set_attributes().has_modification_time()) {
    CO_ASSIGN_OR_RETURN(std::optional<proto::Attributes> attributes,
                        co_await inode->writer->flush_with_update(
                            operation, mutation.set_attributes()));
    if (attributes) co_return std::move(*attributes);
  }
  CO_RETURN_IF_ERROR(
      co_await client.commit_pending_writes(operation, inode_id));
  CO_ASSIGN_OR_RETURN(
      proto::MutationResult result,
      co_await client.metadata.run_mutation(operation, std::move(mutation)));
  co_return std::move(*result.mutable_attributes());
}

// Calls prepare_publication() for the inode of an entry.
Task<Result<std::optional<Error>>> prepare_entry_publication(
    ClientComponents& client, Operation& operation, uint64_t parent_id,
    std::string name) {
  CO_ASSIGN_OR_RETURN(
      const InodeId inode_id,
      co_await resolve_entry(client, operation, parent_id, std::move(name)));
  co_return co_await prepare_publication(client, operation, inode_id);
}

// Commits the pending writes of every file, also across a suspension. Returns
// the failure of a file whose writes were dropped meanwhile, if any.
Task<Result<std::optional<Error>>> release_write_leases(
    ClientComponents& client, TimePoint deadline) {
  std::vector<std::pair<std::shared_ptr<OpenInode>, LossCursor>> cursors;
  for (const auto& inode : client.inodes.list_written_inodes()) {
    inode->writer->request_commit(/*release=*/true);
    cursors.emplace_back(inode, inode->get_loss_state().get_cursor());
  }
  std::optional<Error> failure;
  for (const auto& [inode, cursor] : cursors) {
    FileWriter& writer = *inode->writer;
    while (writer.has_lease()) {
      CO_RETURN_IF_ERROR(co_await client.membership.wait_until_live(deadline));
      Operation operation{client.membership.get_generation(), deadline};
      const Result<void> flushed =
          co_await writer.flush(operation, /*release=*/true);
      if (flushed.has_error(ErrorCode::kTimeout)) co_return flushed.get_error();
    }
    const Result<void> intact = writer.get_loss_state().check_failures(cursor);
    if (intact.has_error()) {
      failure = intact.get_error();
    }
  }
  co_return failure;
}

// `result` is that of a mutation that gave its inode a new name.
void apply_new_quota(ClientComponents& client,
                     const proto::MutationResult& result) {
  if (!result.has_quota_remaining_bytes()) return;
  const std::shared_ptr<OpenInode> inode =
      client.inodes.find(InodeId{result.attributes().inode_id()});
  if (inode && inode->writer) {
    inode->writer->lower_quota(result.quota_remaining_bytes());
  }
}

}  // namespace

Client::Client(Runtime& runtime, const Config& config,
               const Credentials& credentials)
    : components_(
          std::make_unique<ClientComponents>(runtime, config, credentials)) {}

Client::~Client() = default;

Task<Result<void>> Client::wait_until_live(TimePoint deadline) {
  return components_->membership.wait_until_live(deadline);
}

Task<Result<void>> Client::leave(TimePoint deadline) {
  ClientComponents& client = *components_;
  deadline = std::min(
      deadline, client.runtime.get_time() + client.timers.operation_timeout);
  // Without a Leave, the fence lists the files whose leases remain.
  CO_ASSIGN_OR_RETURN(const std::optional<Error> write_failure,
                      co_await release_write_leases(client, deadline));
  CO_RETURN_IF_ERROR(co_await client.failures.wait_for_reports(deadline));
  CO_ASSIGN_OR_RETURN(const Operation operation,
                      client.membership.begin_operation());
  client.membership.stop();
  client.session.reset();
  proto::Mutation mutation;
  mutation.mutable_leave();
  const Result<proto::MutationResult> result =
      co_await client.metadata.run_mutation(operation, mutation);
  // A retry finds the generation already ended.
  if (result.has_error() && !result.has_error(ErrorCode::kFenced)) {
    co_return result.get_error();
  }
  if (write_failure) co_return *write_failure;
  co_return {};
}

Membership& Client::get_membership() { return components_->membership; }

Session& Client::get_session() { return components_->session; }

bool Client::has_writer(InodeId inode_id) const {
  const std::shared_ptr<OpenInode> inode = components_->inodes.find(inode_id);
  return inode && inode->writer;
}

MemoryBudget& Client::get_write_budget() { return components_->write_budget; }

Generation Client::get_generation() const {
  return components_->membership.get_generation();
}

void Client::set_external_cache(ExternalCache& cache) {
  components_->session.set_external_cache(cache);
}

bool Client::has_cache_lease() { return components_->session.use_cache(); }

TimePoint Client::get_lease_expiry(const proto::Attributes& attributes) {
  const std::shared_ptr<OpenInode> inode =
      components_->inodes.find(InodeId{attributes.inode_id()});
  // A pending write changes the attributes without a recall.
  if (inode && inode->writer) return TimePoint::min();
  return components_->session.get_lease_expiry(attributes);
}

Task<Result<proto::Attributes>> Client::look_up(InodeId parent_id,
                                                std::string name) {
  ClientComponents& client = *components_;
  CO_ASSIGN_OR_RETURN(const Operation operation,
                      client.membership.begin_operation());
  while (true) {
    const uint64_t writer_clock = client.inodes.get_writer_clock();
    CO_ASSIGN_OR_RETURN(
        const SharedQueryResult result,
        co_await read_entry(client, operation, to_integer(parent_id), name));
    if (!result->has_attributes()) {
      co_return make_error(ErrorCode::kNotFound, "no such entry");
    }
    const InodeId inode_id{result->attributes().inode_id()};
    const std::shared_ptr<OpenInode> inode = client.inodes.find(inode_id);
    if (inode && inode->writer) {
      co_return co_await client.read_attributes(operation, inode_id);
    }
    // The reply to a writer's last commit can overtake an older result, which
    // lacks writes that this member accepted before the lookup.
    if (!client.inodes.has_writer_ended(inode_id, writer_clock)) {
      co_return result->attributes();
    }
    COUNT_EVENT("client.lookup_repeated");
  }
}

Task<Result<InodeId>> Client::resolve_name(InodeId parent_id,
                                           std::string name) {
  ClientComponents& client = *components_;
  CO_ASSIGN_OR_RETURN(const Operation operation,
                      client.membership.begin_operation());
  co_return co_await resolve_entry(client, operation, to_integer(parent_id),
                                   std::move(name));
}

Task<Result<proto::Attributes>> Client::create_node(proto::Create request) {
  proto::Mutation mutation;
  *mutation.mutable_create() = std::move(request);
  return apply_mutation(*components_, std::move(mutation));
}

Task<Result<proto::Attributes>> Client::create_link(proto::Link request) {
  ClientComponents& client = *components_;
  CO_ASSIGN_OR_RETURN(Operation operation, client.membership.begin_operation());
  CO_RETURN_IF_ERROR(co_await prepare_publication(client, operation,
                                                  InodeId{request.inode_id()}));
  proto::Mutation mutation;
  *mutation.mutable_link() = std::move(request);
  CO_ASSIGN_OR_RETURN(
      proto::MutationResult result,
      co_await client.metadata.run_mutation(operation, std::move(mutation)));
  co_return std::move(*result.mutable_attributes());
}

Task<Result<proto::Attributes>> Client::link_unnamed_file(FileHandle* handle,
                                                          proto::Link request) {
  ClientComponents& client = *components_;
  CO_ASSIGN_OR_RETURN(Operation operation,
                      handle->is_writable ? client.begin_write(*handle)
                                          : client.begin_operation(*handle));
  // Prevents the reclaim until the link is applied.
  const std::shared_ptr<OpenInode> inode = handle->inode;
  CO_ASSIGN_OR_RETURN(
      const std::optional<Error> loss,
      co_await prepare_publication(client, operation, inode->id));
  if (loss) co_return *loss;
  request.set_is_unnamed(true);
  proto::Mutation mutation;
  *mutation.mutable_link() = std::move(request);
  CO_ASSIGN_OR_RETURN(
      proto::MutationResult result,
      co_await client.metadata.run_mutation(operation, std::move(mutation)));
  inode->is_close_awaited = false;
  apply_new_quota(client, result);
  co_return std::move(*result.mutable_attributes());
}

Task<Result<void>> Client::remove_entry(proto::Remove request) {
  proto::Mutation mutation;
  *mutation.mutable_remove() = std::move(request);
  CO_RETURN_IF_ERROR(
      co_await apply_mutation(*components_, std::move(mutation)));
  co_return {};
}

Task<Result<void>> Client::rename_entry(proto::Rename request) {
  ClientComponents& client = *components_;
  CO_ASSIGN_OR_RETURN(Operation operation, client.membership.begin_operation());
  std::optional<Error> loss;
  if (client.inodes.has_writers() || !client.losses.empty()) {
    CO_ASSIGN_OR_RETURN(loss, co_await prepare_entry_publication(
                                  client, operation, request.source_parent_id(),
                                  request.source_name()));
    if (request.exchange() && !loss) {
      CO_ASSIGN_OR_RETURN(
          loss, co_await prepare_entry_publication(client, operation,
                                                   request.target_parent_id(),
                                                   request.target_name()));
    }
  }
  // A file that lacks accepted data must not replace another one.
  if (loss && request.exchange()) co_return *loss;
  if (request.no_replace()) loss.reset();
  if (loss) request.set_no_replace(true);
  proto::Mutation mutation;
  *mutation.mutable_rename() = std::move(request);
  const Result<proto::MutationResult> result =
      co_await client.metadata.run_blocking_mutation(operation,
                                                     std::move(mutation));
  if (loss && result.has_error(ErrorCode::kAlreadyExists)) co_return *loss;
  if (result.has_error()) co_return result.get_error();
  apply_new_quota(client, result.get_value());
  co_return {};
}

Task<Result<DirectoryPage>> Client::list_directory(InodeId inode_id,
                                                   uint64_t after_cookie) {
  proto::Query query;
  query.mutable_list_directory()->set_inode_id(to_integer(inode_id));
  query.mutable_list_directory()->set_after_cookie(after_cookie);
  CO_ASSIGN_OR_RETURN(SharedQueryResult result,
                      co_await read_metadata(*components_, query));
  while (result->entries().empty() && result->resume_cookie() != 0) {
    query.mutable_list_directory()->set_after_cookie(result->resume_cookie());
    CO_ASSIGN_OR_RETURN(result, co_await read_metadata(*components_, query));
  }
  components_->session.record_listing(query.list_directory(), *result);
  DirectoryPage page;
  page.parent_id = InodeId{result->parent_id()};
  for (const proto::DirectoryEntry& entry : result->entries()) {
    if (entry.cookie() > after_cookie) page.entries.push_back(entry);
  }
  co_return std::move(page);
}

Task<Result<proto::Attributes>> Client::get_attributes(InodeId inode_id) {
  CO_ASSIGN_OR_RETURN(const Operation operation,
                      components_->membership.begin_operation());
  co_return co_await components_->read_attributes(operation, inode_id);
}

std::optional<proto::Attributes> Client::find_permissions(InodeId inode_id) {
  const SharedQueryResult result =
      components_->session.find_permissions(inode_id);
  if (!result || components_->membership.begin_operation().has_error()) {
    return std::nullopt;
  }
  return result->attributes();
}

Task<Result<proto::Attributes>> Client::set_attributes(
    proto::SetAttributes request, FileHandle* handle, bool must_keep_size,
    CallerId caller_id) {
  ClientComponents& client = *components_;
  const InodeId inode_id{request.inode_id()};
  const bool is_resize = request.has_size();
  CO_RETURN_IF_ERROR(check_not_in_snapshot(inode_id));
  const bool is_handle_write =
      is_resize && handle != nullptr && handle->is_writable;
  request.set_acquire_write_lease(is_handle_write);
  proto::Mutation mutation;
  *mutation.mutable_set_attributes() = std::move(request);
  if (!is_resize) {
    co_return co_await apply_mutation(client, std::move(mutation), inode_id);
  }

  CO_ASSIGN_OR_RETURN(Operation operation,
                      is_handle_write ? client.begin_deallocation(*handle)
                                      : client.membership.begin_operation());
  client.membership.watch_caller(operation, caller_id);
  if (is_handle_write && client.begin_write(*handle).has_error()) {
    // A failed handle may only shrink the file.
    CO_ASSIGN_OR_RETURN(const proto::Attributes attributes,
                        co_await client.read_attributes(operation, inode_id));
    if (mutation.set_attributes().size() > attributes.size()) {
      CO_RETURN_IF_ERROR(client.begin_write(*handle));
    }
  }
  CO_RETURN_IF_ERROR(co_await check_truncation(
      client, operation, inode_id, mutation.set_attributes().size(), handle));
  const std::shared_ptr<OpenInode> inode = client.inodes.acquire(inode_id);
  CO_ASSIGN_OR_RETURN(
      proto::MutationResult result,
      co_await client.inodes.get_writer(inode).run_exclusive_mutation(
          operation, std::move(mutation), must_keep_size));
  co_return std::move(*result.mutable_attributes());
}

Task<Result<std::string>> Client::read_symlink(InodeId inode_id) {
  CO_ASSIGN_OR_RETURN(
      const SharedQueryResult result,
      co_await read_metadata(*components_, make_inode_query(inode_id)));
  co_return result->symlink_target();
}

Task<Result<SharedQueryResult>> Client::read_extended_inode(InodeId inode_id) {
  if (SharedQueryResult result = get_session().find_permissions(inode_id);
      result && !result->attributes().has_extended_attributes() &&
      !components_->membership.begin_operation().has_error()) {
    co_return result;
  }
  proto::Query query = make_inode_query(inode_id);
  CO_ASSIGN_OR_RETURN(SharedQueryResult result,
                      co_await read_metadata(*components_, query));
  if (!result->attributes().has_extended_attributes()) co_return result;
  query.mutable_get_inode()->set_with_extended_attributes(true);
  co_return co_await read_metadata(*components_, query);
}

Task<Result<std::vector<proto::ExtendedAttribute>>>
Client::get_extended_attributes(InodeId inode_id) {
  CO_ASSIGN_OR_RETURN(const SharedQueryResult result,
                      co_await read_extended_inode(inode_id));
  co_return std::vector<proto::ExtendedAttribute>(
      result->extended_attributes().begin(),
      result->extended_attributes().end());
}

Task<Result<void>> Client::set_extended_attribute(
    proto::SetExtendedAttribute request) {
  const InodeId inode_id{request.inode_id()};
  proto::Mutation mutation;
  *mutation.mutable_set_extended_attribute() = std::move(request);
  CO_RETURN_IF_ERROR(
      co_await apply_mutation(*components_, std::move(mutation), inode_id));
  co_return {};
}

Task<Result<proto::Usage>> Client::get_usage(InodeId inode_id) {
  proto::Query query;
  query.set_usage_inode_id(to_integer(inode_id));
  query.mutable_get_usage();
  CO_ASSIGN_OR_RETURN(const SharedQueryResult result,
                      co_await read_metadata(*components_, std::move(query)));
  co_return result->usage();
}

Task<Result<proto::DirectoryUsage>> Client::get_directory_usage(
    InodeId inode_id) {
  proto::Query query;
  query.set_usage_inode_id(to_integer(inode_id));
  query.mutable_get_directory_usage();
  CO_ASSIGN_OR_RETURN(const SharedQueryResult result,
                      co_await read_metadata(*components_, std::move(query)));
  co_return result->directory_usage();
}

}  // namespace arenafs
