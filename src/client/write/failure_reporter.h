#pragma once

#include <deque>
#include <functional>
#include <map>
#include <optional>
#include <set>

#include "client/session/metadata_client.h"

namespace arenafs {

// A commit of all uncommitted data of a write lease, whose reply a fence has
// preceded.
struct UnansweredCommit {
  proto::Slice last_slice;
  // Called if the store has applied the commit.
  std::function<void()> on_applied;
};

// Adds the files that may lack accepted writes, or could not be read, to the
// store's events, and marks the files that lack them.
class FailureReporter {
 public:
  // For a client whose files can have dirty pages outside it.
  struct PageHooks {
    std::function<bool(InodeId)> can_have_stores = [](InodeId) {
      return false;
    };
    // Completes once each earlier store is accepted or reported as dropped.
    std::function<Task<void>(InodeId)> settle_stores;
  };

  FailureReporter(Runtime& runtime, Membership& membership,
                  MetadataClient& metadata)
      : runtime_(runtime), membership_(membership), metadata_(metadata) {}

  // `handler` must release the lease that report_unknown_lease() has found with
  // the live generation.
  void set_unknown_lease_handler(
      std::function<void(InodeId, LeaseEpoch)> handler) {
    unknown_lease_handler_ = std::move(handler);
  }

  void set_page_hooks(PageHooks hooks) { page_hooks_ = std::move(hooks); }

  // Sends the report in the background. It outlasts a fence, which is a common
  // cause of the failure.
  void report_failure(InodeId inode_id, const Error& cause);
  // Names the file of a failed read, at most once in 10 s. Ignores damage,
  // which has a finding.
  void report_failed_read(InodeId inode_id, const Error& cause);
  // The reports of one file are applied in order. If the file shows that
  // `commit` was applied, the lease of `report` is reported as intact instead.
  void report_data_loss(const proto::ReportDataLoss& report,
                        std::optional<UnansweredCommit> commit = std::nullopt);
  // Such a report for a write lease that has failed without uncommitted data.
  // It follows the reports of the stores that this failure drops.
  void report_intact_file(InodeId inode_id, LeaseEpoch epoch);
  // The same for a lease that `generation` may have acquired without a reply.
  void report_unknown_lease(InodeId inode_id, Generation generation);
  // `generation` has acquired the lease again, so that its unsent reports of an
  // unknown lease must not state that the file is intact.
  void cancel_unknown_lease_reports(InodeId inode_id, Generation generation);
  // Once `create`, whose outcome is unknown, can no longer be applied, passes
  // the regular file that has its name to `handler`, if there is one.
  void find_created_file(const proto::Create& create,
                         std::function<void(InodeId)> handler);
  bool has_loss_reports(InodeId inode_id) const {
    return loss_reports_.contains(inode_id);
  }
  // Waits until those of `inode_id` are applied, or until `deadline`.
  Task<void> wait_for_loss_reports(InodeId inode_id, TimePoint deadline);
  // kTimeout if a report is still unanswered at `deadline`.
  Task<Result<void>> wait_for_reports(TimePoint deadline);

 private:
  friend class ClientTransfer;

  struct LossReport {
    proto::Mutation mutation;
    std::optional<UnansweredCommit> commit;
  };

  void start_report(InodeId inode_id, const Error& cause,
                    proto::ReportFailedClose::Kind kind);
  // Repeats `attempt` in the next generation while it gives kFenced.
  template <typename Value>
  Task<Result<Value>> retry_after_fences(
      std::function<Task<Result<Value>>(Operation)> attempt);
  Task<Result<proto::QueryResult>> run_query(proto::Query query);
  // Each attempt sends the current value of `mutation`.
  Task<Result<proto::MutationResult>> run_mutation(
      const proto::Mutation& mutation);
  // Decrements `pending_report_count_`.
  void finish_report();
  Task<void> send_report(proto::Mutation mutation);
  Task<void> look_up_created_file(proto::Query query,
                                  std::function<void(InodeId)> handler);
  Task<void> report_after_stores(InodeId inode_id, LeaseEpoch epoch);
  // False if that is unknown.
  Task<bool> is_commit_applied(InodeId inode_id, proto::Slice last_slice);
  Task<void> send_loss_reports(InodeId inode_id);

  Runtime& runtime_;
  Membership& membership_;
  MetadataClient& metadata_;
  std::function<void(InodeId, LeaseEpoch)> unknown_lease_handler_;
  PageHooks page_hooks_;
  uint64_t pending_report_count_ = 0;
  Condition report_completed_{runtime_};
  // The first of each queue is in flight.
  std::map<InodeId, std::deque<LossReport>> loss_reports_;
  // The files with a failed read in the period that ends at that time.
  std::set<InodeId> unreadable_inode_ids_;
  TimePoint period_end_time_;
};

}  // namespace arenafs
