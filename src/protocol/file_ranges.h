// Lists of proto::Range whose `address` is a file offset.
#pragma once

#include "base/range_set.h"
#include "protocol/types.pb.h"

namespace arenafs {

using FileRangeList = google::protobuf::RepeatedPtrField<proto::Range>;

// The dropped ranges that the store keeps apart for one file.
inline constexpr int kMaxLostRangeCount = 16384;

inline RangeSet parse_file_ranges(const FileRangeList& list) {
  RangeSet ranges;
  for (const proto::Range& range : list)
    ranges.insert(range.address(), range.length());
  return ranges;
}

// The last of kMaxLostRangeCount elements also covers all further ranges.
inline FileRangeList serialize_file_ranges(const RangeSet& ranges) {
  FileRangeList list;
  for (const auto& [start, end] : ranges.get_ranges()) {
    if (list.size() < kMaxLostRangeCount) list.Add()->set_address(start);
    list.rbegin()->set_length(end - list.rbegin()->address());
  }
  return list;
}

}  // namespace arenafs
