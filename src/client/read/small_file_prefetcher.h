#pragma once

#include "base/lru_cache.h"
#include "client/read/prefetcher.h"
#include "client/session/session.h"

namespace arenafs {

// When a small file misses the caches, loads the small files near it, whose
// extent maps the session has cached. It stops while too few of them are read.
class SmallFilePrefetcher {
 public:
  SmallFilePrefetcher(Session& session, ExtentReader& extents,
                      Prefetcher& prefetcher)
      : session_(session), extents_(extents), prefetcher_(prefetcher) {}

  // Call it for each read at offset 0 of `file`.
  void record_first_read(const proto::QueryResult& file, bool is_miss);

 private:
  static constexpr uint64_t kMaxCredit = 16 * kMiB;

  void add_credit(uint64_t amount) {
    credit_ = std::min(credit_ + amount, kMaxCredit);
  }

  Session& session_;
  ExtentReader& extents_;
  Prefetcher& prefetcher_;
  // The bytes that it may request.
  uint64_t credit_ = kMaxCredit;
  // The sizes of the loaded files that have not been read, by inode.
  LruCache<uint64_t, uint64_t> unread_sizes_{256 * kKiB};
};

}  // namespace arenafs
