// The memory that a mount daemon shares with the processes of one credential
// domain. The preload library includes this directory's headers, except
// table_writer.h, so they use nothing that needs the C++ runtime.
#pragma once

#include <sys/stat.h>

#include <array>
#include <atomic>
#include <cstdint>
#include <string_view>

namespace arenafs::shared_cache {

inline constexpr size_t kMaxGroupCount = 256;
inline constexpr size_t kCacheLineSize = 64;

// What decides a process's permissions, apart from its capabilities. Those only
// add permissions, and a call that the table does not permit goes to the
// kernel.
struct DomainCredentials {
  bool operator==(const DomainCredentials&) const = default;

  uint32_t uid = 0;
  uint32_t gid = 0;
  uint32_t group_count = 0;
  // In the kernel's order, followed by zeros.
  std::array<uint32_t, kMaxGroupCount> groups{};
};

enum class RecordKind : uint16_t {
  // An EntryValue, by directory and name.
  kEntry,
  // An InodeValue.
  kInode,
  // The bytes of a symbolic link's target.
  kLinkTarget,
  // A whole directory in the format of getdents64(2).
  kListing,
};

struct RecordKey {
  bool operator==(const RecordKey&) const = default;

  RecordKind kind{};
  uint64_t inode_id = 0;
  std::string_view name;
};

struct EntryValue {
  // Zero for an absent name.
  uint64_t inode_id = 0;
  // The S_IFMT bits.
  uint32_t type = 0;
  uint32_t padding = 0;
};

// The extended attributes that an inode is known not to have. A security module
// can add some.
enum class AbsentAttributes : uint64_t { kNone, kAcls, kAll };

struct InodeValue {
  // R_OK and X_OK, each if the domain has it by itself.
  uint32_t access = 0;
  // If zero, only `st_mode` is set.
  uint32_t has_status = 0;
  struct stat status {};
  AbsentAttributes absent_attributes{};
};

// Precedes the name and the value. A record never changes while it is indexed.
struct RecordHeader {
  uint64_t inode_id = 0;
  // If not zero, the record has no value, and the daemon should not be asked
  // for one before this time.
  int64_t retry_time_ns = 0;
  uint32_t value_size = 0;
  uint16_t name_size = 0;
  RecordKind kind{};
};

// Only the daemon can write it. Times are those of CLOCK_BOOTTIME.
struct Table {
  static constexpr size_t kBucketCount = 16 * 1024;
  static constexpr size_t kHeapSize = 7 * 1024 * 1024;
  static constexpr size_t kMaxValueSize = 64 * 1024;

  // Zero, or the upper half of the key's hash and the record's heap offset.
  using Slot = std::atomic<uint64_t>;
  using Bucket = std::array<Slot, kCacheLineSize / sizeof(Slot)>;

  DomainCredentials credentials;
  // Rises after a record has left the index, and before its space is reused.
  alignas(kCacheLineSize) std::atomic<uint64_t> version;
  // The indexed records are current until this time.
  std::atomic<int64_t> lease_expiry_ns;
  // The daemon no longer maintains the table.
  std::atomic<bool> is_retired;
  alignas(kCacheLineSize) std::array<Bucket, kBucketCount> buckets;
  std::array<char, kHeapSize> heap;
};

// How the library has completed a call on a path of the mount.
enum class CallResult {
  kServed,
  // By the kernel, from a descriptor of the parent directory.
  kShortened,
  kForwarded,
};
inline constexpr size_t kCallResultCount = 3;

// Every process of the domain can write it, so the daemon uses it only for
// metrics, and to decide whether to keep its cache lease renewed.
struct CallCounters {
  struct alignas(kCacheLineSize) Shard {
    std::array<std::atomic<uint64_t>, kCallResultCount> counts;
  };

  std::array<Shard, 64> shards;
};

}  // namespace arenafs::shared_cache
