#pragma once

#include <cstdint>
#include <functional>

#include "history/history.pb.h"

namespace arenafs::history {

struct ExecutionContext {
  // The test directory, which holds the groups.
  int directory_descriptor;
  uint64_t group_id;
  std::function<int64_t()> get_time_ns;
  // Appends the record, as it is now, to the history.
  std::function<void()> save_record;
  // Runs between the calls on an open descriptor.
  std::function<void()> delay;
};

// Makes the system calls that `record` describes and stores their results in
// it. A WRITE calls fsync if `record.has_fsync()`.
void execute_operation(const ExecutionContext& context, Record& record);

}  // namespace arenafs::history
