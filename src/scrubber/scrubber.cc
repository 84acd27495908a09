#include "scrubber/scrubber.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <map>
#include <set>

#include "base/counter.h"
#include "protocol/extent_format.h"
#include "protocol/limits.h"
#include "scrubber/batch_verifier.h"
#include "scrubber/orphan_repairer.h"

namespace arenafs {
namespace {

using scrubber::BatchVerifier;
using scrubber::RateLimiter;

constexpr Duration kPlanInterval = 200ms;
constexpr Duration kRetryDelay = 500ms;
// A crash repeats at most one batch per LUN.
constexpr uint64_t kBatchesPerSecond = 2;
constexpr uint64_t kMaxBatchSize = kGiB;
// How long a check waits for the discards, which then continue after the pass.
constexpr Duration kRepairTimeout = 10s;
constexpr const char* kRepairJob = "reclaim orphans";

}  // namespace

class Scrubber::Implementation {
 public:
  Implementation(Runtime& runtime, const Config& config,
                 const Credentials& credentials)
      : runtime_(runtime), member_(runtime, config, credentials) {
    runtime_.spawn(follow_plans());
  }

  scrubber::Member& get_member() { return member_; }

 private:
  Task<void> follow_plans() {
    Membership& membership = member_.get_membership();
    while (true) {
      proto::ScrubRequest request;
      auto& get_plan = *request.mutable_get_plan();
      get_plan.set_generation(to_integer(membership.get_generation()));
      for (const uint32_t lun_id : member_.get_luns().list_unreachable_luns()) {
        get_plan.add_unreachable_lun_ids(lun_id);
      }
      is_plan_outdated_ = false;
      const Result<proto::ScrubResponse> response =
          co_await member_.call_leader(request);
      if (!response.has_error()) apply_plan(response.get_value().plan());
      if (!is_plan_outdated_) {
        co_await plan_outdated_.wait(runtime_.get_time() + kPlanInterval);
      }
    }
  }

  void apply_plan(const proto::ScrubPlan& plan) {
    if (plan.is_paused() != plan_.is_paused()) {
      spdlog::info("scrubbing is {}", plan.is_paused() ? "paused" : "resumed");
    }
    plan_ = plan;
    if (member_.is_array_busy()) {
      plan_.set_bytes_per_second(plan.busy_bytes_per_second());
    }
    const uint64_t rate = plan_.bytes_per_second();
    read_limiter_.set_rate(rate, plan.is_paused());
    new_extent_limiter_.set_rate(rate - rate / 2, plan.is_paused());
    discard_limiter_.set_rate(rate, plan.is_paused());
    if (plan.is_paused()) return;
    if (plan.should_start_pass()) start_job("start a pass", start_pass());
    if (plan.should_start_round()) start_job("start a round", start_round());
    for (const uint32_t lun_id : plan.lun_ids()) {
      start_job(fmt::format("verify LUN {}", lun_id), verify_lun(lun_id));
    }
    if (plan.should_check_metadata() && plan.round_id() != checked_round_id_) {
      start_job("check the metadata", check_and_repair());
    }
    if (plan.should_verify_new_extents()) {
      start_job("verify new extents", verify_new_extents());
    }
  }

  // Does nothing while a job with that description is running.
  void start_job(std::string description, Task<Result<void>> job) {
    if (!running_jobs_.insert(description).second) return;
    runtime_.spawn(run_job(std::move(description), std::move(job)));
  }

  // After a failure, a later plan starts the job again.
  Task<void> run_job(std::string description, Task<Result<void>> job) {
    const Result<void> result = co_await job;
    if (!result.has_error()) {
      last_errors_.erase(description);
    } else if (!result.has_error(ErrorCode::kAborted)) {
      COUNT_EVENT("scrubber.job_failed");
      const std::string& message = result.get_error().message;
      if (std::exchange(last_errors_[description], message) != message) {
        spdlog::warn("cannot {}: {}", description, message);
      }
      co_await runtime_.sleep_for(kRetryDelay);
    }
    running_jobs_.erase(description);
    job_finished_.notify_all();
  }

  // Returns false if the job is still running at `deadline`.
  Task<bool> wait_for_job(std::string description, TimePoint deadline) {
    while (running_jobs_.contains(description)) {
      if (runtime_.get_time() >= deadline) co_return false;
      co_await job_finished_.wait(deadline);
    }
    co_return true;
  }

  bool is_lun_unusable(LunId lun_id) const {
    const scrubber::LunMonitor& luns = member_.get_luns();
    return !luns.is_reachable(lun_id) || luns.is_stalled(lun_id);
  }

