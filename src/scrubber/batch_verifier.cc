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
}

Task<Result<void>> BatchVerifier::verify_entry(
    const proto::ExtentBatch::Entry& entry) {
  const proto::Extent& extent = entry.extent();
  const uint64_t footprint = get_footprint(extent.data_length());
  const bool is_admitted = co_await throttle_(footprint);
  if (!is_admitted) {
    co_return make_error(ErrorCode::kAborted, "the batch is obsolete");
  }
  CO_ASSIGN_OR_RETURN(const std::vector<proto::Damage> damages,
                      co_await verify_extent(member_, extent));
  COUNT_EVENT("scrubber.extent_verified");
  verified_bytes_ += footprint;
  if (damages.empty() && !entry.has_findings()) co_return {};

  proto::ScrubMutation mutation;
  auto& verification = *mutation.mutable_record_verification();
  *verification.mutable_extent() = extent;
  verification.set_log_index(batch_.log_index());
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
