#include "client/components.h"

#include <algorithm>

#include "protocol/file_mode.h"
#include "protocol/timestamp.h"

namespace arenafs {
namespace {

// Measured with jemalloc. A writer's size includes that of its lease.
constexpr uint64_t kHandleSize = 1536;
constexpr uint64_t kWriterSize = 8704;
// Below the number of open inodes with which the leader starts a session.
constexpr uint64_t kMaxOpenInodeCount = 1'000'000;

}  // namespace

ClientComponents::ClientComponents(Runtime& process_runtime,
                                   const Config& config,
                                   const Credentials& credentials)
    : runtime(process_runtime),
      timers(config.timers),
      memory_limit(config.mount.memory_limit),
      has_automatic_memory_limit(!config.mount.is_memory_limit_set),
      leader(runtime, credentials, config.metadata_servers),
      membership(runtime, timers, leader),
      metadata(runtime, leader, membership),
      failures(runtime, membership, metadata),
      session(runtime, leader, membership, metadata,
              config.mount.memory_limit / 8),
      losses(failures, config.mount.memory_limit / 64),
      array(runtime, config, credentials, membership, metadata),
      allocator(runtime, membership, metadata, array),
      chunks(runtime, /*limit=*/0),
      extents(runtime, membership, array, chunks),
      compactor(runtime, membership, metadata, allocator, array, extents),
      write_budget(runtime, /*limit=*/0),
      readahead_budget(runtime, /*memory_limit=*/0, config.mount.has_priority),
      writer_context{runtime,
                     timers,
                     membership,
                     metadata,
                     failures,
                     losses,
                     allocator,
                     array,
                     compactor,
                     write_budget,
                     [this] { inodes.free_write_memory(); },
                     [this](InodeId inode_id) {
                       session.get_page_leases().recall_lease(inode_id);
                     }},
      reader_context{
          runtime,
          membership,
          metadata,
          session,
          extents,
          readahead_budget,
          MapPageCache(runtime, session, config.mount.memory_limit / 32),
          Prefetcher(runtime, membership, extents, chunks,
                     readahead_budget.memory)},
      inodes(writer_context, session),
      unlock_completed(runtime) {
  const auto record_usage = [this] {
    chunks.record_other_usage(write_budget.get_used_size() +
                              readahead_budget.memory.get_used_size());
  };
  write_budget.set_charge_observer(record_usage);
  readahead_budget.memory.set_charge_observer(record_usage);
  divide_memory();
  session.start(inodes);
  membership.start(session, [this] {
    session.reset();
    allocator.reset();
    for (const auto& inode : inodes.list_written_inodes()) {
      inode->writer->fail({ErrorCode::kFenced, "the member was fenced"});
    }
  });
}

uint64_t ClientComponents::estimate_open_file_memory() const {
  return handles.size() * kHandleSize + inodes.get_writer_count() * kWriterSize;
}

Result<void> ClientComponents::check_open_file_limit() const {
  if (estimate_open_file_memory() < memory_limit / 8 * 7 &&
      inodes.get_inode_count() < kMaxOpenInodeCount) {
    return {};
  }
  return make_error(ErrorCode::kTooManyOpenFiles,
                    "handle_count={} is the maximum with memory_limit={}",
                    handles.size(), memory_limit);
}

// The shares are 3/8 for uncommitted writes, 2/8 for cached data, 1/8 for
// readahead and 1/8 for metadata. The rest is slack for requests in flight, for
// the allocator and for the first open files. Cached chunks take what writes
// and readahead leave of 7/16. Chunks and short reads each get half of the
// extra memory, after the shared cache has taken its part.
void ClientComponents::divide_memory() {
  const uint64_t step_size = memory_limit / 32;
  const uint64_t size = memory_limit - std::min(estimate_open_file_memory() /
                                                    step_size * step_size,
                                                memory_limit / 8 * 7);
  const uint64_t data_size = size / 4 + extra_cache_size;
  const uint64_t cache_size =
      data_size -
      std::min(round_up(shared_cache_size, step_size), data_size - size / 32);
  if (size == divided_size && cache_size == data_cache_size) return;
  divided_size = size;
  data_cache_size = cache_size;
  const uint64_t chunk_size = (cache_size - std::min(cache_size, size / 4)) / 2;
  write_budget.set_limit(size / 8 * 3);
  extents.set_cache_capacity(cache_size - chunk_size);
  readahead_budget.set_limit(size / 8);
  session.set_cache_capacity(size / 8);
  chunks.set_limit(size / 16 * 7 + chunk_size);
  if (write_budget.is_exhausted()) inodes.free_write_memory();
}

Result<void> ClientComponents::check_generation(
    const FileHandle& handle) const {
  if (handle.generation && handle.generation != membership.get_generation()) {
    return make_error(ErrorCode::kFenced, "generation={} was fenced",
                      *handle.generation);
  }
  return {};
}

Result<Operation> ClientComponents::begin_operation(
    const FileHandle& handle) const {
  RETURN_IF_ERROR(check_generation(handle));
  return membership.begin_operation();
}

Result<Operation> ClientComponents::begin_write(
    const FileHandle& handle) const {
  if (!handle.is_writable) {
    return make_error(ErrorCode::kAccessDenied, "the handle is read-only");
  }
  if (handle.write_error) return *handle.write_error;
  RETURN_IF_ERROR(
      handle.inode->get_loss_state().check_failures(handle.open_cursor));
  return begin_operation(handle);
}

Result<Operation> ClientComponents::begin_deallocation(
    const FileHandle& handle) const {
  Result<Operation> operation = begin_write(handle);
  const bool lacks_space = operation.has_error(ErrorCode::kNoSpace) ||
                           operation.has_error(ErrorCode::kQuotaExceeded);
  return lacks_space ? begin_operation(handle) : operation;
}

Task<Result<void>> ClientComponents::commit_pending_writes(Operation& operation,
                                                           InodeId inode_id) {
  const std::shared_ptr<OpenInode> inode = inodes.find(inode_id);
  if (!inode || !inode->writer) co_return {};
  co_return co_await inode->writer->flush(operation, /*release=*/false);
}

Task<Result<proto::Attributes>> ClientComponents::read_attributes(
    Operation operation, InodeId inode_id) {
  // Taken first: a commit can complete while the query is in flight.
  const std::shared_ptr<OpenInode> inode = inodes.find(inode_id);
  std::optional<PendingAttributes> pending;
  if (inode && inode->writer) pending = inode->writer->get_pending_attributes();
  const proto::Query query = make_inode_query(inode_id);
  CO_ASSIGN_OR_RETURN(SharedQueryResult result,
                      co_await session.read(operation, query));
  const uint64_t write_version = result->attributes().write_version();
  if (pending && inode->writer->is_superseded(*pending, write_version)) {
    // The lease may be released or revoked, so another member may be writing.
    CO_RETURN_IF_ERROR(co_await inode->writer->settle_writes(operation));
    pending.reset();
    CO_ASSIGN_OR_RETURN(result, co_await session.read(operation, query));
  }
  proto::Attributes attributes = result->attributes();
  if (pending) {
    // Programs such as cp take a file without blocks for one large hole.
    const uint64_t size = std::max(attributes.size(), pending->size);
    attributes.set_mapped_bytes(
        std::min(size, attributes.mapped_bytes() + pending->length));
    attributes.set_size(size);
    if (pending->clear_privileges) {
      attributes.set_mode(clear_privilege_bits(attributes.mode()));
    }
    if (pending->modification_time_ns > attributes.time_update_ns()) {
      *attributes.mutable_modification_time() =
          *attributes.mutable_change_time() =
              make_timestamp(pending->modification_time_ns);
    }
  }
  co_return std::move(attributes);
}

}  // namespace arenafs
