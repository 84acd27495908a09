// An LD_PRELOAD library that holds one FUSE reply of a mount, as if its caller
// had to wait for a CPU. Other replies overtake it.
//
// The file $ARENAFS_DELAY_TRIGGER holds an inode number. At the first reply
// with an entry of that inode, the library empties the file. It writes the
// reply once the file has been removed.

#include <linux/fuse.h>
#include <sys/syscall.h>
#include <sys/uio.h>
#include <unistd.h>

#include <cstdlib>
#include <cstring>
#include <fstream>
#include <thread>

namespace {

constexpr useconds_t kPollIntervalMicroseconds = 1000;

struct EntryReply {
  fuse_out_header header;
  fuse_entry_out entry;
};

// Returns false if the caller must write the reply.
bool try_hold_reply(int descriptor, const EntryReply& reply) {
  static const char* const path = secure_getenv("ARENAFS_DELAY_TRIGGER");
  if (path == nullptr || reply.header.len != sizeof(reply)) return false;
  uint64_t inode_id = 0;
  if (!(std::ifstream(path) >> inode_id) || inode_id != reply.entry.attr.ino ||
      truncate(path, 0) != 0) {
    return false;
  }
  std::thread([=] {
    while (access(path, F_OK) == 0) usleep(kPollIntervalMicroseconds);
    syscall(SYS_write, descriptor, &reply, sizeof(reply));
  }).detach();
  return true;
}

}  // namespace

// The parameter names of the C library are reserved identifiers.
// NOLINTNEXTLINE(readability-inconsistent-declaration-parameter-name)
extern "C" ssize_t writev(int descriptor, const iovec* vectors, int count) {
  if (count == 2 && vectors[0].iov_len == sizeof(fuse_out_header) &&
      vectors[1].iov_len == sizeof(fuse_entry_out) &&
      try_hold_reply(descriptor,
                     {*static_cast<fuse_out_header*>(vectors[0].iov_base),
                      *static_cast<fuse_entry_out*>(vectors[1].iov_base)})) {
    return sizeof(EntryReply);
  }
  return syscall(SYS_writev, descriptor, vectors, count);
}

// NOLINTNEXTLINE(readability-inconsistent-declaration-parameter-name)
extern "C" ssize_t write(int descriptor, const void* data, size_t size) {
  EntryReply reply{};
  if (size == sizeof(reply)) {
    std::memcpy(&reply, data, size);
    if (try_hold_reply(descriptor, reply)) return sizeof(reply);
  }
  return syscall(SYS_write, descriptor, data, size);
}
