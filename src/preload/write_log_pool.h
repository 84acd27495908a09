// The library's side of shared_cache/write_log_layout.h.
#pragma once

#include "preload/descriptor_check.h"
#include "shared_cache/write_log_layout.h"

namespace arenafs::preload {

struct WriteLogSlot;

// The exclusive use of one of the process's write logs, for one call. No thread
// waits for another, so a signal handler can have one too.
class WriteLogLock {
 public:
  WriteLogLock(int descriptor, const CheckedDescriptor& file);
  WriteLogLock(const WriteLogLock&) = delete;
  WriteLogLock& operator=(const WriteLogLock&) = delete;
  ~WriteLogLock();

  // Obtains room for `length` bytes, at most kWriteBufferSize. It can block.
  // After a failure, the write must go to the kernel.
  bool reserve_space(size_t length);
  // Returns where those bytes go.
  std::byte* get_space() const;
  // Makes them a write to the file. Fails if the daemon has ended the grant.
  bool publish_write(uint64_t file_offset, size_t length);

 private:
  bool has_space(size_t length) const;
  bool create_log(size_t length);
  bool request_grant();

  int descriptor_;
  const CheckedDescriptor& file_;
  WriteLogSlot* slot_ = nullptr;
  // Before the reserved bytes.
  shared_cache::WriteTail tail_;
};

}  // namespace arenafs::preload
