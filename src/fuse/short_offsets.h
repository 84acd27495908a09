#pragma once

#include <absl/container/flat_hash_map.h>
#include <sys/types.h>

#include <cstdint>
#include <deque>
#include <optional>

namespace arenafs::fuse {

// Of "." and "..". The cookies of other entries are higher.
inline constexpr uint64_t kSelfCookie = 1;
inline constexpr uint64_t kParentCookie = 2;

// Directory offsets below 2^31, above which the readdir(3) of a 32-bit program
// without large-file support fails. They are valid for every handle, as an NFS
// server requires.
//
// Most are the leading 30 bits of a cookie. The others number the few cookies
// that share those bits with their successor.
class ShortOffsets {
 public:
  // Whether `offset` is short, and not 0 or that of "." or "..".
  static bool is_short(uint64_t offset) {
    return offset > 2 && offset <= INT32_MAX;
  }

  ShortOffsets();

  // Returns an offset from which a listing continues with `next_cookie`, the
  // successor of `cookie`. That is UINT64_MAX for the last entry.
  uint64_t get_offset(uint64_t cookie, uint64_t next_cookie);
  // Returns the cookie after which a listing from the short `offset` continues,
  // or nothing for a number that is not among the latest.
  std::optional<uint64_t> find_cookie(uint64_t offset) const;

 private:
  friend class StateTransfer;

  uint64_t next_number_;
  // The numbered cookies, oldest first.
  std::deque<uint64_t> cookies_;
  absl::flat_hash_map<uint64_t, uint64_t> offsets_;
};

// Can block. True if /proc does not show the thread.
bool can_be_32_bit_process(pid_t thread_id);

}  // namespace arenafs::fuse
