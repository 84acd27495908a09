// Answers the two requests that a path walk sends for each origin, on the
// reader's thread and without a task, if their handlers would not wait.
#pragma once

#include "fuse/request.h"

namespace arenafs::fuse {

// These return false if the ordinary handler must answer `request`. They
// release the runtime's lock during the reply.
bool try_reply_origin_attributes(Request request, fuse_ino_t node);
bool try_reply_absent_acl(Request request, fuse_ino_t node);

}  // namespace arenafs::fuse
