#include "metadata_server/checkpoint_table.h"

#include <algorithm>

#include "base/counter.h"
#include "protocol/limits.h"

namespace arenafs::metadata_server {
namespace {

// An open checkpoint holds a copy of every unread row that changes.
constexpr size_t kMaxCheckpointCount = 4;
constexpr Duration kIdleTimeout = 10s;

}  // namespace

void CheckpointTable::record_command(const proto::Command& command) {
  if (checkpoints_.empty() && !command.has_open_checkpoint()) return;
  const TimePoint now = runtime_.get_time();
  std::erase_if(checkpoints_, [now](const auto& entry) {
    return now - entry.second.last_use_time > kIdleTimeout;
  });
  if (!command.has_open_checkpoint()) return;
  if (checkpoints_.size() == kMaxCheckpointCount) {
    COUNT_EVENT("metadata_server.checkpoint_evicted");
    checkpoints_.erase(std::min_element(
        checkpoints_.begin(), checkpoints_.end(),
        [](const auto& left, const auto& right) {
          return left.second.last_use_time < right.second.last_use_time;
        }));
  }
  checkpoints_[state_.get_applied_index()] = {
      std::make_shared<CheckpointReader>(runtime_, readers_, state_), now};
  checkpoint_opened_.notify_all();
}

Task<Result<proto::CheckpointChunk>> CheckpointTable::read_checkpoint(
    Role role, const proto::ReadCheckpoint& request) {
  if (role != Role::kAdministrator && role != Role::kScrubber) {
    COUNT_EVENT("metadata_server.access_denied");
    co_return make_error(ErrorCode::kAccessDenied,
                         "role={} may not send read_checkpoint", role);
  }
  const TimePoint deadline = runtime_.get_time() + kMaxServerWait;
  while (state_.get_applied_index() < request.log_index() &&
         runtime_.get_time() < deadline) {
    co_await checkpoint_opened_.wait(deadline);
  }
  const auto entry = checkpoints_.find(request.log_index());
  if (entry == checkpoints_.end()) {
    co_return make_error(ErrorCode::kNotFound,
                         "no checkpoint at log_index={}: applied_index={}",
                         request.log_index(), state_.get_applied_index());
  }
  Checkpoint& checkpoint = entry->second;
  checkpoint.last_use_time = runtime_.get_time();
  proto::CheckpointChunk response;
  if (request.mode() == proto::ReadCheckpoint::PROBE) co_return response;
  const std::shared_ptr<CheckpointReader> reader = checkpoint.reader;
  std::optional<std::string> chunk = co_await reader->read_chunk();
  if (!chunk) {
    response.set_digest(reader->get_digest());
    checkpoints_.erase(request.log_index());
  } else if (request.mode() == proto::ReadCheckpoint::READ) {
    response.set_chunk(std::move(*chunk));
  }
  co_return std::move(response);
}

}  // namespace arenafs::metadata_server
