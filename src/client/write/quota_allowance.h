#pragma once

#include <algorithm>
#include <cstdint>

#include "protocol/mutation.pb.h"
#include "protocol/quota.h"

namespace arenafs {

// How much the quotas let one file grow, as of the holder's latest mutation of
// it. The store accepts every commit, so the writer refuses the excess.
class QuotaAllowance {
 public:
  explicit QuotaAllowance(const proto::MutationResult& result)
      : mapped_bytes_(result.attributes().mapped_bytes()),
        remaining_bytes_(result.has_quota_remaining_bytes()
                             ? result.quota_remaining_bytes()
                             : kNoQuotaLimit) {}

  // Whether further writes of `length` bytes in all, after which the file has
  // `file_size`, certainly fit. Overwriting a file without holes always does.
  bool has_room(uint64_t length, uint64_t file_size) const {
    return std::min(length, file_size - mapped_bytes_) <= remaining_bytes_;
  }

  void set_limit(uint64_t remaining_bytes) {
    remaining_bytes_ = remaining_bytes;
  }
  void lower_limit(uint64_t remaining_bytes) {
    remaining_bytes_ = std::min(remaining_bytes_, remaining_bytes);
  }

 private:
  uint64_t mapped_bytes_;
  uint64_t remaining_bytes_;
};

}  // namespace arenafs
