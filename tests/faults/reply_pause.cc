// An LD_PRELOAD library that stops a mount at a FUSE reply with a timeout.
//
// The file $ARENAFS_PAUSE_TRIGGER holds "MOMENT KIND INODE PID". At the first
// reply of KIND ("entry" or "attributes") that lets the kernel cache INODE, the
// library removes the file, sends SIGCONT to PID unless that is 0, and stops
// the process "before" or "after" the write.
//
// If $ARENAFS_EXTEND_TIMEOUTS is set, each timeout lasts an hour longer than
// the mount intends, as if the machine had been suspended for that long.

#include <linux/fuse.h>
#include <sys/syscall.h>
#include <sys/uio.h>
#include <unistd.h>

#include <csignal>
#include <cstdlib>
#include <fstream>
#include <optional>
#include <string>

namespace {

// Lets the continued process reach its CPU.
constexpr useconds_t kContinueDelayMicroseconds = 10000;

struct CachedItem {
  std::string kind;
  uint64_t inode_id = 0;
};

// Also extends the item's timeout, if that is requested.
std::optional<CachedItem> find_cached_item(const iovec* vectors, int count) {
  static const uint64_t extension_seconds =
      secure_getenv("ARENAFS_EXTEND_TIMEOUTS") == nullptr ? 0 : 3600;
  if (count != 2 || vectors[0].iov_len != sizeof(fuse_out_header)) return {};
  if (vectors[1].iov_len == sizeof(fuse_entry_out)) {
    auto& entry = *static_cast<fuse_entry_out*>(vectors[1].iov_base);
    if (entry.entry_valid_nsec != 0) {
      entry.entry_valid += extension_seconds;
      return {{"entry", entry.attr.ino}};
    }
  } else if (vectors[1].iov_len == sizeof(fuse_attr_out)) {
    auto& reply = *static_cast<fuse_attr_out*>(vectors[1].iov_base);
    if (reply.attr_valid_nsec != 0) {
      reply.attr_valid += extension_seconds;
      return {{"attributes", reply.attr.ino}};
    }
  }
  return {};
}

// Returns the moment of the pause, or an empty string.
std::string consume_trigger(const CachedItem& item) {
  static const char* const path = secure_getenv("ARENAFS_PAUSE_TRIGGER");
  std::string moment;
  CachedItem expected;
  pid_t continued_id = 0;
  if (path == nullptr ||
      !(std::ifstream(path) >> moment >> expected.kind >> expected.inode_id >>
        continued_id) ||
      item.kind != expected.kind || item.inode_id != expected.inode_id ||
      unlink(path) != 0) {
    return {};
  }
  if (continued_id != 0) {
    kill(continued_id, SIGCONT);
    usleep(kContinueDelayMicroseconds);
  }
  return moment;
}

}  // namespace

// The parameter names of the C library are reserved identifiers.
// NOLINTNEXTLINE(readability-inconsistent-declaration-parameter-name)
extern "C" ssize_t writev(int descriptor, const iovec* vectors, int count) {
  const std::optional<CachedItem> item = find_cached_item(vectors, count);
  const std::string moment = item ? consume_trigger(*item) : "";
  if (moment == "before") raise(SIGSTOP);
  const ssize_t result = syscall(SYS_writev, descriptor, vectors, count);
  if (moment == "after") raise(SIGSTOP);
  return result;
}
