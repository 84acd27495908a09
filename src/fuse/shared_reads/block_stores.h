#pragma once

#include <map>

#include "client/client.h"
#include "client/session/cache_mirror.h"
#include "fuse/shared_reads/block_store.h"

namespace arenafs::fuse {

// The block stores of all domains. Divides the memory among them, and keeps
// their file entries coherent with the client's cache.
class BlockStores : public CacheMirror {
 public:
  struct Domain {
    std::unique_ptr<BlockStore> store;
    uint64_t token = 0;
    uid_t uid = 0;
    TimePoint last_use_time;
  };

  BlockStores(Runtime& runtime, Client& client)
      : runtime_(runtime), client_(client) {}

  // Also sizes the client's data caches, unless memory_limit is set.
  void start();

  // `identity` describes all that decides what a process can read. Creates the
  // domain if necessary. kBusy if there are too many.
  Result<std::shared_ptr<Domain>> acquire_domain(const std::string& identity,
                                                 uid_t uid);
  // Returns null if there is none.
  std::shared_ptr<Domain> find_domain(uint64_t token, uid_t uid);
  // Returns whether `domain` may take the memory of another block, which can
  // come from a larger or an idle domain.
  bool make_room(const Domain& domain);
  // Call it after a store has grown.
  void report_memory();
  // Sends every later read to the kernel.
  void stop();

  void drop_key(InodeId inode_id, const std::string& name) override;
  void drop_all_keys() override;
  void set_lease_expiry(TimePoint expiry) override;
  bool poll_activity() override;

 private:
  uint64_t get_memory_size() const;
  // Frees a part of what exceeds the capacity.
  void release_excess_memory();
  void remove_idle_domains(Duration idle_time);

  Runtime& runtime_;
  Client& client_;
  std::map<std::string, std::shared_ptr<Domain>> domains_;
  uint64_t max_capacity_ = 0;
  int64_t lease_expiry_ns_ = 0;
  bool is_stopped_ = false;
};

}  // namespace arenafs::fuse
