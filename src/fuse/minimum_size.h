#pragma once

#include <fuse_lowlevel.h>

#include <cstdint>

namespace arenafs::fuse {

// Raises the kernel's size of `node` to at least `size`, which must be
// positive. Then blocks while the last page is locked. Changes no byte.
void send_minimum_size(fuse_session* session, fuse_ino_t node, uint64_t size);

}  // namespace arenafs::fuse
