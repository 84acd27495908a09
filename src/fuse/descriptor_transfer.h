#pragma once

#include <span>

#include "base/result.h"
#include "shared_cache/file_control.h"

namespace arenafs::fuse {

// Sends the memfds `descriptors` to the socket of `transfer`, and completes it
// for the reply. `thread_id` is the caller of the ioctl. Never waits for it.
Result<void> send_descriptors(pid_t thread_id, std::span<const int> descriptors,
                              shared_cache::DescriptorTransfer& transfer);

// Whether the thread has the daemon's namespace of the type `name`, as in
// /proc/PID/ns. True if the kernel has no such type.
bool has_own_namespace(pid_t thread_id, const char* name);

}  // namespace arenafs::fuse
