#pragma once

#include <algorithm>

#include "protocol/metadata.pb.h"

namespace arenafs {

inline uint64_t get_file_end(const proto::Slice& slice) {
  return slice.file_offset() + slice.length();
}

// Returns the first slice of `map` that ends after `offset`, or null.
inline const proto::Slice* find_slice(const proto::ExtentMap& map,
                                      uint64_t offset) {
  const auto slice =
      std::partition_point(map.slices().begin(), map.slices().end(),
                           [offset](const proto::Slice& candidate) {
                             return get_file_end(candidate) <= offset;
                           });
  return slice == map.slices().end() ? nullptr : &*slice;
}

}  // namespace arenafs
