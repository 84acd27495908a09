#pragma once

#include <span>

#include "preload/process_state.h"

namespace arenafs::preload {

// One call of the program, with the arguments of the *at(2) functions.
struct PathCall {
  int directory = -1;
  const char* path = nullptr;
  shared_cache::WalkOptions options;
  bool allows_empty_path = false;
  // For access(2).
  bool uses_real_ids = false;
  // What the call needs of R_OK and X_OK. Requires WalkGoal::kAccess.
  uint32_t required_access = 0;
  // If the path exists, the kernel completes the call.
  bool is_shortened = false;
  // Receives PathWalk::content.
  std::span<char> content_buffer;
};

enum class Resolution { kFound, kAbsent, kUnknown };

// Whether the library serves that mount. Both can change errno.
bool is_served_mount(uint64_t mount_id);
bool is_directory_on_mount(int descriptor);

// Answers one call from the shared tables. It holds a ProcessState.
class PathResolver {
 public:
  // A result other than kUnknown was true at one instant during this function,
  // and is what the kernel would have answered then. Keeps errno.
  Resolution resolve_call(const PathCall& call);
  // Call it before a call that can block, such as the open of a FIFO.
  void end_changes() { lock_.end_changes(); }

  // The rest is valid after kFound.
  ProcessState& get_state() const { return *lock_.get_state(); }
  shared_cache::PathWalk walk;
  // Of the walk's first directory. Only its identity is current.
  struct statx start_status;
  // The path of that directory. Empty if it is `PathCall::directory`.
  MountPoint mount_point;
  size_t content_size = 0;

 private:
  enum class Step { kDone, kRequestRecords, kRestart };

  // Sets `path_` to the part below the start.
  bool locate_start();
  bool select_mount_point();
  Step read_table();
  // Returns whether `mount` has the table of the caller's credentials.
  bool attach_to_mount(Mount& mount);
  Step run_walk(const Mount& mount, bool may_request);

  StateLock lock_;
  const PathCall* call_ = nullptr;
  shared_cache::WalkOptions options_;
  Resolution resolution_{};
  std::string_view path_;
  std::array<char, shared_cache::kMaxPathLength> link_path_;
};

}  // namespace arenafs::preload
