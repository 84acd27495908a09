#pragma once

namespace arenafs {

// Makes room for 16,384 descriptors, or for RLIMIT_NOFILE if that is lower.
// Call it before a daemon serves. Otherwise each doubling of the table blocks a
// call such as accept(2) for an RCU grace period, under the runtime's lock.
void reserve_descriptor_table();

}  // namespace arenafs
