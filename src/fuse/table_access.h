// Decides which threads may map a table of the preload library.
#pragma once

#include <sys/types.h>

#include <optional>
#include <string_view>

namespace arenafs::fuse {

// Whether the kernel would show the thread all that a table of the mount with
// the st_dev `device` can hold for its IDs. Can block.
bool can_use_table(pid_t thread_id, dev_t device);

// `label` is the content of /proc/PID/attr/current.
bool is_unconfined_label(std::string_view label);

}  // namespace arenafs::fuse
