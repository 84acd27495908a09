#include "scrubber/member.h"

#include "protocol/extent_format.h"

namespace arenafs::scrubber {

Member::Member(Runtime& process_runtime, const Config& cluster_config,
               const Credentials& own_credentials)
    : ClusterAccess(process_runtime, cluster_config, own_credentials),
      leader_(runtime, credentials, config.metadata_servers),
      membership_(runtime, config.timers, leader_),
      metadata_(runtime, leader_, membership_),
      session_(runtime, leader_, membership_, metadata_, /*cache_capacity=*/0),
      array_(runtime, config, credentials, membership_, metadata_) {
  session_.start(*this);
  membership_.start(session_, [this] { session_.reset(); });
}

Task<Result<proto::ScrubResponse>> Member::call_leader(
    proto::ScrubRequest request) {
  proto::MetadataRequest envelope;
  *envelope.mutable_scrub() = std::move(request);
  CO_ASSIGN_OR_RETURN(proto::MetadataResponse response,
                      co_await metadata_.call(
                          membership_.begin_background_operation(), envelope));
  co_return std::move(*response.mutable_scrub());
}

Task<Result<proto::LunScrubResponse>> Member::call_lun(
    proto::LunScrubRequest request) {
  if (request.generation() == 0) {
    request.set_generation(to_integer(membership_.get_generation()));
  }
  const Operation operation{Generation{request.generation()}};
  const LunId lun_id{request.lun_id()};
  CO_RETURN_IF_ERROR(co_await membership_.wait_for_lease(operation));
  // After a read error, each checksum block is read, and can fail, separately.
  const auto block_count = static_cast<int64_t>(
      request.checksum_extent().data_length() / kChecksumBlockSize);
  const Duration timeout = request.has_checksum_extent()
                               ? (block_count + 3) * kLunCallTimeout
                               : kLunCallTimeout;
  proto::BlockRequest envelope;
  *envelope.mutable_scrub() = std::move(request);
  CO_ASSIGN_OR_RETURN(
      Reply<proto::BlockResponse> reply,
      co_await luns_.call_lun(operation, lun_id, envelope, timeout));
  // Covers several extents at the lowest busy rate.
  constexpr Duration kBusyDuration = 3s;
  if (reply.message.scrub().is_lun_busy()) {
    busy_end_time_ = runtime.get_time() + kBusyDuration;
  }
  co_return std::move(*reply.message.mutable_scrub());
}

Task<Result<proto::MutationResult>> Member::run_mutation(
    proto::ScrubMutation mutation) {
  proto::Mutation envelope;
  *envelope.mutable_scrub() = std::move(mutation);
  return metadata_.run_mutation(membership_.begin_background_operation(),
                                std::move(envelope));
}

Task<Result<void>> Member::release_grant(const proto::Grant& grant) {
  proto::Mutation mutation;
  mutation.mutable_release_grant()->set_arena_address(grant.arena_address());
  mutation.mutable_release_grant()->set_epoch(grant.epoch());
  const Operation operation{Generation{grant.generation()}};
  CO_RETURN_IF_ERROR(co_await metadata_.run_mutation(operation, mutation));
  co_return {};
}

Task<Result<void>> Member::leave(TimePoint deadline) {
  const Operation operation{membership_.get_generation(), deadline};
  membership_.stop();
  session_.reset();
  proto::Mutation mutation;
  mutation.mutable_leave();
  const Result<proto::MutationResult> result =
      co_await metadata_.run_mutation(operation, mutation);
  if (!result.has_error() || result.has_error(ErrorCode::kFenced)) co_return {};
  co_return result.get_error();
}

// A recall of grants needs no answer: a repair releases its grant as soon as
// its discards have completed.
void Member::handle_notice(const proto::Notice& notice) {
  for (const uint64_t inode_id : notice.report_when_closed().inode_ids()) {
    session_.report_closed(InodeId{inode_id});
  }
  if (notice.has_report_when_closed())
    session_.report_answered(notice.sequence());
}

}  // namespace arenafs::scrubber
