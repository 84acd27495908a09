#pragma once

#include <functional>

#include "base/buffer.h"
#include "base/result.h"
#include "client/session/membership.h"
#include "runtime/task.h"

namespace arenafs {

struct WriteOptions {
  // See SetAttributes.clear_privileges. Takes effect together with the data.
  bool clear_privileges = false;
  // The descriptor has O_APPEND.
  bool has_append_flag = false;
  // The next write continues this one. A release of the write lease waits for
  // the last part, for at most a third of the membership lease.
  bool has_next_part = false;
  // If set, called under the write lease when the offset is not the size of the
  // file. A result of true makes the write an append. kInterrupted fails the
  // write, but not its handle.
  std::function<Task<Result<bool>>()> is_append;
  // If set, called under the write lease with the data and the file's size. Its
  // result is written instead, and no other write comes between the two.
  std::function<Task<Result<Buffer>>(Buffer, uint64_t)> prepare_data;
  // See Client::set_kill_detector().
  CallerId caller_id{};
};

}  // namespace arenafs
