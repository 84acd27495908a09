#pragma once

#include <deque>

#include "client/metadata_client.h"

namespace arenafs::member_bench {

// A member that commits extents without writing them, which Client cannot do.
// It builds the metadata of a volume whose data would not fit on the machine.
class UnwrittenFiles : public Membership::Observer {
 public:
  UnwrittenFiles(Runtime& runtime, const Config& config,
                 const Credentials& credentials);

  // Creates a file with one extent of `size` bytes.
  Task<Result<void>> create_file(proto::Create request, uint64_t size);
  Task<Result<void>> leave();

  void prepare_renewal(proto::Renew& /*request*/) override {}
  void complete_renewal(const proto::Renew& /*request*/,
                        const proto::Renewed& /*response*/,
                        TimePoint /*send_time*/) override {}

 private:
  Task<Result<proto::MutationResult>> run_mutation(proto::Mutation mutation);
  // Returns the address of `length` bytes. Grants stay open until leave().
  Task<Result<uint64_t>> allocate_range(uint64_t length);

  Runtime& runtime_;
  LeaderChannel leader_;
  Membership membership_;
  MetadataClient metadata_;
  Semaphore allocation_lock_;
  std::deque<proto::Range> free_ranges_;
};

}  // namespace arenafs::member_bench
