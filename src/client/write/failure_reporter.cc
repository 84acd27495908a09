#include "client/write/failure_reporter.h"

#include <spdlog/spdlog.h>
#include <sys/stat.h>

#include <algorithm>

#include "base/counter.h"
#include "client/session/session.h"
#include "protocol/file_ranges.h"

namespace arenafs {
namespace {

// Adds the ranges of `report` to `queued`, unless they differ in another field.
bool merge_reports(const proto::ReportDataLoss& report,
                   proto::ReportDataLoss& queued) {
  if (report.write_version() != queued.write_version() ||
      report.is_writer_notified() != queued.is_writer_notified() ||
      report.lease_epoch() != queued.lease_epoch() ||
      report.lacked_space() != queued.lacked_space() ||
      report.is_intact() != queued.is_intact() ||
      report.holder_generation() != queued.holder_generation() ||
      report.dropped_ranges_size() + queued.dropped_ranges_size() >
          kMaxLostRangeCount) {
    return false;
  }
  queued.mutable_dropped_ranges()->MergeFrom(report.dropped_ranges());
  return true;
}

proto::ReportDataLoss make_intact_report(InodeId inode_id, LeaseEpoch epoch) {
  proto::ReportDataLoss report;
  report.set_inode_id(to_integer(inode_id));
  report.set_lease_epoch(to_integer(epoch));
  report.set_is_intact(true);
  return report;
}

// Whether both slices map `file_offset` to the same byte of the same extent.
// Requires that `expected` contains `file_offset`.
bool has_same_mapping(const proto::Slice& expected, uint64_t file_offset,
                      const proto::Slice& stored) {
  const auto locate_byte = [file_offset](const proto::Slice& slice) {
    const proto::Extent& extent = slice.extent();
    return std::tuple(
        extent.address(), extent.nonce(), extent.root_checksum(),
        slice.extent_offset() + file_offset - slice.file_offset());
  };
  return file_offset >= stored.file_offset() &&
         file_offset - stored.file_offset() < stored.length() &&
         locate_byte(stored) == locate_byte(expected);
}

}  // namespace

void FailureReporter::report_failure(InodeId inode_id, const Error& cause) {
  const bool is_refusal = cause.code == ErrorCode::kNoSpace ||
                          cause.code == ErrorCode::kQuotaExceeded;
  start_report(inode_id, cause,
               is_refusal ? proto::ReportFailedClose::REFUSED_WRITE
                          : proto::ReportFailedClose::LOST_WRITE);
}

void FailureReporter::start_report(InodeId inode_id, const Error& cause,
                                   proto::ReportFailedClose::Kind kind) {
  proto::Mutation mutation;
  proto::ReportFailedClose& report = *mutation.mutable_report_failed_close();
  report.set_inode_id(to_integer(inode_id));
  report.set_cause(cause.message);
  report.set_kind(kind);
  ++pending_report_count_;
  runtime_.spawn(send_report(std::move(mutation)));
}

void FailureReporter::report_failed_read(InodeId inode_id, const Error& cause) {
  constexpr Duration kReportPeriod = 10s;
  constexpr uint64_t kMaxPendingCount = 256;
  if (cause.code == ErrorCode::kInterrupted) return;
  // The health of a mount includes the state of its lease separately.
  if (cause.code != ErrorCode::kSuspended && cause.code != ErrorCode::kFenced) {
    COUNT_EVENT("client.read_failed");
  }
  if (cause.code == ErrorCode::kChecksumMismatch) return;
  if (runtime_.get_time() >= period_end_time_) {
    unreadable_inode_ids_.clear();
    period_end_time_ = runtime_.get_time() + kReportPeriod;
  }
  if (!unreadable_inode_ids_.insert(inode_id).second) return;
  spdlog::warn("read of inode_id={} failed: {}", inode_id, cause.message);
  if (pending_report_count_ >= kMaxPendingCount) return;
  start_report(inode_id, cause, proto::ReportFailedClose::FAILED_READ);
}

void FailureReporter::report_data_loss(const proto::ReportDataLoss& report,
                                       std::optional<UnansweredCommit> commit) {
  const InodeId inode_id{report.inode_id()};
  std::deque<LossReport>& queue = loss_reports_[inode_id];
  // Each dropped page of a mapping has a report.
  if (queue.size() > 1 &&
      merge_reports(report,
                    *queue.back().mutation.mutable_report_data_loss())) {
    return;
  }
  queue.push_back({.commit = std::move(commit)});
  *queue.back().mutation.mutable_report_data_loss() = report;
  ++pending_report_count_;
  if (queue.size() == 1) runtime_.spawn(send_loss_reports(inode_id));
}

void FailureReporter::report_intact_file(InodeId inode_id, LeaseEpoch epoch) {
  if (!page_hooks_.can_have_stores(inode_id))
    return report_data_loss(make_intact_report(inode_id, epoch));
  ++pending_report_count_;
  runtime_.spawn(report_after_stores(inode_id, epoch));
}

// It waits outside the file's queue, because a writeback waits for that queue.
Task<void> FailureReporter::report_after_stores(InodeId inode_id,
                                                LeaseEpoch epoch) {
  co_await page_hooks_.settle_stores(inode_id);
  report_data_loss(make_intact_report(inode_id, epoch));
  finish_report();
}

void FailureReporter::report_unknown_lease(InodeId inode_id,
                                           Generation generation) {
  proto::ReportDataLoss report;
  report.set_inode_id(to_integer(inode_id));
  report.set_holder_generation(to_integer(generation));
  report.set_is_intact(true);
  report_data_loss(report);
}

void FailureReporter::cancel_unknown_lease_reports(InodeId inode_id,
                                                   Generation generation) {
  const auto entry = loss_reports_.find(inode_id);
  if (entry == loss_reports_.end()) return;
  for (LossReport& queued : entry->second) {
    proto::ReportDataLoss& report = *queued.mutation.mutable_report_data_loss();
    if (Generation{report.holder_generation()} == generation)
      report.clear_holder_generation();
  }
}

void FailureReporter::find_created_file(const proto::Create& create,
                                        std::function<void(InodeId)> handler) {
  constexpr uint64_t kMaxPendingCount = 65536;
  if (pending_report_count_ >= kMaxPendingCount) return;
  proto::Query query;
  query.mutable_lookup()->set_parent_id(create.parent_id());
  query.mutable_lookup()->set_name(create.name());
  ++pending_report_count_;
  runtime_.spawn(look_up_created_file(std::move(query), std::move(handler)));
}

// The query waits for the barrier or the fence that follows the create.
Task<void> FailureReporter::look_up_created_file(
    proto::Query query, std::function<void(InodeId)> handler) {
  const Result<proto::QueryResult> entry = co_await run_query(std::move(query));
  if (!entry.has_error() && S_ISREG(entry.get_value().attributes().mode()))
    handler(InodeId{entry.get_value().attributes().inode_id()});
  finish_report();
}

Task<void> FailureReporter::wait_for_loss_reports(InodeId inode_id,
                                                  TimePoint deadline) {
  while (loss_reports_.contains(inode_id) && runtime_.get_time() < deadline) {
    co_await report_completed_.wait(deadline);
  }
}

// Only the last step of a commit maps the last byte of its last slice.
Task<bool> FailureReporter::is_commit_applied(InodeId inode_id,
                                              proto::Slice last_slice) {
  const uint64_t offset = last_slice.file_offset() + last_slice.length() - 1;
  proto::Query query = make_inode_query(inode_id);
  query.mutable_get_inode()->set_extent_map_offset(offset);
  const Result<proto::QueryResult> file = co_await run_query(std::move(query));
  if (file.has_error()) co_return false;
  co_return std::ranges::any_of(
      file.get_value().extent_map().slices(),
      std::bind_front(has_same_mapping, last_slice, offset));
}

Task<void> FailureReporter::send_loss_reports(InodeId inode_id) {
  LeaseEpoch held_epoch{};
  std::optional<LeaseEpoch> intact_epoch;
  for (auto& queue = loss_reports_.at(inode_id); !queue.empty();
       queue.pop_front()) {
    LossReport& next = queue.front();
    const proto::ReportDataLoss& report = next.mutation.report_data_loss();
    const LeaseEpoch epoch{report.lease_epoch()};
    if (next.commit) {
      const bool is_applied =
          co_await is_commit_applied(inode_id, next.commit->last_slice);
      if (is_applied) {
        COUNT_EVENT("client.unanswered_commit_found");
        spdlog::info(
            "the last commit of inode_id={} was applied, so no bytes were "
            "dropped",
            inode_id);
        intact_epoch = epoch;
        next.commit->on_applied();
        report_intact_file(inode_id, epoch);
      }
    }
    // This includes a later report that the writer was notified.
    if (epoch == intact_epoch && !report.is_intact()) {
      finish_report();
      continue;
    }
    const Result<proto::MutationResult> result =
        co_await run_mutation(next.mutation);
    if (!result.has_error() && result.get_value().lease_epoch() != 0)
      held_epoch = LeaseEpoch{result.get_value().lease_epoch()};
    finish_report();
  }
  loss_reports_.erase(inode_id);
  if (held_epoch != LeaseEpoch{}) unknown_lease_handler_(inode_id, held_epoch);
  report_completed_.notify_all();
}

Task<Result<void>> FailureReporter::wait_for_reports(TimePoint deadline) {
  while (pending_report_count_ > 0) {
    if (runtime_.get_time() >= deadline) {
      co_return make_error(ErrorCode::kTimeout,
                           "{} reports of failed writes are unanswered",
                           pending_report_count_);
    }
    co_await report_completed_.wait(deadline);
  }
  co_return {};
}

template <typename Value>
Task<Result<Value>> FailureReporter::retry_after_fences(
    std::function<Task<Result<Value>>(Operation)> attempt) {
  while (true) {
    CO_RETURN_IF_ERROR(co_await membership_.wait_until_live(kNoDeadline));
    Result<Value> result =
        co_await attempt(membership_.begin_background_operation());
    if (!result.has_error(ErrorCode::kFenced)) co_return std::move(result);
  }
}

Task<Result<proto::QueryResult>> FailureReporter::run_query(
    proto::Query query) {
  return retry_after_fences<proto::QueryResult>(
      [this, query = std::move(query)](Operation operation) {
        return metadata_.run_query(operation, query);
      });
}

Task<Result<proto::MutationResult>> FailureReporter::run_mutation(
    const proto::Mutation& mutation) {
  return retry_after_fences<proto::MutationResult>(
      [this, &mutation](Operation operation) {
        return metadata_.run_mutation(operation, mutation);
      });
}

void FailureReporter::finish_report() {
  --pending_report_count_;
  report_completed_.notify_all();
}

Task<void> FailureReporter::send_report(proto::Mutation mutation) {
  std::ignore = co_await run_mutation(mutation);
  finish_report();
}

}  // namespace arenafs
