#pragma once

#include <list>
#include <memory>

#include "base/result.h"
#include "client/session/cache_mirror.h"
#include "fuse/permissions.h"
#include "runtime/runtime.h"
#include "shared_cache/table_writer.h"
#include "system/descriptor.h"

namespace arenafs::fuse {

// A mapped memfd whose size is sealed.
class SharedMemory {
 public:
  // Unless `is_writable_by_others`, only this mapping can ever change it.
  static Result<SharedMemory> create_memory(size_t size,
                                            bool is_writable_by_others);

  int get_descriptor() const { return descriptor_.get(); }
  template <typename T>
  T& get_object() const {
    return *static_cast<T*>(mapping_.get());
  }

 private:
  struct Unmapper {
    void operator()(void* address) const;
    size_t size;
  };

  SharedMemory(Descriptor descriptor, void* address, size_t size)
      : descriptor_(std::move(descriptor)), mapping_(address, {size}) {}

  Descriptor descriptor_;
  std::unique_ptr<void, Unmapper> mapping_;
};

// The memory of the processes with one combination of credentials, on the
// mounts of one directory. A container with a bind mount sees nothing outside
// it.
struct Domain {
  Domain(const shared_cache::DomainCredentials& credentials,
         SharedMemory new_table_memory, SharedMemory new_mailbox_memory);

  SharedMemory table_memory;
  SharedMemory mailbox_memory;
  shared_cache::Table& table;
  shared_cache::TableWriter writer;
  // Has no capabilities.
  Caller caller;
  std::array<uint64_t, shared_cache::kCallResultCount> reported_counts{};
  TimePoint last_use_time;
  InodeId root_id{};
  uint64_t token = 0;
};

// Keeps the tables of all domains coherent with the client's cache.
class DomainSet : public CacheMirror {
 public:
  explicit DomainSet(Runtime& runtime) : runtime_(runtime) {}

  // Creates the domain if necessary. kBusy if there are too many. It can be
  // retired during any suspension of the caller.
  Result<std::shared_ptr<Domain>> acquire_domain(
      const shared_cache::DomainCredentials& credentials, InodeId root_id);
  // Returns null if there is none.
  std::shared_ptr<Domain> find_domain(uint64_t token);
  void retire_all_domains();

  void drop_key(InodeId inode_id, const std::string& name) override;
  void drop_all_keys() override;
  void set_lease_expiry(TimePoint expiry) override;
  bool poll_activity() override;

 private:
  void retire_idle_domains(Duration idle_time);

  Runtime& runtime_;
  std::list<std::shared_ptr<Domain>> domains_;
  int64_t lease_expiry_ns_ = 0;
};

}  // namespace arenafs::fuse
