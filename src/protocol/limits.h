#pragma once

#include <cstddef>
#include <cstdint>

#include "base/units.h"

namespace arenafs {

inline constexpr uint64_t kMaxNameLength = 255;
inline constexpr uint64_t kMaxSymlinkTargetLength = 4095;
// How long the trash of a new volume keeps a deletion, and the longest policy.
inline constexpr uint64_t kDefaultTrashSeconds = uint64_t{24} * 3600;
inline constexpr uint64_t kMaxTrashSeconds = 3650 * kDefaultTrashSeconds;

inline constexpr uint64_t kMaxFileSize = uint64_t{1} << 62;
inline constexpr uint32_t kMaxLinkCount = 65000;
inline constexpr uint64_t kMaxExtendedAttributeSize = 64 * kKiB;
// The names and values of one inode together.
inline constexpr uint64_t kMaxExtendedAttributeTotalSize = 256 * kKiB;
inline constexpr uint64_t kMaxLocksPerInode = 10000;

inline constexpr int kMaxCommitSliceCount = 8192;
// Bounds the time for which a truncation, a hole or a copy blocks the store.
inline constexpr size_t kMaxErasedSliceCount = 32768;
inline constexpr int kMaxGrantRangeCount = 1024;
// Further damage is refused with kNoSpace.
inline constexpr uint64_t kMaxFindingCount = 65536;
// Of one metadata check. Further and longer messages are truncated.
inline constexpr int kMaxViolationCount = 64;
inline constexpr uint64_t kMaxViolationLength = 512;

// The longest time for which a server holds a request that waits for an event.
inline constexpr Duration kMaxServerWait = 2s;

// The keys that one request may prefetch or drop.
inline constexpr int kMaxPrefetchedKeyCount = 128;
// The leader lowers a higher Query.prefetch_budget to this.
inline constexpr int kMaxPrefetchBudget = 256;

// Of one block server, as the store remembers them.
inline constexpr int kMaxFormerAddressCount = 8;

}  // namespace arenafs
