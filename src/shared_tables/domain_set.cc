#include "shared_tables/domain_set.h"

#include <algorithm>

#include "base/counter.h"
#include "protocol/permission_key.h"
#include "shared_cache/attachment.h"

namespace arenafs {
namespace {

using shared_cache::CallCounters;
using shared_cache::DomainMailbox;
using shared_cache::RecordKind;

// Each recall searches all of them.
constexpr size_t kMaxDomainCount = 64;
constexpr uint64_t kHeapStepSize = 256 * kKiB;
// The index and the mailbox.
constexpr uint64_t kFixedSize =
    offsetof(shared_cache::Table, heap) + sizeof(DomainMailbox);
// After its last call, a domain keeps the lease renewed for the first time, and
// its table for the second.
constexpr Duration kActiveTime = 10s;
constexpr Duration kRetentionTime = 300s;
// Of one kind, between two renewals. A higher count is not from the library.
constexpr uint64_t kMaxCallCount = uint64_t{1} << 32;

// Adds the new calls of `domain` to the metrics, and counts them as a use.
Task<void> collect_call_counts(Runtime& runtime,
                               std::shared_ptr<Domain> domain) {
  static const std::array totals{&get_counter("preload.call_served"),
                                 &get_counter("preload.call_shortened"),
                                 &get_counter("preload.call_forwarded")};
  CallCounters counters{};
  co_await domain->mailbox_memory->read_object(
      offsetof(DomainMailbox, counters), counters);
  for (size_t index = 0; index < totals.size(); ++index) {
    uint64_t sum = 0;
    for (const CallCounters::Shard& shard : counters.shards) {
      sum += shard.counts[index].load(std::memory_order_relaxed);
    }
    const uint64_t count =
        sum - std::exchange(domain->reported_counts[index], sum);
    if (count == 0 || count > kMaxCallCount) continue;
    *totals[index] += count;
    domain->last_use_time = runtime.get_time();
  }
  domain->is_collecting_counts = false;
}

}  // namespace

Domain::Domain(const shared_cache::DomainCredentials& credentials,
               SharedMemory new_table_memory,
               std::unique_ptr<UserMemory> new_mailbox_memory)
    : table_memory(std::move(new_table_memory)),
      mailbox_memory(std::move(new_mailbox_memory)),
      table(table_memory.get_object<shared_cache::Table>()),
      writer(table) {
  table.credentials = credentials;
  writer.set_heap_size(kHeapStepSize);
}

uint64_t Domain::get_memory_size() const {
  return kFixedSize + writer.get_heap_size();
}
Result<std::shared_ptr<Domain>> DomainSet::acquire_domain(
    const shared_cache::DomainCredentials& credentials, InodeId root_id) {
  for (const std::shared_ptr<Domain>& domain : domains_) {
    if (domain->table.credentials != credentials || domain->root_id != root_id)
      continue;
    domain->last_use_time = runtime_.get_time();
    return domain;
  }
  if (domains_.size() >= kMaxDomainCount) retire_idle_domains(kActiveTime);
  if (domains_.size() >= kMaxDomainCount ||
      !reclaim_memory(credentials.uid, kFixedSize + kHeapStepSize)) {
    COUNT_EVENT("preload.domain_refused");
    return make_error(ErrorCode::kBusy,
                      "no memory for another domain of uid={}",
                      credentials.uid);
  }
  ASSIGN_OR_RETURN(SharedMemory table, SharedMemory::create_memory(
                                           sizeof(shared_cache::Table), false));
  ASSIGN_OR_RETURN(std::unique_ptr<UserMemory> mailbox,
                   UserMemory::create_memory(runtime_, sizeof(DomainMailbox)));
  const auto domain = std::make_shared<Domain>(credentials, std::move(table),
                                               std::move(mailbox));
  COUNT_EVENT("preload.domain_created");
  domain->writer.set_lease_expiry(lease_expiry_ns_);
  domain->last_use_time = runtime_.get_time();
  domain->root_id = root_id;
  runtime_.fill_random(std::as_writable_bytes(std::span(&domain->token, 1)));
  domains_.push_back(domain);
  return domain;
}

std::shared_ptr<Domain> DomainSet::find_domain(uint64_t token) {
  const auto domain = std::ranges::find(domains_, token, &Domain::token);
  if (domain == domains_.end()) return nullptr;
  (*domain)->last_use_time = runtime_.get_time();
  return *domain;
}

void DomainSet::insert_record(Domain& domain,
                              const shared_cache::RecordKey& key,
                              std::string_view value, int64_t retry_time_ns) {
  domain.last_use_time = runtime_.get_time();
  const uint64_t heap_size = domain.writer.get_heap_size() + kHeapStepSize;
  if (!domain.writer.has_space(key, value) &&
      heap_size <= shared_cache::Table::kHeapSize &&
      reclaim_memory(domain.table.credentials.uid, kHeapStepSize)) {
    domain.writer.set_heap_size(heap_size);
  }
  domain.writer.insert_record(key, value, retry_time_ns);
}

bool DomainSet::has_memory(uid_t uid, uint64_t size) {
  uint64_t total_size = size;
  uint64_t user_size = size;
  const auto add_usage = [&](uid_t owner, uint64_t used_size) {
    total_size += used_size;
    if (owner == uid) user_size += used_size;
  };
  for (const auto& domain : domains_)
    add_usage(domain->table.credentials.uid, domain->get_memory_size());
  for (const auto& [watch, usage] : retired_memory_.poll_usage())
    add_usage(usage.uid, usage.size);
  return total_size <= memory_limit_ &&
         user_size <= std::max(memory_limit_ / 2, kFixedSize + kHeapStepSize);
}

bool DomainSet::reclaim_memory(uid_t uid, uint64_t size) {
  if (has_memory(uid, size)) return true;
  retire_idle_domains(kActiveTime);
  return has_memory(uid, size);
}

void DomainSet::retire_all_domains() { retire_idle_domains(Duration::zero()); }

void DomainSet::retire_idle_domains(Duration idle_time) {
  const TimePoint now = runtime_.get_time();
  domains_.remove_if([&](const std::shared_ptr<Domain>& domain) {
    if (now < domain->last_use_time + idle_time) return false;
    domain->writer.retire_table();
    const uid_t uid = domain->table.credentials.uid;
    retired_memory_.add_memory(
        domain->table_memory.get_descriptor(),
        {uid, domain->get_memory_size() - sizeof(DomainMailbox)});
    retired_memory_.add_memory(domain->mailbox_memory->get_descriptor(),
                               {uid, sizeof(DomainMailbox)});
    return true;
  });
}

void DomainSet::drop_key(InodeId inode_id, const std::string& name) {
  const uint64_t id = to_integer(inode_id);
  for (const std::shared_ptr<Domain>& domain : domains_) {
    if (!name.empty() && name != kPermissionKeyName) {
      domain->writer.remove_record({RecordKind::kEntry, id, name});
      continue;
    }
    for (const RecordKind kind :
         {RecordKind::kInode, RecordKind::kLinkTarget, RecordKind::kListing}) {
      domain->writer.remove_record({kind, id});
    }
  }
}

void DomainSet::drop_all_keys() {
  for (const auto& domain : domains_) domain->writer.remove_all_records();
}

void DomainSet::set_lease_expiry(TimePoint expiry) {
  lease_expiry_ns_ = std::max<int64_t>(expiry.time_since_epoch().count(), 0);
  for (const auto& domain : domains_) {
    domain->writer.set_lease_expiry(lease_expiry_ns_);
  }
}

bool DomainSet::poll_activity() {
  const TimePoint now = runtime_.get_time();
  bool is_active = false;
  for (const std::shared_ptr<Domain>& domain : domains_) {
    if (!std::exchange(domain->is_collecting_counts, true))
      runtime_.spawn(collect_call_counts(runtime_, domain));
    is_active |= now < domain->last_use_time + kActiveTime;
  }
  retire_idle_domains(kRetentionTime);
  return is_active;
}

}  // namespace arenafs
