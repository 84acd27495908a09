#pragma once

#include <fuse_lowlevel.h>

#include "base/units.h"

namespace arenafs::fuse {

// A reply to GETATTR whose timeout is valid only until a deadline.
struct GuardedReply {
  int device_descriptor = -1;
  // The `unique` field of the request's header.
  uint64_t request_id = 0;
  struct stat status {};
  Duration timeout{};
  // On CLOCK_BOOTTIME.
  TimePoint deadline;
};

// As fuse_reply_attr(). If the process is stopped or frozen past the deadline
// at any point before the write, a timer's signal sets the timeout to zero.
int send_guarded_reply(fuse_req_t request, const GuardedReply* reply);

}  // namespace arenafs::fuse
