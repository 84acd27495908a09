#include "client/session/listing_prefetcher.h"

#include "protocol/limits.h"

namespace arenafs {
namespace {

// After this much time without a miss, lookups are unrelated to the listing.
constexpr Duration kListingLifetime = 5s;
constexpr int kWindowGrowthFactor = 4;
// The memory of a name's two copies, besides their bytes.
constexpr uint64_t kNameOverhead = 160;

}  // namespace

void ListingPrefetcher::record_page(const proto::Query::ListDirectory& request,
                                    const proto::QueryResult& page,
                                    TimePoint now) {
  const auto* known = listings_.find(request.inode_id());
  const std::shared_ptr<Listing> listing =
      known != nullptr && request.after_cookie() != 0
          ? *known
          : std::make_shared<Listing>();
  for (const proto::DirectoryEntry& entry : page.entries()) {
    if (entry.cookie() <= request.after_cookie()) continue;
    if (listing->heap_size > capacity_ / 2) break;
    listing->remaining_indexes.emplace(entry.name(), listing->names.size());
    listing->names.push_back(entry.name());
    listing->heap_size += kNameOverhead + 2 * entry.name().size();
  }
  listing->expiry = now + kListingLifetime;
  listings_.insert(request.inode_id(), listing,
                   sizeof(Listing) + listing->heap_size);
}

bool ListingPrefetcher::is_listed(uint64_t inode_id, TimePoint now) {
  const auto* known = listings_.find(inode_id);
  return known != nullptr && now < (*known)->expiry;
}

void ListingPrefetcher::extend_query(proto::Query& query, MetadataCache& cache,
                                     TimePoint now) {
  const uint64_t parent_id = query.lookup().parent_id();
  const auto* known = listings_.find(parent_id);
  if (known == nullptr || now >= (*known)->expiry) return;
  Listing& listing = **known;
  const auto missed = listing.remaining_indexes.extract(query.lookup().name());
  if (missed.empty()) return;
  listing.expiry = now + kListingLifetime;
  const int window_size = listing.window_size;
  listing.window_size =
      std::min(kMaxPrefetchedKeyCount, (window_size + 1) * kWindowGrowthFactor);

  // Bounds the search in a listing that has mostly been requested.
  const size_t step_count =
      std::min<size_t>(listing.names.size(), kWindowGrowthFactor * window_size);
  for (size_t step = 1;
       step < step_count && query.prefetched_keys_size() < window_size;
       ++step) {
    const std::string& name =
        listing.names[(missed.mapped() + step) % listing.names.size()];
    if (listing.remaining_indexes.erase(name) == 0) continue;
    const std::optional<InodeId> inode_id = cache.find_entry(parent_id, name);
    if (inode_id && cache.has_attributes(to_integer(*inode_id))) continue;
    proto::CacheKey& key = *query.add_prefetched_keys();
    key.set_inode_id(parent_id);
    key.set_name(name);
  }
}

}  // namespace arenafs
