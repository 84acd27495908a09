// The library's own system calls. They bypass libc's wrappers, which this or
// another library can replace, and which are cancellation points.
#pragma once

#include <sys/stat.h>

#include <array>
#include <atomic>
#include <csignal>
#include <cstddef>
#include <cstdint>

namespace arenafs::preload {

// CLOCK_BOOTTIME.
int64_t read_time_ns();

// Whether the kernel could read or write the memory. If not, a call must give
// EFAULT.
bool is_readable_memory(const void* address, size_t size);
bool is_writable_memory(void* address, size_t size);
// Call it before the program makes that memory unreadable.
void record_protection(uintptr_t address, size_t size);
// Returns SIZE_MAX if `text` is unreadable or longer than `max_length`.
size_t measure_string(const char* text, size_t max_length);

// As mmap(2), but returns null on failure.
void* map_memory(void* address, size_t size, int protection, int flags,
                 int descriptor = -1);
// Returns null, or private memory that the kernel zeroes in each copy of the
// process.
void* map_unforked_memory(size_t size);

// Sends no FUSE request for a mount point or an empty `path`.
bool read_cached_status(int directory, const char* path, struct statx& status);

// Returns the path in /proc of `descriptor`, which can be AT_FDCWD.
std::array<char, 40> make_descriptor_path(int descriptor);

// Returns a descriptor with O_CLOEXEC, or -1.
int open_descriptor(int directory, const char* path, int flags);
void close_descriptor(int number);

// Delays signal handlers while the library has a descriptor or a mapping that
// it has not recorded, and that their longjmp(3) would leak. A signal without
// a handler still ends or stops the program at once. Keeps errno.
class SignalDeferral {
 public:
  SignalDeferral();
  SignalDeferral(const SignalDeferral&) = delete;
  ~SignalDeferral();

 private:
  sigset_t old_mask_;
};

// A descriptor that the library keeps between calls. The program can close it
// and reuse its number at any time, so each use checks its identity.
class PrivateDescriptor {
 public:
  // Whether the library has less than its share of the descriptor limit.
  static bool has_free_number();

  // Closes `number`, and keeps a duplicate far above the numbers that the
  // program expects. Requires that it has no descriptor.
  bool adopt_descriptor(int number);
  // Returns -1 if it has none, or no longer.
  int get_verified_number();
  // Whether the descriptor `number` is this one. Any thread may call it.
  bool has_number(int number) const;
  void release_descriptor();
  // For a child with its own memory. The kernel copies the descriptors before
  // the memory, so it also closes one that was released during the fork.
  void release_inherited_copy();
  bool is_open() const { return number_ != 0; }
  bool has_inode(uint64_t mount_id, uint64_t inode_id) const {
    return number_ != 0 && mount_id_ == mount_id && inode_id_ == inode_id;
  }

 private:
  void forget_number();

  // Zero is none, which keeps arrays of these out of the library's file.
  std::atomic<int> number_ = 0;
  // The last one, if it was released during a fork.
  std::atomic<int> former_number_ = 0;
  std::atomic<int> flags_ = 0;
  std::atomic<uint64_t> mount_id_ = 0;
  std::atomic<uint64_t> inode_id_ = 0;
};

}  // namespace arenafs::preload
