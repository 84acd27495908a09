#include "scrubber/batch_verifier.h"

#include <spdlog/spdlog.h>

#include "base/counter.h"
#include "protocol/extent_format.h"
#include "scrubber/extent_verifier.h"

namespace arenafs::scrubber {
namespace {

// The queue depth on one LUN, if the cap allows it.
constexpr int kWorkerCount = 4;

}  // namespace

Task<Result<uint64_t>> BatchVerifier::verify_batch() {
  std::vector<Task<void>> workers;
  while (workers.size() < kWorkerCount) workers.push_back(run_worker());
  co_await run_all(member_.runtime, std::move(workers));
  if (error_) co_return *error_;
  co_return verified_bytes_;
}

Task<void> BatchVerifier::run_worker() {
  while (!error_ && next_index_ < batch_.entries_size()) {
    const proto::ExtentBatch::Entry& entry = batch_.entries(next_index_++);
    const Result<void> result = co_await verify_entry(entry);
    if (result.has_error() && !error_) error_ = result.get_error();
  }
  while (!error_ && !incomplete_extents_.empty()) {
    const proto::Extent extent = incomplete_extents_.back();
    incomplete_extents_.pop_back();
    const Result<void> result = co_await complete_verification(extent);
    if (result.has_error() && !error_) error_ = result.get_error();
  }
}

Task<Result<void>> BatchVerifier::verify_entry(
    const proto::ExtentBatch::Entry& entry) {
  const proto::Extent& extent = entry.extent();
  const uint64_t footprint = get_footprint(extent.data_length());
  const bool is_admitted = co_await throttle_(footprint);
  if (!is_admitted) {
    co_return make_error(ErrorCode::kAborted, "the batch is obsolete");
  }
  CO_ASSIGN_OR_RETURN(
      const ExtentVerdict verdict,
      co_await verify_extent(member_, extent, /*stops_at_slow_error=*/true));
  COUNT_EVENT("scrubber.extent_verified");
  verified_bytes_ += footprint;
  // An incomplete verdict must not replace the findings of a complete one.
  if (!verdict.is_incomplete || !entry.has_findings()) {
    CO_RETURN_IF_ERROR(
        co_await record_damages(entry, batch_.log_index(), verdict.damages));
  }
  if (verdict.is_incomplete) incomplete_extents_.push_back(extent);
  co_return {};
}

Task<Result<void>> BatchVerifier::complete_verification(proto::Extent extent) {
  // A verdict replaces only the findings that precede its log index.
  proto::ScrubRequest request;
  *request.mutable_find_extent() = extent;
  CO_ASSIGN_OR_RETURN(const proto::ScrubResponse response,
                      co_await member_.call_leader(request));
  const proto::ExtentBatch& batch = response.batch();
  if (batch.entries().empty()) co_return {};
  CO_ASSIGN_OR_RETURN(
      const ExtentVerdict verdict,
      co_await verify_extent(member_, extent, /*stops_at_slow_error=*/false));
  co_return co_await record_damages(batch.entries(0), batch.log_index(),
                                    verdict.damages);
}

Task<Result<void>> BatchVerifier::record_damages(
    const proto::ExtentBatch::Entry& entry, uint64_t log_index,
    const std::vector<proto::Damage>& damages) {
  const proto::Extent& extent = entry.extent();
  if (damages.empty() && !entry.has_findings()) co_return {};

  proto::ScrubMutation mutation;
  auto& verification = *mutation.mutable_record_verification();
  *verification.mutable_extent() = extent;
  verification.set_log_index(log_index);
  verification.mutable_damages()->Add(damages.begin(), damages.end());
  const Result<proto::MutationResult> result =
      co_await member_.run_mutation(mutation);
  if (result.has_error(ErrorCode::kNotFound)) co_return {};
  if (result.has_error()) co_return result.get_error();
  for (const proto::Damage& damage : damages) {
    COUNT_EVENT("scrubber.damage_found");
    spdlog::error("{} at address={:#x} length={}",
                  proto::DamageKind_Name(damage.kind()),
                  extent.address() + damage.extent_offset(), damage.length());
  }
  co_return {};
}

}  // namespace arenafs::scrubber
