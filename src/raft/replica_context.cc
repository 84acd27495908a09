#include "raft/replica_context.h"

#include <spdlog/spdlog.h>

#include "base/counter.h"

namespace arenafs::raft {

ReplicaContext::ReplicaContext(Runtime& runtime, ReplicaOptions options,
                               Application& application)
    : runtime(runtime),
      options(std::move(options)),
      application(application),
      directory(runtime.get_storage(), this->options),
      log_store(directory, this->options.segment_size),
      core_updated(runtime) {}

Core& ReplicaContext::update_core() {
  core->set_time(runtime.get_time());
  core_updated.notify_one();
  return *core;
}

void ReplicaContext::fail_storage(const Error& error) {
  if (storage_error) return;
  COUNT_EVENT("raft.storage_failed");
  storage_error =
      make_error(ErrorCode::kUnavailable,
                 "the storage of replica {} has failed; restart it: {}",
                 options.name, error.message);
  spdlog::error("{}", storage_error->message);
  update_core().stop_participating();
}

Task<Result<void>> ReplicaContext::record_damage() {
  if (!is_marked_complete || !core->get_state().self.is_incomplete)
    co_return {};
  CO_RETURN_IF_ERROR(co_await directory.mark_incomplete());
  is_marked_complete = false;
  co_return {};
}

}  // namespace arenafs::raft
