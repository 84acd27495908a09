#pragma once

#include <deque>

#include "client/session/metadata_client.h"

namespace arenafs::member_bench {

// A member that commits extents without writing them, which Client cannot do.
// It builds the metadata of a volume whose data would not fit on the machine.
class UnwrittenFiles : public Membership::Observer {
 public:
  UnwrittenFiles(Runtime& runtime, const Config& config,
                 const Credentials& credentials);

  // Creates a file of `size` bytes, whose extents lie in one arena.
  Task<Result<void>> create_file(proto::Create request, uint64_t size);
  Task<Result<void>> leave();

  void prepare_renewal(proto::Renew& /*request*/) override {}
  void complete_renewal(const proto::Renew& /*request*/,
                        const proto::Renewed& /*response*/,
                        TimePoint /*send_time*/) override {}

 private:
  struct Allocation {
    uint64_t address = 0;
    // Keeps the grant open until the commit.
    std::shared_ptr<proto::Grant> grant;
  };

  Task<Result<proto::MutationResult>> run_mutation(proto::Mutation mutation);
  Task<Result<Allocation>> allocate_range(uint64_t length);
  // Releases the grant if this is its last reference.
  Task<Result<void>> drop_grant(std::shared_ptr<proto::Grant> grant);

  Runtime& runtime_;
  LeaderChannel leader_;
  Membership membership_;
  MetadataClient metadata_;
  Semaphore allocation_lock_;
  std::shared_ptr<proto::Grant> grant_;
  std::deque<proto::Range> free_ranges_;
};

}  // namespace arenafs::member_bench
