#include "client/write/quota_reclaim.h"

#include "protocol/quota.h"

namespace arenafs {
namespace {

constexpr Duration kPollInterval = 20ms;

}  // namespace

Task<Result<uint64_t>> wait_for_quota_reclaim(Runtime& runtime,
                                              MetadataClient& metadata,
                                              Operation operation,
                                              InodeId inode_id) {
  const TimePoint start_time = runtime.get_time();
  proto::Query query;
  query.set_usage_inode_id(to_integer(inode_id));
  query.mutable_get_usage();
  while (true) {
    query.set_reclaim_wait_ms(
        static_cast<uint32_t>((runtime.get_time() - start_time) / 1ms));
    CO_ASSIGN_OR_RETURN(const proto::QueryResult result,
                        co_await metadata.run_query(operation, query));
    const proto::Usage& usage = result.usage();
    if (!usage.is_reclaim_pending()) {
      co_return usage.has_byte_quota() ? get_remaining(usage.byte_quota())
                                       : kNoQuotaLimit;
    }
    co_await runtime.sleep_for(kPollInterval);
  }
}

}  // namespace arenafs
