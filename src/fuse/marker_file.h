#pragma once

#include <linux/fuse.h>

#include <cerrno>
#include <memory>
#include <string>

#include "system/system_runtime.h"

namespace arenafs::fuse {

// A file without a name that exists only in the kernel. Through it, the daemon
// puts a dirty inode or a writeback error on its own mount. See SyncBarrier.
//
// Without `writeback_cache`, only generic_file_direct_write() marks a FUSE
// inode dirty: if the write ends above the size, which FUSE has just raised. In
// between, the write waits for the locks of its pages. The sequence is:
//
// 1. A thread appends with O_DIRECT to the second page. The WRITE is held.
// 2. Another reads that page. The READ is held, and keeps the page locked.
// 3. The WRITE is answered, and the kernel raises the size.
// 4. A third thread reads the first page. The empty reply lowers the size.
// 5. The READ of step 2 is answered.
class MarkerFile {
 public:
  MarkerFile(SystemRuntime& runtime, uint64_t node)
      : runtime_(runtime), node_(node) {}

  // `device` is the session's descriptor of /dev/fuse.
  void set_device(int device) { device_ = device; }

  // Makes the kernel send a SETATTR at the next writeback of the mount, or when
  // a descriptor of the file is closed. `path` must lead to the file. Returns
  // false on failure, or if step 4 has not ended within `timeout`. Calls must
  // not overlap.
  Task<bool> mark_dirty(std::string path, Duration timeout);
  // Makes syncfs(2) return `error_number`, once for each descriptor.
  Task<void> record_error(std::string path, int error_number);

  // Answers or holds any request but SETATTR. Its arguments follow `request`.
  void handle_request(const fuse_in_header& request);
  // Answers the SETATTR with `request_id`.
  void complete_writeback(uint64_t request_id);
  // Writes a reply, or a notification if `request_id` is zero.
  void send_message(uint64_t request_id, int code, ByteSpan body = {},
                    ByteSpan data = {}) const;

  struct Attempt;

 private:
  void reply_attributes(uint64_t request_id) const;
  fuse_attr get_attributes() const;
  void handle_write(const fuse_in_header& request);
  void handle_read(const fuse_in_header& request);
  void answer_held_write();

  SystemRuntime& runtime_;
  const uint64_t node_;
  int device_ = -1;
  // The latest call of mark_dirty().
  std::shared_ptr<Attempt> attempt_;
  bool is_marking_ = false;
  bool has_appended_ = false;
  // Zero if no such request is held.
  uint64_t write_request_id_ = 0;
  uint64_t read_request_id_ = 0;
  int error_number_ = EIO;
};

}  // namespace arenafs::fuse
