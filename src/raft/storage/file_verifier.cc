#include "raft/storage/file_verifier.h"

#include <spdlog/spdlog.h>

#include "base/counter.h"
#include "raft/storage/snapshot_file.h"

namespace arenafs::raft {
namespace {

// A later snapshot can replace the damaged file.
constexpr Duration kRepeatInterval = 60s;
constexpr Duration kMaxPause = 1s;
constexpr int kPauseFactor = 2;
// A single failed read is no reason to empty the directory.
constexpr int kMaxAttemptCount = 3;

}  // namespace

void FileVerifier::request_verification(uint64_t log_index) {
  if (requested_index_ == 0) requested_index_ = log_index;
  requested_.notify_one();
}

Task<void> FileVerifier::run_verification_loop() {
  while (true) {
    if (requested_index_ == 0) {
      co_await requested_.wait(problem_.empty() ? kNoDeadline
                                                : context_.runtime.get_time() +
                                                      kRepeatInterval);
    }
    running_index_ = std::exchange(requested_index_, 0);
    Result<void> result;
    for (int attempt_count = 0; attempt_count < kMaxAttemptCount;
         ++attempt_count) {
      result = co_await verify_snapshot();
      if (!result.has_error()) result = co_await verify_log();
      if (!result.has_error()) break;
    }
    COUNT_EVENT("raft.files_verified");
    running_index_ = 0;
    problem_.clear();
    if (!result.has_error()) continue;
    COUNT_EVENT("raft.file_damage_found");
    problem_ = fmt::format(
        "a file is damaged: take a backup, then restart this replica with an "
        "empty directory while the others run, or restore the backup if it is "
        "the only one: {}",
        result.get_error().message);
    spdlog::error("{}", problem_);
  }
}

Task<Result<void>> FileVerifier::verify_snapshot() {
  if (!context_.has_snapshot) co_return {};
  SnapshotFileReader reader(context_.directory);
  wire::SnapshotChunk chunk;
  do {
    const TimePoint start_time = context_.runtime.get_time();
    CO_RETURN_IF_ERROR(co_await reader.read_chunk(chunk));
    co_await pause_after_step(start_time);
  } while (chunk.has_data());
  co_return {};
}

Task<Result<void>> FileVerifier::verify_log() {
  for (const uint64_t number : context_.log_store.list_segments()) {
    uint64_t offset = 0;
    do {
      const TimePoint start_time = context_.runtime.get_time();
      CO_ASSIGN_OR_RETURN(
          offset, co_await context_.log_store.verify_records(number, offset));
      co_await pause_after_step(start_time);
    } while (offset != 0);
  }
  co_return {};
}

Task<void> FileVerifier::pause_after_step(TimePoint start_time) {
  const Duration elapsed = context_.runtime.get_time() - start_time;
  co_await context_.runtime.sleep_for(
      std::min(kPauseFactor * elapsed, kMaxPause));
}

}  // namespace arenafs::raft
