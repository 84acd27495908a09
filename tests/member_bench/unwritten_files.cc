#include "tests/member_bench/unwritten_files.h"

#include "protocol/extent_format.h"

namespace arenafs::member_bench {
namespace {

// Makes nonces and checksums as long in a snapshot as real ones.
constexpr uint64_t kScramblingFactor = 0x9e3779b97f4a7c15;

}  // namespace

UnwrittenFiles::UnwrittenFiles(Runtime& runtime, const Config& config,
                               const Credentials& credentials)
    : runtime_(runtime),
      leader_(runtime, credentials, config.metadata_servers),
      membership_(runtime, config.timers, leader_),
      metadata_(runtime, leader_, membership_),
      allocation_lock_(runtime, /*capacity=*/1) {
  membership_.start(*this, [] {});
}

Task<Result<void>> UnwrittenFiles::create_file(proto::Create request,
                                               uint64_t size) {
  const uint64_t footprint =
      size / kMaxExtentDataLength * get_footprint(kMaxExtentDataLength) +
      (size % kMaxExtentDataLength == 0
           ? 0
           : get_footprint(size % kMaxExtentDataLength));
  CO_ASSIGN_OR_RETURN(Allocation allocation,
                      co_await allocate_range(footprint));
  proto::Mutation mutation;
  request.set_acquire_write_lease(true);
  *mutation.mutable_create() = std::move(request);
  CO_ASSIGN_OR_RETURN(const proto::MutationResult created,
                      co_await run_mutation(mutation));
  proto::Commit& commit = *mutation.mutable_commit();
  commit.set_inode_id(created.attributes().inode_id());
  commit.set_lease_epoch(created.lease_epoch());
  commit.set_minimum_size(size);
  commit.set_release_write_lease(true);
  uint64_t address = allocation.address;
  for (uint64_t offset = 0; offset < size; offset += kMaxExtentDataLength) {
    proto::Slice& slice = *commit.add_slices();
    slice.set_file_offset(offset);
    slice.set_length(std::min(size - offset, kMaxExtentDataLength));
    slice.mutable_extent()->set_address(address);
    slice.mutable_extent()->set_data_length(slice.length());
    slice.mutable_extent()->set_nonce(address * kScramblingFactor);
    slice.mutable_extent()->set_root_checksum(~slice.extent().nonce());
    address += get_footprint(slice.length());
  }
  CO_RETURN_IF_ERROR(co_await run_mutation(std::move(mutation)));
  co_return co_await drop_grant(std::move(allocation.grant));
}

Task<Result<void>> UnwrittenFiles::leave() {
  membership_.stop();
  proto::Mutation mutation;
  mutation.mutable_leave();
  CO_RETURN_IF_ERROR(co_await run_mutation(std::move(mutation)));
  co_return {};
}

Task<Result<proto::MutationResult>> UnwrittenFiles::run_mutation(
    proto::Mutation mutation) {
  CO_RETURN_IF_ERROR(
      co_await membership_.wait_until_live(runtime_.get_time() + 60s));
  CO_ASSIGN_OR_RETURN(Operation operation, membership_.begin_operation());
  co_return co_await metadata_.run_blocking_mutation(operation,
                                                     std::move(mutation));
}

Task<Result<void>> UnwrittenFiles::drop_grant(
    std::shared_ptr<proto::Grant> grant) {
  if (grant.use_count() != 1) {
    grant.reset();
    co_return {};
  }
  proto::Mutation mutation;
  mutation.mutable_release_grant()->set_arena_address(grant->arena_address());
  mutation.mutable_release_grant()->set_epoch(grant->epoch());
  CO_RETURN_IF_ERROR(co_await run_mutation(std::move(mutation)));
  co_return {};
}

Task<Result<UnwrittenFiles::Allocation>> UnwrittenFiles::allocate_range(
    uint64_t length) {
  const Semaphore::Permit permit = co_await allocation_lock_.acquire();
  while (free_ranges_.empty() || free_ranges_.front().length() < length) {
    if (!free_ranges_.empty()) {
      free_ranges_.pop_front();
      continue;
    }
    CO_RETURN_IF_ERROR(co_await drop_grant(std::move(grant_)));
    proto::Mutation mutation;
    mutation.mutable_acquire_grant();
    CO_ASSIGN_OR_RETURN(const proto::MutationResult result,
                        co_await run_mutation(std::move(mutation)));
    grant_ = std::make_shared<proto::Grant>(result.grant());
    free_ranges_.assign(result.grant().ranges().begin(),
                        result.grant().ranges().end());
  }
  proto::Range& range = free_ranges_.front();
  range.set_address(range.address() + length);
  range.set_length(range.length() - length);
  co_return Allocation{range.address() - length, grant_};
}

}  // namespace arenafs::member_bench
