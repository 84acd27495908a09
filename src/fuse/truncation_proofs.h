#pragma once

#include <vector>

#include "base/identifiers.h"
#include "base/lru_cache.h"
#include "base/units.h"

namespace arenafs::fuse {

// Distinguishes ftruncate(2) from the rollback of a failed write (see
// TruncationFilter) for callers outside the PID namespace, which all have the
// thread ID zero.
//
// The daemon answers a query for the size of an absent security.capability with
// a token. ftruncate(2) then repeats the query, removes the attribute and sends
// its SETATTR, all under the inode's lock. A rollback sends only the SETATTR.
// No program sees a token: getxattr(2) always requests the value too, with the
// token as its capacity.
class TruncationProofs {
 public:
  // The requests that preceded a SETATTR under the same lock.
  enum class Proof {
    kNone,
    // As for chown(2), or a truncation that has waited for the lock.
    kRemovalAfterOneQuery,
    // As for fallocate(2), copy_file_range(2) and the other truncations.
    kRemovalAfterTwoQueries,
  };

  static bool is_token(size_t capacity) { return capacity >= kMinToken; }
  size_t issue_token(InodeId inode_id);
  // Call it for the request of the value.
  void cancel_token(InodeId inode_id, size_t token);

  // Call it for a REMOVEXATTR. Returns false unless a token can have caused it.
  bool record_removal(InodeId inode_id);
  bool has_removal(InodeId inode_id);
  // Call it for each SETATTR, and each other REMOVEXATTR.
  Proof consume_proof(InodeId inode_id);

 private:
  // Above the size of each valid value.
  static constexpr size_t kMinToken = 64;
  // getxattr(2) allocates as many bytes as the token says.
  static constexpr size_t kTokenCount = 4000;

  struct Record {
    std::vector<size_t> tokens;
    bool has_removal = false;
  };

  Record get_record(InodeId inode_id);
  void set_record(InodeId inode_id, const Record& record);

  LruCache<InodeId, Record> records_{4 * kMiB};
  size_t issued_token_count_ = 0;
};

}  // namespace arenafs::fuse
