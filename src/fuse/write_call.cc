#include "fuse/write_call.h"

#include <sys/syscall.h>
#include <sys/uio.h>

#include <climits>
#include <vector>

namespace arenafs::fuse {
namespace {

// RWF_NOAPPEND, from Linux 6.9.
constexpr uint64_t kNoAppendFlag = 0x20;

// Returns zero if the array of `vector_count` iovecs is unreadable.
uint64_t read_total_length(pid_t thread_id, uint64_t address,
                           uint64_t vector_count) {
  std::vector<iovec> vectors(std::min<uint64_t>(vector_count, IOV_MAX));
  const iovec local{vectors.data(), vectors.size() * sizeof(iovec)};
  const iovec remote{reinterpret_cast<void*>(address), local.iov_len};
  if (process_vm_readv(thread_id, &local, 1, &remote, 1, 0) < 0) return 0;
  uint64_t length = 0;
  for (const iovec& vector : vectors) length += vector.iov_len;
  return length;
}

}  // namespace

WriteCall read_write_call(pid_t thread_id, const SystemCall& system_call) {
  const int64_t number = system_call.number;
  const auto& arguments = system_call.arguments;
  WriteCall call;
  if (number == SYS_write || number == SYS_pwrite64) {
    call.length = arguments[2];
  } else if (number == SYS_writev || number == SYS_pwritev ||
             number == SYS_pwritev2) {
    call.length = read_total_length(thread_id, arguments[1], arguments[2]);
  }
  const uint64_t flags = number == SYS_pwritev2 ? arguments[5] : 0;
  if ((flags & (RWF_APPEND | kNoAppendFlag)) != 0) {
    call.is_append = (flags & RWF_APPEND) != 0;
  }
  return call;
}

}  // namespace arenafs::fuse
