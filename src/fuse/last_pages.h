#pragma once

#include <absl/container/flat_hash_map.h>
#include <fuse_lowlevel.h>

#include <functional>
#include <memory>
#include <optional>

#include "client/client.h"
#include "client/size_observer.h"
#include "runtime/synchronization.h"

namespace arenafs::fuse {

class FileSystem;

// Keeps a store to another member's appended bytes from lying above the
// kernel's size. Writeback would omit it, and no request would show that.
//
// If a file has a mappable handle, the page in which it ends is loaded under a
// lease on the size. The recall drops that page before the append is
// acknowledged, and its next READ raises the kernel's size. See
// journal/bug-stale-kernel-size.md.
class LastPages : public SizeObserver {
 public:
  // The state of one READ that fills pages.
  struct Read {
    InodeId inode_id{};
    pid_t thread_id = 0;
    int attempt_count = 0;
    // BufferedIo::get_truncation_count() before the last wait for callers.
    std::optional<uint64_t> truncation_count;
  };

  // Requires that `file_system.client` is set.
  explicit LastPages(FileSystem& file_system);

  // Call it after the last mappable handle.
  void remove_inode(InodeId inode_id);
  // Call it before each reply with the inode's `size`.
  void record_size(InodeId inode_id, uint64_t size);

  // Call it with the end of the data for `read`, and whether that is the end of
  // the file. If it returns false, read the data again.
  Task<bool> prepare_reply(Read& read, uint64_t end_offset, bool is_short);
  // Call it right before a short reply.
  void record_short_reply(InodeId inode_id, uint64_t end_offset);

  bool has_size_leases() const override { return lease_count_ > 0; }
  Task<void> recall_size(InodeId inode_id) override;
  std::vector<InodeId> list_inodes() const override;

 private:
  struct File {
    // A READ that ends at or below it needs no larger size.
    uint64_t min_kernel_size = 0;
    bool is_leased = false;
    uint64_t recall_count = 0;
    std::optional<uint64_t> last_page_offset;
  };

  std::shared_ptr<File> find_file(InodeId inode_id) const;
  void end_lease(File& file);
  Task<void> acquire_lease(InodeId inode_id, File& file);
  // Returns false if it must be repeated.
  Task<Result<bool>> raise_size(Read& read, File& file);
  Task<void> drop_page(InodeId inode_id, std::optional<uint64_t> offset);
  // Runs `notify` on a new thread. Completes once it has ended or waits for a
  // page, whose request can depend on the caller.
  Task<void> start_notification(std::function<void(fuse_session*)> notify);

  FileSystem& file_system_;
  Client& client_;
  const uint64_t page_size_;
  absl::flat_hash_map<InodeId, std::shared_ptr<File>> files_;
  uint64_t lease_count_ = 0;
  // None is held while its thread is blocked.
  Semaphore notification_permits_;
};

}  // namespace arenafs::fuse
