#pragma once

#include <sys/stat.h>

#include <cstdint>

namespace arenafs {

// Returns `mode` without set-user-ID, and without set-group-ID if the group may
// execute.
constexpr uint32_t clear_privilege_bits(uint32_t mode) {
  return mode & ~(S_ISUID | ((mode & S_IXGRP) != 0 ? S_ISGID : 0));
}

}  // namespace arenafs
