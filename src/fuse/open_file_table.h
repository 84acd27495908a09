#pragma once

#include <absl/container/btree_map.h>

#include "client/client.h"
#include "client/session/cache_mirror.h"

namespace arenafs::fuse {

// The open regular files, and which of them the leader would report a change
// of. Those need no periodic query, even after the metadata cache has evicted
// their attributes.
class OpenFileTable : public CacheMirror {
 public:
  struct File {
    // PageCache::revalidate_file() is running.
    bool is_revalidating = false;
    // Since begin_query().
    bool is_changed = true;
    bool is_leased = false;
    // Such a file gets no lease, and Notice.apply_change only reaches a member
    // that has its cache lease.
    bool is_unlinked = false;
    uint32_t lapse_count = 0;
    uint64_t size = 0;
  };

  // `client` must run no task after the table's destruction.
  OpenFileTable(Runtime& runtime, Client& client);

  absl::btree_map<InodeId, File>& get_files() { return files_; }
  const absl::btree_map<InodeId, File>& get_files() const { return files_; }

  // These enclose a read of the file's attributes.
  void begin_query(File& file) const;
  void end_query(File& file, const proto::Attributes& attributes);
  // Whether another read would return nothing that the kernel needs.
  bool is_unchanged(const File& file) const;
  void record_change(InodeId inode_id);

  void drop_key(InodeId inode_id, const std::string& name) override;
  void drop_all_keys() override;
  void set_lease_expiry(TimePoint expiry) override;
  bool poll_activity() override { return false; }

 private:
  Runtime& runtime_;
  Client& client_;
  absl::btree_map<InodeId, File> files_;
  TimePoint lease_expiry_ = TimePoint::min();
  uint32_t lapse_count_ = 0;
};

}  // namespace arenafs::fuse
