// Lets the kernel map handles shared although they bypass the page cache.
#pragma once

#include <fuse_lowlevel.h>

#include <span>

namespace arenafs::fuse {

// Call it from the INIT callback. Requests shared mappings of direct handles,
// and returns whether the kernel supports them.
bool negotiate_direct_io(fuse_conn_info& connection);

// Call it with each reply before it is written. Adds to the INIT reply what
// libfuse cannot.
void amend_init_reply(std::span<const iovec> reply);

}  // namespace arenafs::fuse
