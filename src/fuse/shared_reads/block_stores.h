#pragma once

#include <list>
#include <map>

#include "client/client.h"
#include "client/session/cache_mirror.h"
#include "fuse/shared_reads/block_store.h"
#include "shared_tables/user_memory.h"
#include "system/system_runtime.h"

namespace arenafs::fuse {

// The block stores of all domains. Divides the memory among them, and keeps
// their file entries coherent with the client's cache. Each domain frees its
// memory on a thread of its own, so its processes can delay only that.
class BlockStores : public CacheMirror {
 public:
  struct Domain {
    std::unique_ptr<BlockStore> store;
    // A shared_cache::BlockUsage.
    std::unique_ptr<UserMemory> usage;
    uint64_t token = 0;
    uid_t uid = 0;
    TimePoint last_use_time;
    uint64_t reported_byte_count = 0;
    bool is_collecting_usage = false;
    bool is_freeing_blocks = false;
  };

  BlockStores(SystemRuntime& runtime, Client& client)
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
  // A store whose memory is not yet freed.
  struct RemovedStore {
    uid_t uid = 0;
    uint64_t size = 0;
  };

  uint64_t get_memory_size() const;
  // Returns false if `domain` cannot release a block now.
  bool release_block(const std::shared_ptr<Domain>& domain);
  Task<void> free_blocks(std::shared_ptr<Domain> domain);
  Task<void> free_store(std::shared_ptr<Domain> domain,
                        std::list<RemovedStore>::iterator entry);
  Task<void> collect_usage(std::shared_ptr<Domain> domain);
  // Frees a part of what exceeds the capacity.
  void release_excess_memory();
  void remove_idle_domains(Duration idle_time);

  SystemRuntime& runtime_;
  Client& client_;
  std::map<std::string, std::shared_ptr<Domain>> domains_;
  std::list<RemovedStore> removed_stores_;
  uint64_t max_capacity_ = 0;
  int64_t lease_expiry_ns_ = 0;
  bool is_stopped_ = false;
};

}  // namespace arenafs::fuse
