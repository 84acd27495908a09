#pragma once

#include "base/result.h"
#include "config/config.h"
#include "net/credentials.h"
#include "system/descriptor.h"

namespace arenafs {

// Marks a member's name as in use on this machine. Both marks need the member's
// key and no privilege, so no other user can block a mount.
struct NameLock {
  // Has a shared lock, which every user of the same file sees.
  Descriptor key_file;
  // Named after the key. Root and the same user see it in /proc, whichever copy
  // of the key they have.
  Descriptor memory_file;
};

// If `must_be_unused`, fails with kBusy unless every earlier NameLock of the
// same member ends within 5 s.
Result<NameLock> lock_member_name(const Config& config,
                                  const Credentials& credentials,
                                  bool must_be_unused);

}  // namespace arenafs
