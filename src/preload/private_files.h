// Tracks the open files that only this process has. The library moves an offset
// in a separate step, and its writes leave the kernel's size behind, so another
// user of the same open file could see a state that the kernel never has.
#pragma once

#include <atomic>
#include <cstdint>

namespace arenafs::preload {

// Call it with the result of an open. Ignores a negative `descriptor`.
void record_open(int descriptor);
// Call these before and after `descriptor` is duplicated.
void prepare_duplicate(int descriptor);
void record_duplicate(int descriptor, int duplicate);
bool has_private_files();
// Whether the kernel's size can lack logged writes.
bool can_have_stale_size(int descriptor);
// Call it before another process or program can get the descriptors. The kernel
// then has the right offset and size of each, and gets its further calls.
void share_all_files();

// Lasts for one call that uses the offset of a descriptor, also if the kernel
// gets it. The kernel gets all such calls that overlap.
class OffsetUse {
 public:
  explicit OffsetUse(int descriptor);
  OffsetUse(const OffsetUse&) = delete;
  OffsetUse& operator=(const OffsetUse&) = delete;
  ~OffsetUse();

 private:
  std::atomic<uint64_t>* state_ = nullptr;
};

struct FileAccess {
  // Requires an OffsetUse.
  bool uses_offset = false;
  bool is_write = false;
};

// Whether a PrivateFileLock would succeed now.
bool is_private_file(int descriptor, FileAccess access);

// Makes a few steps on a private file atomic. It delays signals, the sharing of
// the file, and other uses of the offset, so its holder must not block.
class PrivateFileLock {
 public:
  PrivateFileLock(int descriptor, FileAccess access);
  PrivateFileLock(const PrivateFileLock&) = delete;
  PrivateFileLock& operator=(const PrivateFileLock&) = delete;
  ~PrivateFileLock();

  // If false, the kernel must get the call.
  bool is_locked() const { return state_ != nullptr; }

 private:
  std::atomic<uint64_t>* state_ = nullptr;
  uint64_t signal_mask_ = 0;
};

}  // namespace arenafs::preload