  // Runs a mutation that changes the plan.
  Task<Result<void>> commit_progress(proto::ScrubMutation mutation) {
    CO_RETURN_IF_ERROR(co_await member_.run_mutation(std::move(mutation)));
    is_plan_outdated_ = true;
    plan_outdated_.notify_all();
    co_return {};
  }

  Task<Result<void>> start_pass() {
    proto::ScrubMutation mutation;
    mutation.mutable_start_pass()->set_previous_pass_id(
        plan_.completed_pass_id());
    return commit_progress(std::move(mutation));
  }

  Task<Result<void>> start_round() {
    COUNT_EVENT("scrubber.round_started");
    proto::ScrubMutation mutation;
    mutation.mutable_start_round()->set_previous_round_id(plan_.round_id());
    return commit_progress(std::move(mutation));
  }

  uint64_t get_batch_size(uint64_t share_count) const {
    if (plan_.bytes_per_second() == 0) return kMaxBatchSize;
    return std::clamp<uint64_t>(
        plan_.bytes_per_second() / kBatchesPerSecond / share_count, 1,
        kMaxBatchSize);
  }

  Task<Result<void>> verify_lun(uint32_t lun_id) {
    const uint64_t pass_id = plan_.pass_id();
    const RateLimiter::Predicate is_needed = [&] {
      return plan_.pass_id() == pass_id &&
             std::ranges::count(plan_.lun_ids(), lun_id) > 0;
    };
    const BatchVerifier::Throttle throttle = [&](uint64_t byte_count) {
      return read_limiter_.acquire_bytes(byte_count, is_needed);
    };
    while (is_needed()) {
      proto::ScrubRequest request;
      auto& listing = *request.mutable_list_pass_extents();
      listing.set_pass_id(pass_id);
      listing.set_lun_id(lun_id);
      listing.set_max_bytes(get_batch_size(plan_.lun_ids_size()));
      CO_ASSIGN_OR_RETURN(const proto::ScrubResponse response,
                          co_await member_.call_leader(request));
      const proto::ExtentBatch& batch = response.batch();
      if (batch.position() == batch.next_position()) break;
      BatchVerifier verifier(member_, batch, throttle);
      CO_ASSIGN_OR_RETURN(const uint64_t verified_bytes,
                          co_await verifier.verify_batch());

      proto::ScrubMutation mutation;
      auto& advance = *mutation.mutable_advance_cursor();
      advance.set_pass_id(pass_id);
      advance.set_lun_id(lun_id);
      advance.set_position(batch.position());
      advance.set_next_position(batch.next_position());
      advance.set_verified_bytes(verified_bytes);
      CO_RETURN_IF_ERROR(co_await commit_progress(mutation));
    }
    co_return {};
  }

  // New extents take at most half of the cap, and take precedence over the
  // pass.
  Task<bool> throttle_new_extent(uint64_t byte_count) {
    const RateLimiter::Predicate is_needed = [] { return true; };
    co_await new_extent_limiter_.acquire_bytes(byte_count, is_needed);
    read_limiter_.consume_bytes(byte_count);
    co_return true;
  }

  // The queue is only a hint, so a failed batch is dropped.
  Task<Result<void>> verify_new_batch(proto::ExtentBatch batch) {
    BatchVerifier verifier(
        member_, batch,
        std::bind_front(&Implementation::throttle_new_extent, this));
    CO_RETURN_IF_ERROR(co_await verifier.verify_batch());
    co_return {};
  }

  // Each LUN has its own job, so that an unusable one delays no other.
  Task<void> verify_new_batch_by_lun(const proto::ExtentBatch& batch) {
    std::map<LunId, proto::ExtentBatch> batches;
    for (const proto::ExtentBatch::Entry& entry : batch.entries()) {
      const LunId lun_id = get_lun_id(entry.extent().address());
      if (!is_lun_unusable(lun_id)) *batches[lun_id].add_entries() = entry;
    }
    const auto describe_job = [](LunId lun_id) {
      return fmt::format("verify new extents of LUN {}", lun_id);
    };
    for (auto& [lun_id, lun_batch] : batches) {
      lun_batch.set_log_index(batch.log_index());
      start_job(describe_job(lun_id), verify_new_batch(std::move(lun_batch)));
    }
    for (const auto& entry : batches) {
      bool is_finished = false;
      while (!is_finished && !is_lun_unusable(entry.first)) {
        is_finished = co_await wait_for_job(
            describe_job(entry.first), runtime_.get_time() + kPlanInterval);
      }
    }
  }

