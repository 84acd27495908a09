#pragma once

#include <cstdint>
#include <deque>

#include "base/published_value.h"
#include "protocol/metadata.pb.h"

namespace arenafs::metadata_server {

using NoticeList = google::protobuf::RepeatedPtrField<proto::Notice>;

// The unacknowledged notices of one session, numbered from 1.
class NoticeQueue {
 public:
  // Assigns the next sequence to `notice`.
  void push_notice(proto::Notice notice);
  // Drops the notices up to `sequence`. Requires sequence <=
  // get_last_sequence().
  void acknowledge_notices(uint64_t sequence);
  void copy_notices(NoticeList& destination) const;

  bool is_empty() const { return notices_.empty(); }
  // Whether a release_grants notice is unacknowledged.
  bool has_grant_recall() const {
    return grant_recall_sequence_ > get_acknowledged_sequence();
  }
  // Any thread may call it.
  uint64_t get_last_sequence() const { return last_sequence_; }
  uint64_t get_acknowledged_sequence() const {
    return last_sequence_ - notices_.size();
  }
  // The serialized size of the notices, plus a fixed overhead for each.
  uint64_t get_byte_count() const { return byte_count_; }

 private:
  std::deque<proto::Notice> notices_;
  PublishedValue<uint64_t> last_sequence_ = 0;
  uint64_t grant_recall_sequence_ = 0;
  uint64_t byte_count_ = 0;
};

}  // namespace arenafs::metadata_server
