// Finds the part of its system call in which the caller of a request waits.
#pragma once

#include <sys/types.h>

#include <string>

#include "system/system_runtime.h"

namespace arenafs::fuse {

// All fields are false if the caller's kernel stack is not available.
struct CallPhase {
  bool is_known = false;
  // In a path walk, which holds no inode's lock.
  bool is_in_walk = false;
  // In a function that follows the path walks of a call.
  bool is_after_walk = false;
  // In a rename, also one of io_uring or of the kernel's NFS server.
  bool is_in_rename = false;
  // In access(2), after its path walk.
  bool is_in_access_check = false;
  // The LOOKUP concerns an entry that the kernel already has.
  bool is_in_revalidation = false;
  // In an overlay, which has its mounter's capabilities whatever /proc shows.
  bool is_in_overlay = false;
  // The overlay is copying a lower file to its upper directory.
  bool is_in_copy_up = false;
  // The overlay is checking an entry that it has kept from an earlier call.
  bool is_in_overlay_revalidation = false;
};

// Parses the text of /proc/PID/stack of a thread that waits for a reply.
CallPhase parse_call_phase(const std::string& stack);

// Requires that `thread_id` has an unanswered request, and that
// TimeoutTracker::can_sample() is true.
Task<CallPhase> read_call_phase(SystemRuntime& runtime, pid_t thread_id);

}  // namespace arenafs::fuse