  Task<Result<void>> verify_new_extents() {
    proto::ScrubRequest request;
    uint64_t byte_count = 0;
    // A batch that is not full has emptied the queue.
    while (plan_.should_verify_new_extents() &&
           byte_count >= request.take_new_extents().max_bytes()) {
      request.mutable_take_new_extents()->set_max_bytes(
          get_batch_size(/*share_count=*/2));
      CO_ASSIGN_OR_RETURN(const proto::ScrubResponse response,
                          co_await member_.call_leader(request));
      byte_count = 0;
      for (const auto& entry : response.batch().entries()) {
        byte_count += get_footprint(entry.extent().data_length());
      }
      co_await verify_new_batch_by_lun(response.batch());
    }
    co_return {};
  }

  // The report stays usable in later passes: the state machine validates each
  // claim.
  Task<Result<void>> repair_orphans(scrubber::CheckReport report) {
    const RateLimiter::Predicate is_needed = [&] {
      return plan_.is_coordinator() &&
             is_metadata_consistent_ == report.violations.empty();
    };
    scrubber::OrphanRepairer repairer(member_, discard_limiter_, plan_);
    co_return co_await repairer.repair_orphans(report, is_needed,
                                               unreported_reclaimed_bytes_);
  }

  Task<Result<void>> check_and_repair() {
    const uint64_t pass_id = plan_.pass_id();
    const uint64_t round_id = plan_.round_id();
    const TimePoint start_time = runtime_.get_time();
    scrubber::CheckOptions options;
    options.should_skip_lun =
        std::bind_front(&Implementation::is_lun_unusable, this);
    Result<scrubber::CheckReport> report =
        co_await scrubber::check_metadata(member_, options);
    if (report.has_error()) {
      // Failing checks load the replicas for at most half of the time.
      co_await runtime_.sleep_for(runtime_.get_time() - start_time);
      co_return report.get_error();
    }
    proto::ScrubMutation mutation;
    auto& finish = *mutation.mutable_finish_check();
    finish.set_pass_id(pass_id);
    spdlog::info("checked the metadata at log_index={}",
                 report.get_value().log_index);
    for (const std::string& violation : report.get_value().violations) {
      if (finish.violations_size() == kMaxViolationCount) break;
      spdlog::error("the metadata is inconsistent: {}", violation);
      finish.add_violations(violation.substr(0, kMaxViolationLength));
    }
    for (const std::string& replica : report.get_value().skipped_replicas) {
      spdlog::warn("the check omitted the replica {}", replica);
    }

    is_metadata_consistent_ = report.get_value().violations.empty();
    // An earlier repair keeps running, and with it the tokens that it has
    // saved.
    const TimePoint deadline = runtime_.get_time() + kRepairTimeout;
    co_await wait_for_job(kRepairJob, deadline);
    start_job(kRepairJob, repair_orphans(std::move(report.get_value())));
    co_await wait_for_job(kRepairJob, deadline);
    finish.set_reclaimed_bytes(unreported_reclaimed_bytes_);
    CO_RETURN_IF_ERROR(co_await commit_progress(mutation));
    unreported_reclaimed_bytes_ -= finish.reclaimed_bytes();
    checked_round_id_ = round_id;
    co_return {};
  }

  Runtime& runtime_;
  scrubber::Member member_;
  proto::ScrubPlan plan_;
  bool is_plan_outdated_ = false;
  Condition plan_outdated_{runtime_};
  RateLimiter read_limiter_{runtime_};
  RateLimiter new_extent_limiter_{runtime_};
  RateLimiter discard_limiter_{runtime_};
  // A plan can be older than the end of the check.
  uint64_t checked_round_id_ = 0;
  // The latest check has found no violation.
  bool is_metadata_consistent_ = true;
  // The next FinishCheck reports them.
  uint64_t unreported_reclaimed_bytes_ = 0;
  Condition job_finished_{runtime_};
  // Both by the description of the job.
  std::set<std::string> running_jobs_;
  std::map<std::string, std::string> last_errors_;
};

Scrubber::Scrubber(Runtime& runtime, const Config& config,
                   const Credentials& credentials)
    : implementation_(
          std::make_unique<Implementation>(runtime, config, credentials)) {}

Scrubber::~Scrubber() = default;

Task<Result<void>> Scrubber::wait_until_live(TimePoint deadline) {
  return implementation_->get_member().get_membership().wait_until_live(
      deadline);
}

Membership& Scrubber::get_membership() {
  return implementation_->get_member().get_membership();
}

Task<Result<void>> Scrubber::leave(TimePoint deadline) {
  return implementation_->get_member().leave(deadline);
}

}  // namespace arenafs
