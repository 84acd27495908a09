// The arguments of a write system call that WRITE requests omit.
#pragma once

#include <sys/types.h>

#include <array>
#include <cstdint>
#include <optional>
#include <vector>

#include "base/buffer.h"
#include "base/identifiers.h"
#include "fuse/call_inspector.h"

namespace arenafs::fuse {

struct WriteCall {
  // Of all buffers, or zero if unknown. The kernel splits a call into requests
  // of 256 pages.
  uint64_t length = 0;
  // Set by RWF_APPEND and RWF_NOAPPEND, which override O_APPEND.
  std::optional<bool> is_append;
};

// The parts of a WRITE request that identify its call.
struct WriteRequest {
  WriteRequest(pid_t caller_id, InodeId target_id, uint64_t kernel_offset,
               ByteSpan data);

  pid_t thread_id;
  InodeId inode_id;
  uint64_t offset;
  uint64_t length;
  // The start of the data.
  std::array<std::byte, 128> prefix{};
};

// Returns how many bytes of a call of `length` the kernel writes at most, if
// the first goes to `offset`.
uint64_t limit_call_length(pid_t thread_id, uint64_t offset, uint64_t length);

// Returns the descriptors to which the call can write, or nothing if they are
// unknown. Can block.
std::vector<int> list_written_descriptors(pid_t thread_id,
                                          const SystemCall& system_call);

// Interprets a write(2) or pwrite(2), and returns nothing for other calls.
std::optional<WriteCall> decode_simple_call(const SystemCall& system_call);

// Interprets `system_call`, in which the caller of `request` waits for the
// reply. Can block. Returns nothing if the call can have flags that the daemon
// cannot read.
std::optional<WriteCall> read_write_call(const WriteRequest& request,
                                         const SystemCall& system_call);

}  // namespace arenafs::fuse
