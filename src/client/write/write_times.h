#pragma once

#include <algorithm>
#include <cstdint>
#include <deque>

#include "base/units.h"

namespace arenafs {

// The wall times of the writes in a WriteLog. A commit that omits later writes
// must not carry their time: a program that reloads a file whenever its time
// changes would keep an incomplete copy.
class WriteTimes {
 public:
  // Records a write that ends at the log position `end`.
  void record_write(uint64_t end, int64_t time_ns) {
    if (!writes_.empty() &&
        writes_.back().end / kResolution == end / kResolution) {
      writes_.pop_back();
    }
    writes_.push_back({end, time_ns});
    latest_time_ns_ = time_ns;
  }

  int64_t get_latest_time_ns() const { return latest_time_ns_; }

  // Returns the time for a commit up to `end`, and forgets the writes in it.
  // Requires that it commits a part of a recorded write.
  int64_t take_commit_time_ns(uint64_t end) {
    int64_t time_ns = writes_.front().time_ns;
    for (; !writes_.empty() && writes_.front().end <= end;
         writes_.pop_front()) {
      time_ns = writes_.front().time_ns;
    }
    return writes_.empty() ? time_ns : std::min(time_ns, latest_time_ns_ - 1);
  }

 private:
  struct Write {
    uint64_t end;
    int64_t time_ns;
  };

  // Of the writes that end within this many bytes, only the last is kept.
  static constexpr uint64_t kResolution = 64 * kKiB;

  std::deque<Write> writes_;
  int64_t latest_time_ns_ = 0;
};

}  // namespace arenafs
