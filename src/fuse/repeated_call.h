#pragma once

#include <google/protobuf/message_lite.h>

#include "fuse/request.h"

namespace arenafs::fuse {

// Recognizes the kernel's only retry of a call that got kStaleInode because the
// permissions had changed, for a caller outside the daemon's PID namespace.
// Permissions that change during both attempts will probably change back.
class RepeatedCall {
 public:
  // `mutation` identifies the call.
  RepeatedCall(Request request, const google::protobuf::MessageLite& mutation);

  // Call it after kStaleInode. Returns true, after a delay, to check the
  // permissions again, and false to give that error to the kernel.
  Task<bool> wait_for_retry();

 private:
  FileSystem& file_system_;
  std::optional<size_t> key_;
  TimePoint deadline_ = TimePoint::min();
};

}  // namespace arenafs::fuse
