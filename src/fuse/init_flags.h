// Negotiates the protocol flags that libfuse 3.14 does not know.
#pragma once

#include <linux/fuse.h>
#include <sys/uio.h>

#include <cstdint>
#include <span>
#include <string>

namespace arenafs::fuse {

uint64_t get_offered_flags(const fuse_init_in& arguments);

// Call it while INIT is processed. `flag` is a FUSE_ constant of linux/fuse.h.
// Returns whether the kernel offers it.
bool enable_init_flag(uint64_t flag);
bool is_init_flag_enabled(uint64_t flag);

// Both are empty before INIT. `reply` has no header.
struct InitExchange {
  std::string request;
  std::string reply;
};
const InitExchange& get_init_exchange();

// Call it with every reply. Adds the enabled flags to that of INIT.
void amend_init_reply(std::span<const iovec> reply);

}  // namespace arenafs::fuse
