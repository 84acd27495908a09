#pragma once

#include <absl/container/flat_hash_map.h>

#include <array>
#include <memory>
#include <string>

#include "protocol/metadata.pb.h"
#include "runtime/synchronization.h"

namespace arenafs {

// The cache misses whose queries are in flight. A second miss of the same key
// waits and searches the cache again. It must not take the first one's result,
// which without a lease can be older than its own start.
class PendingMisses {
 public:
  explicit PendingMisses(Scheduler& scheduler) : scheduler_(scheduler) {}

  // Returns an empty string if no result of `query` can be cached.
  static std::string make_key(const proto::Query& query);

  // Returns null, or a condition that is notified by end_miss().
  std::shared_ptr<Condition> find_miss(const std::string& key) const;
  // Returns false if nobody will wait for this miss. Otherwise end_miss() must
  // follow.
  bool begin_miss(const std::string& key);
  void end_miss(const std::string& key);
  // No miss waits for a key whose last result was not cached.
  void record_result(const std::string& key, bool is_cached);

 private:
  Scheduler& scheduler_;
  absl::flat_hash_map<std::string, std::shared_ptr<Condition>> misses_;
  // A direct-mapped set of the hashes of such keys.
  std::array<size_t, 256> uncached_hashes_{};
};

}  // namespace arenafs
