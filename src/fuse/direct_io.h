// Lets the kernel map handles shared although they bypass the page cache.
#pragma once

#include <fuse_lowlevel.h>

namespace arenafs::fuse {

// Call it from the INIT callback. Requests shared mappings of direct handles,
// and returns whether the kernel supports them.
bool negotiate_direct_io(fuse_conn_info& connection);

}  // namespace arenafs::fuse
