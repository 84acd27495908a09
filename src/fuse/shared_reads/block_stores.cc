#include "fuse/shared_reads/block_stores.h"

#include "base/counter.h"
#include "base/metrics.h"
#include "client/session/session.h"
#include "fuse/shared_reads/cache_sizing.h"

namespace arenafs::fuse {
namespace {

using shared_cache::BlockUsage;
using shared_cache::kSharedBlockSize;

constexpr int64_t kMaxDomainCountPerUser = 4;
// The indexes of all domains take at most a quarter of the capacity.
constexpr uint64_t kIndexShare = 4;
// Between two renewals. A higher count is not from the library.
constexpr uint64_t kMaxServedByteCount = 1024 * kGiB;
// After its last read, a domain keeps its share of the memory for the first
// time, and what no other domain needs for the second.
constexpr Duration kDomainActiveTime = 10s;
constexpr Duration kDomainRetentionTime = 600s;

}  // namespace

void BlockStores::start() {
  client_.get_session().add_cache_mirror(*this);
  max_capacity_ = client_.get_shared_cache_capacity();
  if (!client_.has_automatic_memory_limit()) return;
  const uint64_t extra_size = find_max_extra_cache_size();
  max_capacity_ += extra_size;
  runtime_.spawn(run_cache_sizing(runtime_, client_, extra_size));
}

Result<std::shared_ptr<BlockStores::Domain>> BlockStores::acquire_domain(
    const std::string& identity, uid_t uid) {
  if (const auto known = domains_.find(identity); known != domains_.end()) {
    known->second->last_use_time = runtime_.get_time();
    return known->second;
  }
  const uint64_t capacity = client_.get_shared_cache_capacity();
  const uint64_t slot_count = max_capacity_ / kSharedBlockSize;
  const uint64_t index_size =
      shared_cache::BlockCache::get_block_offset(slot_count, 0);
  const auto is_full = [&] {
    const int64_t user_count =
        std::ranges::count(removed_stores_, uid, &RemovedStore::uid) +
        std::ranges::count_if(domains_, [&](const auto& item) {
          return item.second->uid == uid;
        });
    return (domains_.size() + removed_stores_.size() + 1) * index_size >
               capacity / kIndexShare ||
           user_count >= kMaxDomainCountPerUser;
  };
  if (is_full()) remove_idle_domains(kDomainActiveTime);
  if (is_stopped_ || is_full()) {
    return make_error(ErrorCode::kBusy, "no room for a block cache of uid={}",
                      uid);
  }
  const uint64_t token = runtime_.get_random() | 1;
  ASSIGN_OR_RETURN(std::unique_ptr<BlockStore> store,
                   BlockStore::create_store(slot_count, token));
  ASSIGN_OR_RETURN(
      std::unique_ptr<UserMemory> usage,
      UserMemory::create_memory(runtime_, BlockUsage::get_size(slot_count)));
  COUNT_EVENT("preload.block_cache_created");
  store->get_cache().get_header().lease_expiry_ns = lease_expiry_ns_;
  return domains_[identity] =
             std::make_shared<Domain>(Domain{std::move(store), std::move(usage),
                                             token, uid, runtime_.get_time()});
}

std::shared_ptr<BlockStores::Domain> BlockStores::find_domain(uint64_t token,
                                                              uid_t uid) {
  for (const auto& [identity, domain] : domains_) {
    if (domain->token != token || domain->uid != uid) continue;
    domain->last_use_time = runtime_.get_time();
    return domain;
  }
  return nullptr;
}

bool BlockStores::make_room(const Domain& domain) {
  const TimePoint now = runtime_.get_time();
  const auto get_rank = [&](const Domain& candidate) {
    return std::pair(now >= candidate.last_use_time + kDomainActiveTime &&
                         candidate.store->has_blocks(),
                     candidate.store->get_memory_size());
  };
  while (get_memory_size() + kSharedBlockSize >
         client_.get_shared_cache_capacity()) {
    std::shared_ptr<Domain> victim;
    // The margin keeps equal domains from taking each other's memory.
    auto victim_rank = std::pair(false, domain.store->get_memory_size() + kMiB);
    for (const auto& [identity, candidate] : domains_) {
      if (get_rank(*candidate) <= victim_rank) continue;
      victim = candidate;
      victim_rank = get_rank(*victim);
    }
    if (!victim || victim.get() == &domain || !release_block(victim))
      return false;
  }
  return true;
}

void BlockStores::report_memory() {
  client_.set_shared_cache_size(get_memory_size());
}

void BlockStores::stop() {
  is_stopped_ = true;
  remove_idle_domains(Duration::zero());
}

void BlockStores::drop_key(InodeId inode_id, const std::string& name) {
  if (!name.empty()) return;
  for (const auto& [identity, domain] : domains_) {
    domain->store->remove_file(to_integer(inode_id));
  }
}

void BlockStores::drop_all_keys() {
  for (const auto& [identity, domain] : domains_) {
    domain->store->remove_all_files();
  }
}

void BlockStores::set_lease_expiry(TimePoint expiry) {
  lease_expiry_ns_ = std::max<int64_t>(expiry.time_since_epoch().count(), 0);
  for (const auto& [identity, domain] : domains_) {
    domain->store->get_cache().get_header().lease_expiry_ns = lease_expiry_ns_;
  }
}

// The client keeps its lease while a file is open.
bool BlockStores::poll_activity() {
  for (const auto& [identity, domain] : domains_) {
    if (!std::exchange(domain->is_collecting_usage, true))
      runtime_.spawn(collect_usage(domain));
  }
  release_excess_memory();
  remove_idle_domains(kDomainRetentionTime);
  return false;
}

uint64_t BlockStores::get_memory_size() const {
  uint64_t size = 0;
  for (const auto& [identity, domain] : domains_) {
    size += domain->store->get_memory_size();
  }
  for (const RemovedStore& store : removed_stores_) size += store.size;
  return size;
}

bool BlockStores::release_block(const std::shared_ptr<Domain>& domain) {
  if (!domain->store->release_block()) return false;
  if (!std::exchange(domain->is_freeing_blocks, true))
    runtime_.spawn(free_blocks(domain));
  return true;
}

Task<void> BlockStores::free_blocks(std::shared_ptr<Domain> domain) {
  BlockStore& store = *domain->store;
  while (!store.get_unfreed_slots().empty()) {
    const std::vector<uint32_t> slots = store.get_unfreed_slots();
    const auto free_slots = [&] { store.free_blocks(slots); };
    co_await runtime_.run_blocking(free_slots);
    store.reuse_slots(slots.size());
    release_excess_memory();
  }
  domain->is_freeing_blocks = false;
}

Task<void> BlockStores::free_store(std::shared_ptr<Domain> domain,
                                   std::list<RemovedStore>::iterator entry) {
  // A load or one of the other tasks can still use the store.
  while (domain.use_count() > 1) co_await runtime_.sleep_for(100ms);
  const auto destroy_store = [&] { domain->store.reset(); };
  co_await runtime_.run_blocking(destroy_store);
  removed_stores_.erase(entry);
  report_memory();
}

Task<void> BlockStores::collect_usage(std::shared_ptr<Domain> domain) {
  static auto& served_bytes = get_counter("preload.byte_read");
  BlockUsage usage{};
  co_await domain->usage->read_object(0, usage);
  uint64_t sum = 0;
  for (const auto& shard : usage.shards) sum += shard.served_byte_count;
  const uint64_t byte_count =
      sum - std::exchange(domain->reported_byte_count, sum);
  if (byte_count > 0 && byte_count <= kMaxServedByteCount) {
    domain->last_use_time = runtime_.get_time();
    process_metrics.file_read_bytes.add_amount(byte_count);
    served_bytes += byte_count;
    std::vector<uint8_t> epochs(domain->store->get_used_slot_count());
    co_await domain->usage->read_bytes(
        sizeof(usage), std::as_writable_bytes(std::span(epochs)));
    domain->store->record_read_epochs(epochs);
  }
  domain->is_collecting_usage = false;
}

void BlockStores::release_excess_memory() {
  while (!domains_.empty() &&
         get_memory_size() > client_.get_shared_cache_capacity()) {
    const auto largest = std::ranges::max_element(
        domains_, {},
        [](const auto& item) { return item.second->store->get_memory_size(); });
    if (!release_block(largest->second)) break;
  }
}

void BlockStores::remove_idle_domains(Duration idle_time) {
  const TimePoint now = runtime_.get_time();
  std::erase_if(domains_, [&](const auto& item) {
    const std::shared_ptr<Domain>& domain = item.second;
    if (now < domain->last_use_time + idle_time) return false;
    // A load can still hold the domain, which then gets no recalls.
    domain->store->get_cache().get_header().lease_expiry_ns = 0;
    removed_stores_.push_front({domain->uid, domain->store->get_memory_size()});
    runtime_.spawn(free_store(domain, removed_stores_.begin()));
    return true;
  });
  report_memory();
}

}  // namespace arenafs::fuse
