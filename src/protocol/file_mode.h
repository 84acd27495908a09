#pragma once

#include <sys/stat.h>

#include <cstdint>

namespace arenafs {

// The bits of a mode that decide who may change an inode or its entries.
inline constexpr uint32_t kWriteAccessBits = S_ISVTX | 0333;

// In Remove and Rename: uid 0 without its exemption from the sticky bit. No
// caller has this ID.
inline constexpr uint32_t kUnprivilegedRootId = UINT32_MAX;

// Returns `mode` without set-user-ID, and without set-group-ID if the group may
// execute.
constexpr uint32_t clear_privilege_bits(uint32_t mode) {
  return mode & ~(S_ISUID | ((mode & S_IXGRP) != 0 ? S_ISGID : 0));
}

}  // namespace arenafs
