#pragma once

#include "fuse/request.h"

namespace arenafs::fuse {

// The kernel applies the attributes in a reply to SETATTR or LINK even over
// newer ones. This orders such a reply with the refreshes of KernelInodes. It
// must exist until the reply is written.
class InodeOverwrite {
 public:
  InodeOverwrite(const Request& request, fuse_ino_t node)
      : file_system_(request.get_file_system()),
        node_(node),
        thread_id_(request.get_context().pid) {}
  InodeOverwrite(const InodeOverwrite&) = delete;
  InodeOverwrite& operator=(const InodeOverwrite&) = delete;
  ~InodeOverwrite();

  // Awaits `mutation`, and returns the attributes for the reply.
  // `fields` has the FUSE_SET_ATTR_ flags of what it sets.
  Task<Result<proto::Attributes>> run_mutation(
      Task<Result<proto::Attributes>> mutation, int fields);

 private:
  FileSystem& file_system_;
  fuse_ino_t node_;
  pid_t thread_id_;
  bool has_begun_ = false;
};

}  // namespace arenafs::fuse
