#include "raft/storage/snapshot_loading.h"

#include <atomic>
#include <vector>

#include "runtime/synchronization.h"

namespace arenafs::raft {
namespace {

constexpr size_t kDecoderCount = 8;

struct PendingChunk {
  SnapshotRecord record;
  Result<void> result;
  std::string data;
  // Null for the chunk without data.
  SnapshotSink::ChunkInstaller install_chunk;
};

using Batch = std::vector<PendingChunk>;

Task<Result<void>> read_batch(SnapshotFileReader& reader, uint64_t offset,
                              Batch& batch) {
  CO_ASSIGN_OR_RETURN(std::vector<SnapshotRecord> records,
                      co_await reader.read_records(offset));
  for (SnapshotRecord& record : records) batch.push_back({std::move(record)});
  co_return {};
}

// `claimed_count` counts the chunks that a decoder has taken.
Task<Result<void>> run_decoder(Runtime& runtime,
                               const SnapshotFileReader& reader,
                               SnapshotSink& sink, Batch& batch,
                               std::atomic<size_t>& claimed_count) {
  const auto decode_chunks = [&] {
    wire::SnapshotChunk chunk;
    for (size_t index = claimed_count++; index < batch.size();
         index = claimed_count++) {
      PendingChunk& pending = batch[index];
      pending.result = reader.decode_chunk(pending.record, chunk);
      if (pending.result.has_error() || !chunk.has_data()) continue;
      pending.data = std::move(*chunk.mutable_data());
      pending.install_chunk = sink.decode_chunk(pending.data);
    }
  };
  // Decoding takes far longer per byte than a copy.
  co_await runtime.run_unlocked(kMaxRecordSize, decode_chunks);
  co_return {};
}

Task<Result<void>> run_check(Runtime& runtime, SnapshotSink::StateCheck check) {
  Result<void> result;
  const auto call_check = [&] { result = check(); };
  co_await runtime.run_unlocked(/*byte_count=*/kMaxRecordSize, call_check);
  co_return result;
}

Task<Result<void>> check_loaded_state(Runtime& runtime, SnapshotSink& sink) {
  CO_ASSIGN_OR_RETURN(const std::vector<SnapshotSink::StateCheck> checks,
                      sink.finish_loading());
  std::vector<Task<Result<void>>> tasks;
  tasks.reserve(checks.size());
  for (const SnapshotSink::StateCheck& check : checks) {
    tasks.push_back(run_check(runtime, check));
  }
  const std::vector<Result<void>> results =
      co_await collect_all(runtime, std::move(tasks));
  for (const Result<void>& result : results) {
    if (result.has_error()) co_return result;
  }
  co_return {};
}

// Returns the record of the chunk without data.
Task<Result<SnapshotRecord>> install_chunks(Runtime& runtime,
                                            SnapshotFileReader& reader,
                                            SnapshotSink& sink) {
  Batch next_batch;
  CO_RETURN_IF_ERROR(co_await read_batch(reader, /*offset=*/0, next_batch));
  while (true) {
    Batch batch = std::exchange(next_batch, {});
    std::atomic<size_t> claimed_count = 0;
    std::vector<Task<Result<void>>> tasks;
    tasks.push_back(
        read_batch(reader, batch.back().record.get_end_offset(), next_batch));
    for (size_t index = 0; index < kDecoderCount; ++index) {
      tasks.push_back(run_decoder(runtime, reader, sink, batch, claimed_count));
    }
    const std::vector<Result<void>> results =
        co_await collect_all(runtime, std::move(tasks));
    for (const PendingChunk& pending : batch) {
      if (pending.result.has_error()) co_return pending.result.get_error();
      if (!pending.install_chunk) co_return pending.record;
      CO_RETURN_IF_ERROR(pending.install_chunk());
    }
    // Only the read can fail: a decoder leaves its errors in the batch.
    if (results.front().has_error()) co_return results.front().get_error();
  }
}

}  // namespace

Task<Result<uint64_t>> load_chunks(Runtime& runtime, SnapshotFileReader& reader,
                                   wire::SnapshotChunk& last_chunk,
                                   SnapshotSink& sink) {
  CO_ASSIGN_OR_RETURN(const SnapshotRecord last_record,
                      co_await install_chunks(runtime, reader, sink));
  CO_RETURN_IF_ERROR(reader.decode_chunk(last_record, last_chunk));
  CO_RETURN_IF_ERROR(co_await check_loaded_state(runtime, sink));
  co_return last_record.get_end_offset();
}

}  // namespace arenafs::raft
