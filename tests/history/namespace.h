// The names and contents that the workload uses.
//
// A group is a directory that shares nothing with other groups, so each has its
// own history. It can hold the directories d0 and d1. It and both of them can
// hold the files or symbolic links a and b.
#pragma once

#include <array>
#include <cstdint>
#include <string_view>

namespace arenafs::history {

inline constexpr std::array<std::string_view, 4> kNames = {"a", "b", "d0",
                                                           "d1"};
inline constexpr std::array<std::string_view, 6> kFilePaths = {
    "a", "b", "d0/a", "d0/b", "d1/a", "d1/b"};
inline constexpr std::array<std::string_view, 2> kDirectoryPaths = {"d0", "d1"};
inline constexpr std::array<std::string_view, 3> kListedPaths = {".", "d0",
                                                                 "d1"};

// A kernel copies a larger chunk page by page, so its other callers can see a
// part.
inline constexpr uint64_t kMaxAtomicChunkSize = 4096;

// A file is a sequence of chunks, each from one write. The parity of `group_id`
// selects the share of mutations.
constexpr uint64_t get_chunk_size(uint64_t group_id) {
  return uint64_t{64} << (group_id / 2 % 4 * 3);
}

}  // namespace arenafs::history
