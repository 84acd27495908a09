#pragma once

#include "base/lru_cache.h"
#include "client/session/session.h"

namespace arenafs {

// Returns whether the extent map of `file` describes its bytes in [start, end).
bool covers_range(const proto::QueryResult& file, uint64_t start, uint64_t end);

// Pages of extent maps, beyond the few slices that come with an inode. They
// have no lease: a page is used only with current attributes of its version.
// All readers of a file share its first page, and each keeps one later page.
class MapPageCache {
 public:
  enum class ReaderId : uint64_t {};

  MapPageCache(Runtime& runtime, Session& session, uint64_t capacity)
      : runtime_(runtime), session_(session), pages_(capacity) {}

  ReaderId add_reader() { return ReaderId{++reader_count_}; }
  void remove_reader(ReaderId reader_id) {
    pages_.erase(make_reader_key(reader_id));
  }

  // Returns the map that covers [start, end) and reaches farthest: `inode`
  // itself, a page of its version, or null.
  SharedQueryResult find_page(Operation operation, ReaderId reader_id,
                              const SharedQueryResult& inode, uint64_t start,
                              uint64_t end);
  // Fetches the page that starts at `offset`. Unless `bypass_cache` is set, it
  // can be as old as a leased result, which saves the leader a heartbeat round.
  Task<Result<SharedQueryResult>> fetch_page(Operation operation,
                                             ReaderId reader_id,
                                             InodeId inode_id, uint64_t offset,
                                             bool bypass_cache = false);
  // The same in the background.
  void prefetch_page(Operation operation, ReaderId reader_id, InodeId inode_id,
                     uint64_t offset);

 private:
  using Key = std::pair<uint64_t, uint64_t>;

  // No generation is zero.
  static Key make_reader_key(ReaderId reader_id) {
    return {0, to_integer(reader_id)};
  }
  // A restore of the store ends the generation, and can repeat versions.
  static Key make_file_key(Operation operation, uint64_t inode_id) {
    return {to_integer(operation.generation), inode_id};
  }

  Runtime& runtime_;
  Session& session_;
  LruCache<Key, SharedQueryResult> pages_;
  uint64_t reader_count_ = 0;
};

}  // namespace arenafs
