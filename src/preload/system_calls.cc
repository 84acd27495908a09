#include "preload/system_calls.h"

#include <dlfcn.h>
#include <fcntl.h>
#include <sys/mman.h>
#include <sys/resource.h>
#include <sys/syscall.h>
#include <unistd.h>

#include <algorithm>
#include <atomic>
#include <cerrno>
#include <charconv>
#include <cstring>
#include <ctime>

#include "preload/fork_deferral.h"

namespace arenafs::preload {
namespace {

constexpr uintptr_t kMinPageSize = 4096;
// Higher numbers would enlarge the descriptor table, which each fork copies.
constexpr rlim_t kDescriptorRangeEnd = 1024;

constexpr rlim_t kDescriptorRangeSize = 160;
// The library's share of the limit.
constexpr rlim_t kDescriptorDivisor = 8;

constinit std::atomic<rlim_t> private_descriptor_count;

using ClockFunction = int (*)(clockid_t, timespec*);
// libc's own needs no system call. Another library, such as libfaketime, can
// replace the symbol.
constinit std::atomic<ClockFunction> read_clock;

__attribute__((constructor)) void find_clock_function() {
  if (void* const library = dlopen("libc.so.6", RTLD_LAZY | RTLD_NOLOAD)) {
    read_clock =
        reinterpret_cast<ClockFunction>(dlsym(library, "clock_gettime"));
  }
}

rlim_t read_descriptor_limit() {
  rlimit limit{};
  getrlimit(RLIMIT_NOFILE, &limit);
  return limit.rlim_cur;
}

// Of the main thread's frames and of the program break, when the library was
// loaded.
constinit uintptr_t initial_frame = 0;
constinit uintptr_t initial_break = UINTPTR_MAX;

__attribute__((constructor)) void record_initial_addresses() {
  initial_frame = reinterpret_cast<uintptr_t>(__builtin_frame_address(0));
  initial_break = reinterpret_cast<uintptr_t>(sbrk(0));
}

// The kernel keeps other mappings further from the main stack.
constexpr uintptr_t kMaxStackDepth = 1024 * 1024;

// Whether the program has protected a part of the heap or of the main stack.
constinit std::atomic<bool> has_protected_memory;

// Most paths are there, so a call on another file system needs no probe.
bool is_on_heap_or_main_stack(uintptr_t address) {
  const auto frame = reinterpret_cast<uintptr_t>(__builtin_frame_address(0));
  return (address >= initial_break &&
          address < reinterpret_cast<uintptr_t>(sbrk(0))) ||
         (address >= frame && address < initial_frame &&
          initial_frame - frame < kMaxStackDepth);
}

// `advice` makes the kernel handle the page faults of that access, or fail.
bool populate_memory(const void* address, size_t size, int advice) {
  const auto start = reinterpret_cast<uintptr_t>(address);
  return syscall(SYS_madvise, start - start % kMinPageSize,
                 size + start % kMinPageSize, advice) == 0;
}

}  // namespace

int64_t read_time_ns() {
  timespec time{};
  const auto function = read_clock.load(std::memory_order_relaxed);
  if ((function != nullptr
           ? function(CLOCK_BOOTTIME, &time)
           : syscall(SYS_clock_gettime, CLOCK_BOOTTIME, &time)) != 0) {
    return INT64_MAX;
  }
  return time.tv_sec * 1'000'000'000 + time.tv_nsec;
}

bool is_readable_memory(const void* address, size_t size) {
  return populate_memory(address, size, MADV_POPULATE_READ);
}

bool is_writable_memory(void* address, size_t size) {
  return populate_memory(address, size, MADV_POPULATE_WRITE);
}

void record_protection(uintptr_t address, size_t size) {
  const auto is_overlapping = [&](uintptr_t start, uintptr_t end) {
    return address < end && address + size + kMinPageSize > start;
  };
  if (is_overlapping(initial_break, reinterpret_cast<uintptr_t>(sbrk(0))) ||
      is_overlapping(initial_frame - kMaxStackDepth, initial_frame)) {
    has_protected_memory = true;
  }
}

size_t measure_string(const char* text, size_t max_length) {
  for (size_t length = 0; length <= max_length;) {
    const uintptr_t address = reinterpret_cast<uintptr_t>(text) + length;
    if ((has_protected_memory || !is_on_heap_or_main_stack(address)) &&
        !is_readable_memory(text + length, 1))
      break;
    const size_t page_rest = kMinPageSize - address % kMinPageSize;
    const size_t part_length = strnlen(text + length, page_rest);
    length += part_length;
    if (part_length < page_rest && length <= max_length) return length;
  }
  return SIZE_MAX;
}

void* map_memory(void* address, size_t size, int protection, int flags,
                 int descriptor) {
  const int64_t result =
      syscall(SYS_mmap, address, size, protection, flags, descriptor, off_t{0});
  // NOLINTNEXTLINE(performance-no-int-to-ptr)
  return result == -1 ? nullptr : reinterpret_cast<void*>(result);
}

void* map_unforked_memory(size_t size) {
  void* const address = map_memory(nullptr, size, PROT_READ | PROT_WRITE,
                                   MAP_PRIVATE | MAP_ANONYMOUS);
  if (address == nullptr ||
      syscall(SYS_madvise, address, size, MADV_WIPEONFORK) == 0)
    return address;
  syscall(SYS_munmap, address, size);
  return nullptr;
}

bool read_cached_status(int directory, const char* path, struct statx& status) {
  return syscall(SYS_statx, directory, path,
                 AT_EMPTY_PATH | AT_STATX_DONT_SYNC | AT_NO_AUTOMOUNT,
                 STATX_BASIC_STATS | STATX_MNT_ID, &status) == 0 &&
         (status.stx_mask & STATX_MNT_ID) != 0;
}

std::array<char, 40> make_descriptor_path(int descriptor) {
  if (descriptor == AT_FDCWD) return {"/proc/thread-self/cwd"};
  std::array<char, 40> path{"/proc/thread-self/fd/"};
  std::to_chars(path.data() + std::strlen(path.data()), &path.back(),
                descriptor);
  return path;
}

int open_descriptor(int directory, const char* path, int flags) {
  return syscall(SYS_openat, directory, path, flags | O_CLOEXEC, 0);
}

void close_descriptor(int number) {
  if (number >= 0) syscall(SYS_close, number);
}

SignalDeferral::SignalDeferral() {
  sigset_t signals;
  sigemptyset(&signals);
  const int saved_errno = errno;
  for (int number = 1; number < NSIG; ++number) {
    struct sigaction action {};
    if (sigaction(number, nullptr, &action) == 0 &&
        action.sa_handler != SIG_DFL && action.sa_handler != SIG_IGN)
      sigaddset(&signals, number);
  }
  errno = saved_errno;
  // The kernel ends a program that has blocked the signal of its own fault.
  for (const int number : {SIGBUS, SIGFPE, SIGILL, SIGSEGV, SIGSYS, SIGTRAP})
    sigdelset(&signals, number);
  pthread_sigmask(SIG_BLOCK, &signals, &old_mask_);
}

SignalDeferral::~SignalDeferral() {
  const int saved_errno = errno;
  pthread_sigmask(SIG_SETMASK, &old_mask_, nullptr);
  errno = saved_errno;
}

bool PrivateDescriptor::has_free_number() {
  return private_descriptor_count <
         read_descriptor_limit() / kDescriptorDivisor;
}

void PrivateDescriptor::forget_number() {
  if (number_ == 0) return;
  if (is_fork_pending()) former_number_ = number_.load();
  --private_descriptor_count;
  number_ = 0;
}

bool PrivateDescriptor::adopt_descriptor(int number) {
  const rlim_t end = std::min(read_descriptor_limit(), kDescriptorRangeEnd);
  const int duplicate = syscall(SYS_fcntl, number, F_DUPFD_CLOEXEC,
                                end - std::min(kDescriptorRangeSize, end / 4));
  close_descriptor(number);
  struct statx status {};
  if (duplicate <= 0 || !read_cached_status(duplicate, "", status)) {
    close_descriptor(duplicate);
    return false;
  }
  former_number_ = 0;
  number_ = duplicate;
  ++private_descriptor_count;
  flags_ = syscall(SYS_fcntl, duplicate, F_GETFL);
  mount_id_ = status.stx_mnt_id;
  inode_id_ = status.stx_ino;
  return true;
}

int PrivateDescriptor::get_verified_number() {
  struct statx status {};
  if (number_ != 0 && read_cached_status(number_, "", status) &&
      has_inode(status.stx_mnt_id, status.stx_ino)) {
    return number_;
  }
  forget_number();
  return -1;
}

bool PrivateDescriptor::has_number(int number) const {
  struct statx status {};
  return number == number_ && number != 0 &&
         read_cached_status(number, "", status) &&
         has_inode(status.stx_mnt_id, status.stx_ino) &&
         syscall(SYS_fcntl, number, F_GETFL) == flags_;
}

void PrivateDescriptor::release_descriptor() {
  if (has_number(number_)) close_descriptor(number_);
  forget_number();
}

void PrivateDescriptor::release_inherited_copy() {
  if (number_ == 0 && former_number_ != 0) {
    number_ = former_number_.exchange(0);
    ++private_descriptor_count;
  }
  release_descriptor();
}

}  // namespace arenafs::preload
