#pragma once

#include <absl/container/btree_set.h>
#include <absl/container/flat_hash_map.h>
#include <absl/functional/function_ref.h>

#include <deque>
#include <map>
#include <span>
#include <vector>

#include "metadata/effects.h"
#include "metadata_server/coherence/barrier.h"
#include "metadata_server/coherence/session_table.h"

namespace arenafs::metadata_server {

// Decides when an inode without links can be reclaimed. The inode waits for its
// barrier, then for a grace period, then for a report from each member that may
// have it open.
class ReclaimTracker {
 public:
  static constexpr Duration kGracePeriod = 100ms;
  // Covers a lookup that precedes a replacement and an open that follows it.
  static constexpr Duration kReplacedGracePeriod = 2s;
  // A member that has answered a request and reports nothing for this long
  // has the inode open.
  static constexpr Duration kReportTimeout = 250ms;
  static constexpr Duration kRepeatInterval = 5s;
  // The members that one advance_time() asks. A request costs the leader two
  // polls, however many inodes it names.
  static constexpr size_t kMaxRequestCount = 24;

  // `sessions` must outlive the tracker.
  explicit ReclaimTracker(SessionTable& sessions) : sessions_(sessions) {}

  void add_inode(const metadata::UnlinkedInode& inode, BarrierPointer barrier,
                 TimePoint unlink_time);
  // Records that the inode was reclaimed.
  void remove_inode(InodeId inode_id);
  // Records that the inode has a link now.
  void retain_inode(InodeId inode_id);
  // Whether the members have been asked, so that a new open must be refused.
  bool is_open_refused(InodeId inode_id) const;

  // Shortens the following calls for these inodes.
  template <typename InodeIdList>
  void prefetch_inodes(const InodeIdList& inode_ids) const {
    for (const auto inode_id : inode_ids) inodes_.prefetch(InodeId{inode_id});
  }

  void record_closed(Generation generation, InodeId inode_id);
  // See Poll.answered_sequence.
  void record_answer(Generation generation, uint64_t sequence);
  // Asks a member's new session about the inodes that it still has open.
  void resume_member(Generation generation, TimePoint now);
  void remove_member(Generation generation);

  // Advances the timers and sends the requests that are due.
  void advance_time(TimePoint now);
  // Returns up to `max_count` inodes that no member has open.
  std::vector<InodeId> list_reclaimable(size_t max_count) const;
  // Makes list_reclaimable() continue after these inodes, which it has returned
  // and whose reclaim was refused.
  void skip_inodes(std::span<const InodeId> inode_ids);
  // Undoes that, and returns whether any inode was skipped.
  bool restart_listing() {
    return std::exchange(last_skipped_, {}).has_value();
  }
  // Whether an inode that lost its last link at or before `time` can still be
  // reclaimed without a close by an application.
  bool has_pending_inode(TimePoint time) const;
  // Returns the inodes that lost their last link at or before `time` and wait
  // for a close, or nothing if the members hold too many to list.
  std::optional<absl::btree_set<InodeId>> list_held_inodes(
      TimePoint time) const;
  // A report of a close can be lost. Returns whether each member that holds one
  // of `inode_ids` has answered a request from `time` or later, or `is_exempt`.
  // Asks the others.
  bool confirm_holders(const absl::btree_set<InodeId>& inode_ids,
                       absl::FunctionRef<bool(Generation)> is_exempt,
                       TimePoint time, TimePoint now);
  // Whether an inode waits for the member's report, or for its session.
  bool is_waiting_for(Generation generation) const;

 private:
  using TimedInodeSet = absl::btree_set<std::pair<TimePoint, InodeId>>;

  struct Inode {
    TimePoint unlink_time;
    bool is_requested = false;
    size_t holder_count = 0;
  };

  struct SettlingInode {
    metadata::UnlinkedInode inode;
    BarrierPointer barrier;
  };

  struct Request {
    uint64_t notice_sequence = 0;
    // The earliest among the request's inodes.
    TimePoint unlink_time;
    // kReportTimeout after the answer.
    TimePoint report_deadline = kNoDeadline;
  };

  // A member with unanswered requests.
  struct Holder {
    absl::btree_set<InodeId> inode_ids;
    // Those that await their first request, and their earliest unlink time.
    std::vector<InodeId> unsent_inode_ids;
    TimePoint unsent_unlink_time = kNoDeadline;
    TimePoint repeat_time;
    // The requests whose `report_deadline` has not passed.
    std::vector<Request> recent_requests;
    uint64_t answered_sequence = 0;
    // The latest request of confirm_holders(), and when the latest answered one
    // was sent.
    uint64_t check_sequence = 0;
    TimePoint check_time = TimePoint::min();
    TimePoint confirmed_time = TimePoint::min();
  };

  void start_grace_periods(TimePoint now);
  void end_grace_periods(TimePoint now);
  void queue_requests(InodeId inode_id, TimePoint now);
  void send_queued_requests();
  void send_request(Generation generation, std::span<const InodeId> inode_ids);
  void repeat_requests(Generation generation, Holder& holder, TimePoint now);
  void update_holder(Generation generation, Holder& holder, TimePoint now);
  void release_inode(InodeId inode_id);

  SessionTable& sessions_;
  absl::flat_hash_map<InodeId, Inode> inodes_;
  std::vector<SettlingInode> settling_inodes_;
  // By the end of the grace period.
  TimedInodeSet grace_inodes_;
  // By unlink time: every inode except those that wait for reports.
  TimedInodeSet pending_inodes_;
  // By unlink time.
  TimedInodeSet reclaimable_inodes_;
  std::optional<TimedInodeSet::key_type> last_skipped_;
  std::map<Generation, Holder> holders_;
  // The holders with unsent inodes, in the order of their requests.
  std::deque<Generation> unsent_members_;
};

}  // namespace arenafs::metadata_server
