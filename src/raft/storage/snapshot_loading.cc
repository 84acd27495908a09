#include "raft/storage/snapshot_loading.h"

#include <vector>

#include "runtime/synchronization.h"

namespace arenafs::raft {
namespace {

constexpr size_t kDecoderCount = 8;
// The decoders of a batch wait for the slowest.
constexpr size_t kChunksPerBatch = 16 * kDecoderCount;

struct PendingChunk {
  std::string data;
  SnapshotSink::ChunkInstaller install_chunk;
};

struct Batch {
  std::vector<PendingChunk> chunks;
  // The chunks that a decoder has taken.
  size_t claimed_count = 0;
};

// `chunk` is the next one before and after the call.
Task<Result<void>> read_batch(SnapshotFileReader& reader,
                              wire::SnapshotChunk& chunk, Batch& batch) {
  while (chunk.has_data() && batch.chunks.size() < kChunksPerBatch) {
    batch.chunks.emplace_back().data = std::move(*chunk.mutable_data());
    CO_RETURN_IF_ERROR(co_await reader.read_chunk(chunk));
  }
  co_return {};
}

Task<Result<void>> run_decoder(Runtime& runtime, SnapshotSink& sink,
                               Batch& batch) {
  while (batch.claimed_count < batch.chunks.size()) {
    PendingChunk& chunk = batch.chunks[batch.claimed_count++];
    const auto decode_chunk = [&] {
      chunk.install_chunk = sink.decode_chunk(chunk.data);
    };
    // Decoding takes far longer per byte than a copy.
    co_await runtime.run_unlocked(kMaxRecordSize, decode_chunk);
  }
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

}  // namespace

Task<Result<void>> load_chunks(Runtime& runtime, SnapshotFileReader& reader,
                               wire::SnapshotChunk& chunk, SnapshotSink& sink) {
  Batch next_batch;
  while (chunk.has_data() || !next_batch.chunks.empty()) {
    Batch batch = std::exchange(next_batch, {});
    std::vector<Task<Result<void>>> tasks;
    tasks.push_back(read_batch(reader, chunk, next_batch));
    for (size_t index = 0; index < kDecoderCount; ++index) {
      tasks.push_back(run_decoder(runtime, sink, batch));
    }
    const std::vector<Result<void>> results =
        co_await collect_all(runtime, std::move(tasks));
    // A decoder leaves its errors to the installers.
    if (results.front().has_error()) co_return results.front();
    for (const PendingChunk& pending : batch.chunks) {
      CO_RETURN_IF_ERROR(pending.install_chunk());
    }
  }
  co_return co_await check_loaded_state(runtime, sink);
}

}  // namespace arenafs::raft
