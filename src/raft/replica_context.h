#pragma once

#include <optional>

#include "raft/application.h"
#include "raft/core/core.h"
#include "raft/format_identity.h"
#include "raft/storage/log_store.h"
#include "runtime/runtime.h"
#include "runtime/synchronization.h"

namespace arenafs::raft {

// What the parts of a Replica share.
struct ReplicaContext {
  ReplicaContext(Runtime& runtime, ReplicaOptions options,
                 Application& application);

  // Returns the core with its time updated, and schedules advance_state().
  Core& update_core();
  // Takes the replica out of the group until its process restarts.
  void fail_storage(const Error& error);
  // Must precede each change of the log or the snapshot, which can erase the
  // traces of damage. Until then, an operator can still put a file back.
  Task<Result<void>> record_damage();

  Runtime& runtime;
  const ReplicaOptions options;
  Application& application;
  Directory directory;
  LogStore log_store;
  FormatIdentity format{application};
  // Empty until the replica has started.
  std::optional<Core> core;
  std::optional<Error> storage_error;
  // The application has not yet loaded the snapshot at the applied index.
  bool is_restoring = false;
  bool is_marked_complete = false;
  bool has_snapshot = false;
  Condition core_updated;
};

}  // namespace arenafs::raft
