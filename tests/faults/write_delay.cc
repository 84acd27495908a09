// An LD_PRELOAD library that imitates slow threads around a buffered write.
//
// While the file $ARENAFS_WRITE_DELAY/hold exists, the library withholds the
// next WRITE of a system call, as if its caller had been preempted, and creates
// the file `held`. The first request after the removal of `hold` releases it.
// While the file `slow` exists, each invalidation of pages starts 2 s late.
// If the file `late` exists at a WRITE, its reply is delayed by the number of
// seconds in that file.

#include <fcntl.h>
#include <linux/fuse.h>
#include <sys/stat.h>
#include <sys/syscall.h>
#include <sys/uio.h>
#include <unistd.h>

#include <algorithm>
#include <atomic>
#include <cerrno>
#include <cstdlib>
#include <fstream>
#include <span>
#include <string>
#include <thread>
#include <utility>

namespace {

constexpr useconds_t kInvalidationDelayMicroseconds = 2'000'000;

std::atomic<uint64_t> late_request_id = 0;

std::string get_path(const char* name) {
  static const char* const directory = secure_getenv("ARENAFS_WRITE_DELAY");
  return std::string(directory) + "/" + name;
}

bool has_file(const char* name) {
  return access(get_path(name).c_str(), F_OK) == 0;
}

bool is_fuse_device(int descriptor) {
  struct statx status {};
  statx(descriptor, "", AT_EMPTY_PATH | AT_STATX_DONT_SYNC, 0, &status);
  return status.stx_rdev_major == 10 && status.stx_rdev_minor == 229;
}

bool is_write_of_call(const void* request) {
  const auto* header = static_cast<const fuse_in_header*>(request);
  return header->opcode == FUSE_WRITE &&
         (reinterpret_cast<const fuse_write_in*>(header + 1)->write_flags &
          FUSE_WRITE_CACHE) == 0;
}

bool is_page_invalidation(const iovec* vectors, int count) {
  return count >= 2 && vectors[0].iov_len == sizeof(fuse_out_header) &&
         static_cast<fuse_out_header*>(vectors[0].iov_base)->error ==
             FUSE_NOTIFY_INVAL_INODE &&
         static_cast<fuse_notify_inval_inode_out*>(vectors[1].iov_base)->off >=
             0;
}

ssize_t send_late_reply(int descriptor, std::span<const iovec> vectors) {
  std::string reply;
  for (const iovec& vector : vectors)
    reply.append(static_cast<const char*>(vector.iov_base), vector.iov_len);
  std::thread([descriptor, reply] {
    useconds_t seconds = 0;
    std::ifstream(get_path("late")) >> seconds;
    usleep(seconds * 1'000'000);
    syscall(SYS_write, descriptor, reply.data(), reply.size());
  }).detach();
  return std::ssize(reply);
}

}  // namespace

// The parameter names of the C library are reserved identifiers.
// NOLINTBEGIN(readability-inconsistent-declaration-parameter-name)
extern "C" ssize_t read(int descriptor, void* buffer, size_t size) {
  if (!is_fuse_device(descriptor))
    return syscall(SYS_read, descriptor, buffer, size);
  // The daemon reads one request at a time.
  static std::string held_request;
  auto* const bytes = static_cast<char*>(buffer);
  if (!held_request.empty() && !has_file("hold")) {
    return std::ranges::copy(std::exchange(held_request, {}), bytes).out -
           bytes;
  }
  const ssize_t length = syscall(SYS_read, descriptor, buffer, size);
  if (length <= 0 || !is_write_of_call(buffer)) return length;
  if (has_file("late"))
    late_request_id = static_cast<fuse_in_header*>(buffer)->unique;
  if (!has_file("hold")) return length;
  held_request.assign(bytes, length);
  std::ofstream(get_path("held")).close();
  errno = EAGAIN;
  return -1;
}

extern "C" ssize_t writev(int descriptor, const iovec* vectors, int count) {
  if (is_fuse_device(descriptor)) {
    const auto& header = *static_cast<fuse_out_header*>(vectors[0].iov_base);
    if (header.unique != 0 && header.unique == late_request_id)
      return send_late_reply(descriptor, std::span(vectors, count));
    if (is_page_invalidation(vectors, count) && has_file("slow"))
      usleep(kInvalidationDelayMicroseconds);
  }
  return syscall(SYS_writev, descriptor, vectors, count);
}
// NOLINTEND(readability-inconsistent-declaration-parameter-name)
