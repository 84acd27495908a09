#include "raft/replica_restorer.h"

#include "raft/replica.h"

namespace arenafs::raft {

ReplicaRestorer::ReplicaRestorer(Runtime& runtime, ReplicaOptions options)
    : runtime_(runtime),
      options_(std::move(options)),
      directory_(runtime.get_storage(), options_) {}

Task<Result<void>> ReplicaRestorer::write_snapshot(SnapshotSource& source,
                                                   LogPosition position,
                                                   bool force) {
  CO_RETURN_IF_ERROR(co_await format_replica(runtime_, options_, force));
  CO_RETURN_IF_ERROR(co_await directory_.lock_directory());
  writer_.emplace(directory_, fmt::format("{}.receiving", kSnapshotName));
  CO_RETURN_IF_ERROR(co_await directory_.mark_incomplete());
  wire::SnapshotChunk chunk;
  encode_position(position, *chunk.mutable_position());
  while (std::optional<std::string> data = source.read_chunk()) {
    chunk.set_data(std::move(*data));
    CO_RETURN_IF_ERROR(co_await writer_->write_chunk(chunk));
    chunk.set_chunk_index(chunk.chunk_index() + 1);
  }
  chunk.clear_data();
  co_return co_await writer_->write_chunk(chunk);
}

Task<Result<void>> ReplicaRestorer::publish_snapshot() {
  CO_RETURN_IF_ERROR(co_await writer_->publish_file());
  co_return co_await directory_.mark_complete();
}

Task<Result<void>> ReplicaRestorer::discard_snapshot() {
  if (!writer_) co_return {};
  co_return co_await directory_.remove_all_files();
}

}  // namespace arenafs::raft
