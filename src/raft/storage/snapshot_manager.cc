#include "raft/storage/snapshot_manager.h"

#include <spdlog/spdlog.h>

#include "base/counter.h"
#include "raft/storage/snapshot_loading.h"

namespace arenafs::raft {
namespace {

constexpr const char* kTakenName = "snapshot.taking";
constexpr const char* kReceivedName = "snapshot.receiving";
constexpr Duration kRetryInterval = 5s;
// A snapshot is due after a byte of log, or after an entry, for this many bytes
// of the last one. The first bounds the disk space, and the second the replay,
// which takes most of a restart. See journal/state-store.md.
constexpr uint64_t kSnapshotBytesPerLogByte = 4;
constexpr uint64_t kSnapshotBytesPerEntry = 2048;
// Bounds the log that a leader keeps for a follower that is catching up. If its
// link outpaces the log, less than one snapshot's size accrues in a transfer.
constexpr uint64_t kRetainedBytesPerSnapshotByte = 2;
// Beyond this size, a snapshot pauses after each chunk, for a multiple of the
// chunk's time. It so leaves two thirds of the CPU and the disk to the log.
constexpr uint64_t kUnpacedSize = kMiB;
constexpr int kPauseFactor = 2;

}  // namespace

SnapshotManager::SnapshotManager(ReplicaContext& context, Applier& applier)
    : context_(context),
      applier_(applier),
      publish_mutex_(context.runtime, 1) {}

Task<Result<void>> SnapshotManager::load_snapshot() {
  CO_RETURN_IF_ERROR(co_await context_.directory.remove_file(kTakenName));
  CO_RETURN_IF_ERROR(co_await context_.directory.remove_file(kReceivedName));
  const Result<void> result = co_await restore_from_file();
  if (result.has_error(ErrorCode::kChecksumMismatch)) {
    COUNT_EVENT("raft.snapshot_corruption_found");
    spdlog::warn("ignoring a damaged snapshot: {}", result.get_error().message);
    co_return {};
  }
  if (result.has_error(ErrorCode::kNotFound)) co_return {};
  co_return result;
}

Task<Result<void>> SnapshotManager::restore_from_file() {
  const TimePoint start_time = context_.runtime.get_time();
  SnapshotFileReader reader(context_.directory);
  wire::SnapshotChunk chunk;
  CO_RETURN_IF_ERROR(co_await reader.read_chunk(chunk));
  const std::unique_ptr<SnapshotSink> sink =
      context_.application.begin_restore(chunk.position().index());
  CO_ASSIGN_OR_RETURN(
      const uint64_t size,
      co_await load_chunks(context_.runtime, reader, chunk, *sink));
  CO_RETURN_IF_ERROR(sink->install_state());
  position_ = decode_position(chunk.position());
  size_ = size;
  spdlog::info("loaded a snapshot of size={} at index={} in {} ms", size_,
               position_.index,
               (context_.runtime.get_time() - start_time) / 1ms);
  context_.has_snapshot = true;
  if (chunk.has_configuration()) loaded_configuration_ = chunk.configuration();
  co_return {};
}

double SnapshotManager::compute_log_growth(uint64_t snapshot_index) const {
  const uint64_t last_index =
      std::max(snapshot_index, context_.core->get_applied_index());
  const uint64_t log_size =
      context_.log_store.get_size_between(snapshot_index, last_index);
  const auto divide = [](uint64_t value, uint64_t limit) {
    return static_cast<double>(value) / static_cast<double>(limit + 1);
  };
  return std::min(
      divide(log_size, context_.options.min_snapshot_log_size),
      divide(std::max(log_size * kSnapshotBytesPerLogByte,
                      (last_index - snapshot_index) * kSnapshotBytesPerEntry),
             size_));
}

bool SnapshotManager::should_pause(uint64_t snapshot_index,
                                   uint64_t written_size) const {
  // A snapshot must end before the next is due, or the replay has no bound.
  return written_size > kUnpacedSize &&
         static_cast<double>(written_size) >
             compute_log_growth(snapshot_index) * static_cast<double>(size_);
}

uint64_t SnapshotManager::advance_compaction_index(uint64_t older_index) {
  older_indexes_.push_back(older_index);
  Leadership* leadership = context_.core->get_leadership();
  const uint64_t needed_index =
      leadership == nullptr ? position_.index
                            : leadership->get_followers().get_min_sent_index();
  const uint64_t max_retained_size =
      kRetainedBytesPerSnapshotByte *
      std::max(size_, context_.options.min_snapshot_log_size);
  while (older_indexes_.size() > 1) {
    const uint64_t index = older_indexes_[1];
    const uint64_t retained_size = index > needed_index
                                       ? max_retained_size
                                       : size_ / kSnapshotBytesPerLogByte;
    if (context_.log_store.get_size_between(index, position_.index) <
        retained_size)
      break;
    older_indexes_.pop_front();
  }
  return older_indexes_.front();
}

Task<void> SnapshotManager::run_snapshot_loop() {
  while (!context_.storage_error) {
    co_await context_.runtime.sleep_for(
        context_.options.timing.heartbeat_interval);
    // A transfer that its leader has abandoned holds an open file.
    if (transfer_ && !is_receiving_ &&
        transfer_->term != context_.core->get_state().term) {
      transfer_.reset();
    }
    if (context_.is_restoring || compute_log_growth(position_.index) < 1)
      continue;
    const Result<void> result = co_await take_snapshot();
    source_.reset();
    if (result.has_error()) {
      co_await abandon_file(kTakenName, result.get_error());
      co_await context_.runtime.sleep_for(kRetryInterval);
    }
  }
}

// The log is unaffected, so the replica continues without this snapshot.
Task<void> SnapshotManager::abandon_file(std::string name, Error error) {
  COUNT_EVENT("raft.snapshot_write_failed");
  spdlog::warn("abandoning a snapshot: {}", error.message);
  const Result<void> removal = co_await context_.directory.remove_file(name);
  if (removal.has_error()) context_.fail_storage(removal.get_error());
}

Task<Result<void>> SnapshotManager::take_snapshot() {
  const Core& core = *context_.core;
  const LogPosition position =
      core.get_state().log.get_terms().get_position(core.get_applied_index());
  const ConfigurationPointer configuration =
      core.get_state().configurations.get_configuration(position.index);
  const TimePoint open_time = context_.runtime.get_time();
  source_ = context_.application.begin_snapshot();
  SnapshotFileWriter writer(context_.directory, kTakenName);
  wire::SnapshotChunk chunk;
  encode_position(position, *chunk.mutable_position());
  // A snapshot from a leader can overtake this one.
  while (source_ != nullptr && position.index > position_.index) {
    const TimePoint start_time = context_.runtime.get_time();
    std::shared_ptr<SnapshotSource> source = source_;
    co_await source->prepare_chunk();
    source.reset();
    if (source_ == nullptr) break;
    if (std::optional<std::string> data = source_->read_chunk()) {
      CHECK(data->size() <= kMaxRecordSize, "chunk size={}", data->size());
      chunk.set_data(std::move(*data));
    } else {
      chunk.clear_data();
      *chunk.mutable_configuration() = *configuration;
      source_.reset();
    }
    CO_RETURN_IF_ERROR(co_await writer.write_chunk(chunk));
    chunk.set_chunk_index(chunk.chunk_index() + 1);
    if (should_pause(position.index, writer.get_size())) {
      const Duration elapsed = context_.runtime.get_time() - start_time;
      co_await context_.runtime.sleep_for(
          std::min(kPauseFactor * elapsed, kRetryInterval));
    }
  }
  COUNT_EVENT("raft.snapshot_taken");
  spdlog::info("wrote a snapshot of size={} at index={} in {} ms",
               writer.get_size(), position.index,
               (context_.runtime.get_time() - open_time) / 1ms);
  co_await publish_snapshot(writer, position, /*is_received=*/false);
  co_return {};
}

Task<Result<void>> SnapshotManager::receive_chunk(
    const wire::SnapshotChunk& chunk) {
  const uint64_t term = context_.core->get_state().term;
  const LogPosition position = decode_position(chunk.position());
  if (chunk.chunk_index() == 0 && !is_receiving_) {
    transfer_.reset();
    transfer_ = std::make_unique<Transfer>(Transfer{
        term, position, SnapshotFileWriter(context_.directory, kReceivedName)});
  }
  if (is_receiving_ || transfer_ == nullptr || transfer_->term != term ||
      transfer_->position != position ||
      transfer_->chunk_count != chunk.chunk_index() ||
      chunk.data().size() > kMaxRecordSize) {
    co_return make_error(
        ErrorCode::kFailedPrecondition,
        "unexpected chunk_index={} of the snapshot at index={}",
        chunk.chunk_index(), position.index);
  }
  is_receiving_ = true;
  ++transfer_->chunk_count;
  if (chunk.has_configuration())
    transfer_->configuration = chunk.configuration();
  Result<void> result = co_await transfer_->writer.write_chunk(chunk);
  if (result.has_error()) {
    co_await abandon_file(kReceivedName, result.get_error());
  } else if (!chunk.has_data()) {
    co_await publish_snapshot(transfer_->writer, position,
                              /*is_received=*/true);
  }
  is_receiving_ = false;
  if (result.has_error() || !chunk.has_data()) transfer_.reset();
  if (context_.storage_error) co_return *context_.storage_error;
  co_return result;
}

Task<void> SnapshotManager::publish_snapshot(SnapshotFileWriter& writer,
                                             LogPosition position,
                                             bool is_received) {
  Semaphore::Permit permit = co_await publish_mutex_.acquire();
  if (context_.storage_error) co_return;
  const Result<void> result =
      co_await replace_snapshot(writer, position, is_received);
  if (result.has_error()) {
    context_.fail_storage(result.get_error());
  } else if (context_.is_restoring) {
    context_.runtime.spawn(install_snapshot(std::move(permit)));
  }
}

Task<void> SnapshotManager::install_snapshot(Semaphore::Permit /*permit*/) {
  source_.reset();
  co_await context_.application.discard_state();
  const Result<void> result = co_await restore_from_file();
  if (result.has_error()) context_.fail_storage(result.get_error());
  context_.is_restoring = false;
  context_.core_updated.notify_one();
}

Task<Result<void>> SnapshotManager::replace_snapshot(SnapshotFileWriter& writer,
                                                     LogPosition position,
                                                     bool is_received) {
  if (position.index <= position_.index) {
    co_return co_await writer.remove_file();
  }
  CO_RETURN_IF_ERROR(co_await context_.record_damage());
  CO_RETURN_IF_ERROR(co_await writer.publish_file());
  context_.has_snapshot = true;
  const uint64_t older_index = std::exchange(position_, position).index;
  size_ = writer.get_size();
  Core& core = context_.update_core();
  if (is_received &&
      core.restore_snapshot(position, transfer_->configuration)) {
    COUNT_EVENT("raft.snapshot_installed");
    spdlog::info("installing the leader's snapshot at index={}",
                 position.index);
    applier_.report_lost_leadership();
    context_.is_restoring = true;
  }
  co_return co_await context_.log_store.compact_through(
      core.compact_log(advance_compaction_index(older_index)));
}

}  // namespace arenafs::raft
