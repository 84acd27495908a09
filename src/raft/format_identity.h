// Keeps apart the histories that different runs of `arenafs format` have begun.
// They use the same names, terms and indexes, so Raft takes them for one log.
#pragma once

#include "raft/application.h"
#include "raft/core/core_state.h"
#include "raft/storage/log_store.h"

namespace arenafs::raft {

class FormatIdentity {
 public:
  explicit FormatIdentity(const Application& application)
      : application_(application) {}

  // Without a snapshot, takes the id from the log, if its first command is
  // known to be committed. Call it before the replica sends or answers.
  Task<Result<void>> load_from_log(LogStore& log_store, const CoreState& state);

  // Returns Application::get_format_id(), or the last known one.
  uint64_t get_id();

  // kNotPermitted if `request` comes from a replica of another format.
  Result<void> check_request(const CoreState& state,
                             const std::string& sender_name,
                             const wire::Request& request);

  // False for a response that announces a restore from a replica without an id.
  // That one can have taken the term from a replica of another format.
  static bool is_response_usable(const wire::Request& request,
                                 const wire::Response& response);

 private:
  const Application& application_;
  uint64_t id_ = 0;
};

}  // namespace arenafs::raft
