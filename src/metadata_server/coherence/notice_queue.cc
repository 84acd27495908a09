#include "metadata_server/coherence/notice_queue.h"

namespace arenafs::metadata_server {
namespace {

constexpr uint64_t kNoticeOverhead = 128;

}  // namespace

void NoticeQueue::push_notice(proto::Notice notice) {
  last_sequence_ = last_sequence_ + 1;
  notice.set_sequence(last_sequence_);
  if (notice.has_release_grants()) grant_recall_sequence_ = last_sequence_;
  byte_count_ += notice.ByteSizeLong() + kNoticeOverhead;
  notices_.push_back(std::move(notice));
}

void NoticeQueue::acknowledge_notices(uint64_t sequence) {
  while (!notices_.empty() && notices_.front().sequence() <= sequence) {
    byte_count_ -= notices_.front().ByteSizeLong() + kNoticeOverhead;
    notices_.pop_front();
  }
}

void NoticeQueue::copy_notices(NoticeList& destination) const {
  destination.Add(notices_.begin(), notices_.end());
}

}  // namespace arenafs::metadata_server
