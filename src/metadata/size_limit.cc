#include "metadata/size_limit.h"

#include "base/counter.h"

namespace arenafs::metadata {
namespace {

// Returns the state size from which `mutation` is refused.
uint64_t get_refusal_size(const proto::Mutation& mutation, uint64_t limit) {
  if (mutation.has_create() || mutation.has_link() ||
      mutation.has_copy_range() ||
      mutation.set_extended_attribute().has_value()) {
    return limit;
  }
  if (!mutation.commit().slices().empty() ||
      mutation.set_lock().type() != proto::FileLock::UNLOCKED) {
    return limit + limit / 8;
  }
  return kMaxUint64;
}

}  // namespace

uint64_t compute_state_size(const State& state) {
  uint64_t size = 0;
  for_each_table(state,
                 [&](const auto& table) { size += table.get_memory_size(); });
  return size;
}

Result<void> check_state_size(const Context& context,
                              const proto::Mutation& mutation) {
  if (context.state_size_limit == 0) return {};
  const uint64_t refusal_size =
      get_refusal_size(mutation, context.state_size_limit);
  if (refusal_size == kMaxUint64) return {};
  const uint64_t size = compute_state_size(context.state);
  if (size < refusal_size) return {};
  COUNT_EVENT("metadata.growth_refused");
  return make_error(ErrorCode::kNoSpace,
                    "the metadata takes size={} of the replicas' memory, and "
                    "its limit is {}",
                    size, context.state_size_limit);
}

}  // namespace arenafs::metadata
