#include "fuse/shared_tables/domain_set.h"

#include <fcntl.h>
#include <sys/mman.h>

#include <algorithm>

#include "base/counter.h"
#include "protocol/permission_key.h"
#include "shared_cache/attachment.h"

namespace arenafs::fuse {
namespace {

using shared_cache::CallCounters;
using shared_cache::DomainMailbox;
using shared_cache::RecordKind;

// Each takes the pages that it has used, at most 8 MiB.
constexpr size_t kMaxDomainCount = 32;
constexpr int64_t kMaxDomainCountPerUser = 8;
// After its last call, a domain keeps the lease renewed for the first time, and
// its table for the second.
constexpr Duration kActiveTime = 10s;
constexpr Duration kRetentionTime = 300s;
// Of one kind, between two renewals. A higher count is not from the library.
constexpr uint64_t kMaxCallCount = uint64_t{1} << 32;

// Adds the new calls of `domain` to the metrics. Returns whether there are any.
bool collect_call_counts(Domain& domain) {
  static const std::array totals{&get_counter("preload.call_served"),
                                 &get_counter("preload.call_shortened"),
                                 &get_counter("preload.call_forwarded")};
  const auto& counters =
      domain.mailbox_memory.get_object<DomainMailbox>().counters;
  bool has_calls = false;
  for (size_t index = 0; index < totals.size(); ++index) {
    uint64_t sum = 0;
    for (const CallCounters::Shard& shard : counters.shards) {
      sum += shard.counts[index].load(std::memory_order_relaxed);
    }
    const uint64_t count =
        sum - std::exchange(domain.reported_counts[index], sum);
    if (count == 0 || count > kMaxCallCount) continue;
    *totals[index] += count;
    has_calls = true;
  }
  return has_calls;
}

}  // namespace

Result<SharedMemory> SharedMemory::create_memory(size_t size,
                                                 bool is_writable_by_others) {
  Descriptor descriptor(
      memfd_create("arenafs-preload", MFD_CLOEXEC | MFD_ALLOW_SEALING));
  const int number = descriptor.get();
  void* const address =
      number < 0 || ftruncate(number, size) != 0
          ? MAP_FAILED
          : mmap(nullptr, size, PROT_READ | PROT_WRITE, MAP_SHARED, number, 0);
  if (address != MAP_FAILED) {
    SharedMemory memory(std::move(descriptor), address, size);
    const int seals = F_SEAL_SHRINK | F_SEAL_GROW | F_SEAL_SEAL |
                      (is_writable_by_others ? 0 : F_SEAL_FUTURE_WRITE);
    if (fcntl(number, F_ADD_SEALS, seals) == 0) return memory;
  }
  return make_error(ErrorCode::kIoError,
                    "cannot create shared memory of size={}: {}", size,
                    describe_errno(errno));
}

void SharedMemory::Unmapper::operator()(void* address) const {
  munmap(address, size);
}

Domain::Domain(const shared_cache::DomainCredentials& credentials,
               SharedMemory new_table_memory, SharedMemory new_mailbox_memory)
    : table_memory(std::move(new_table_memory)),
      mailbox_memory(std::move(new_mailbox_memory)),
      table(table_memory.get_object<shared_cache::Table>()),
      writer(table),
      caller{.uid = credentials.uid, .gids = {credentials.gid}} {
  table.credentials = credentials;
  caller.gids.insert(caller.gids.end(), credentials.groups.begin(),
                     credentials.groups.begin() + credentials.group_count);
}

Result<std::shared_ptr<Domain>> DomainSet::acquire_domain(
    const shared_cache::DomainCredentials& credentials, InodeId root_id) {
  for (const std::shared_ptr<Domain>& domain : domains_) {
    if (domain->table.credentials != credentials || domain->root_id != root_id)
      continue;
    domain->last_use_time = runtime_.get_time();
    return domain;
  }
  const auto is_full = [&] {
    return domains_.size() >= kMaxDomainCount ||
           std::ranges::count_if(domains_, [&](const auto& domain) {
             return domain->caller.uid == credentials.uid;
           }) >= kMaxDomainCountPerUser;
  };
  if (is_full()) retire_idle_domains(kActiveTime);
  if (is_full()) {
    return make_error(ErrorCode::kBusy, "too many domains for uid={}",
                      credentials.uid);
  }
  ASSIGN_OR_RETURN(SharedMemory table, SharedMemory::create_memory(
                                           sizeof(shared_cache::Table), false));
  ASSIGN_OR_RETURN(SharedMemory mailbox,
                   SharedMemory::create_memory(sizeof(DomainMailbox), true));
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

void DomainSet::retire_all_domains() { retire_idle_domains(Duration::zero()); }

void DomainSet::retire_idle_domains(Duration idle_time) {
  const TimePoint now = runtime_.get_time();
  domains_.remove_if([&](const std::shared_ptr<Domain>& domain) {
    if (now < domain->last_use_time + idle_time) return false;
    domain->writer.retire_table();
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
    if (collect_call_counts(*domain)) domain->last_use_time = now;
    is_active |= now < domain->last_use_time + kActiveTime;
  }
  retire_idle_domains(kRetentionTime);
  return is_active;
}

}  // namespace arenafs::fuse
