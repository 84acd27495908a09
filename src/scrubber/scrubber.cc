#include "scrubber/scrubber.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <map>
#include <set>

#include "base/counter.h"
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
      request.set_get_plan_of_generation(
          to_integer(membership.get_generation()));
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
    for (const uint32_t lun_id : plan.lun_ids()) {
      start_job(fmt::format("verify LUN {}", lun_id), verify_lun(lun_id));
    }
    if (plan.should_check_metadata() && plan.pass_id() != checked_pass_id_) {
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

  Task<Result<void>> verify_new_extents() {
    const BatchVerifier::Throttle throttle =
        std::bind_front(&Implementation::throttle_new_extent, this);
    proto::ScrubRequest request;
    uint64_t verified_bytes = 0;
    // A batch that is not full has emptied the queue.
    while (plan_.should_verify_new_extents() &&
           verified_bytes >= request.take_new_extents().max_bytes()) {
      request.mutable_take_new_extents()->set_max_bytes(
          get_batch_size(/*share_count=*/2));
      CO_ASSIGN_OR_RETURN(const proto::ScrubResponse response,
                          co_await member_.call_leader(request));
      BatchVerifier verifier(member_, response.batch(), throttle);
      CO_ASSIGN_OR_RETURN(verified_bytes, co_await verifier.verify_batch());
    }
    co_return {};
  }

  Task<Result<void>> check_and_repair() {
    const uint64_t pass_id = plan_.pass_id();
    const TimePoint start_time = runtime_.get_time();
    const Result<scrubber::CheckReport> report =
        co_await scrubber::check_metadata(member_,
                                          /*should_verify_holes=*/false);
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

    const RateLimiter::Predicate is_needed = [&] {
      return plan_.pass_id() == pass_id;
    };
    scrubber::OrphanRepairer repairer(member_, discard_limiter_, plan_);
    CO_ASSIGN_OR_RETURN(
        const uint64_t reclaimed_bytes,
        co_await repairer.repair_orphans(report.get_value(), is_needed));
    finish.set_reclaimed_bytes(reclaimed_bytes);
    CO_RETURN_IF_ERROR(co_await commit_progress(mutation));
    checked_pass_id_ = pass_id;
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
  uint64_t checked_pass_id_ = 0;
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
