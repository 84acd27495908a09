#pragma once

#include <list>
#include <memory>

#include "base/result.h"
#include "client/session/cache_mirror.h"
#include "runtime/runtime.h"
#include "shared_cache/table_writer.h"
#include "shared_tables/retired_memory.h"
#include "shared_tables/shared_memory.h"
#include "shared_tables/user_memory.h"

namespace arenafs {

// The memory of the processes with one combination of credentials, on the
// mounts of one directory. A container with a bind mount sees nothing outside
// it.
struct Domain {
  Domain(const shared_cache::DomainCredentials& credentials,
         SharedMemory new_table_memory,
         std::unique_ptr<UserMemory> new_mailbox_memory);

  // Bounds the size of the pages that the daemon has touched.
  uint64_t get_memory_size() const;

  SharedMemory table_memory;
  std::unique_ptr<UserMemory> mailbox_memory;
  shared_cache::Table& table;
  shared_cache::TableWriter writer;
  std::array<uint64_t, shared_cache::kCallResultCount> reported_counts{};
  bool is_collecting_counts = false;
  TimePoint last_use_time;
  InodeId root_id{};
  uint64_t token = 0;
};

// Keeps the tables of all domains coherent with the client's cache.
class DomainSet : public CacheMirror {
 public:
  // `memory_limit` bounds all tables, also retired ones that a process still
  // maps. One user gets half of it.
  DomainSet(Runtime& runtime, uint64_t memory_limit)
      : runtime_(runtime), memory_limit_(memory_limit) {}

  // Creates the domain if necessary. kBusy without memory for it. It can be
  // retired during any suspension of the caller.
  Result<std::shared_ptr<Domain>> acquire_domain(
      const shared_cache::DomainCredentials& credentials, InodeId root_id);
  // Returns null if there is none.
  std::shared_ptr<Domain> find_domain(uint64_t token);
  // Enlarges the domain's table if the memory limit allows, and otherwise
  // empties a full one. See TableWriter::insert_record().
  void insert_record(Domain& domain, const shared_cache::RecordKey& key,
                     std::string_view value, int64_t retry_time_ns = 0);
  void retire_all_domains();

  void drop_key(InodeId inode_id, const std::string& name) override;
  void drop_all_keys() override;
  void set_lease_expiry(TimePoint expiry) override;
  bool poll_activity() override;

 private:
  bool has_memory(uid_t uid, uint64_t size);
  // As has_memory(), but first retires idle domains if necessary.
  bool reclaim_memory(uid_t uid, uint64_t size);
  void retire_idle_domains(Duration idle_time);

  Runtime& runtime_;
  const uint64_t memory_limit_;
  RetiredMemory retired_memory_;
  std::list<std::shared_ptr<Domain>> domains_;
  int64_t lease_expiry_ns_ = 0;
};

}  // namespace arenafs
