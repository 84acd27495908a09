#include "metadata/recent_extents.h"

#include <map>

#include "metadata/extent_map.h"

namespace arenafs::metadata {

proto::RecentExtents list_recent_extents(
    const State& state, const proto::ListRecentExtents& request) {
  constexpr uint64_t kMaxScannedCount = 1 << 17;
  constexpr size_t kMaxListedCount = 16;
  proto::RecentExtents page;
  const LunId lun_id{request.lun_id()};
  if (state.luns.find_row(lun_id) == nullptr) return page;

  std::multimap<uint64_t, uint64_t> addresses_by_commit_index;
  uint64_t after_index = request.after_index();
  uint64_t scanned_count = 0;
  for (const auto& [address, extent] : state.extents.get_range(
           make_address(lun_id, get_lun_offset(request.start_offset())),
           make_address(lun_id, get_lun_offset(kMaxUint64)))) {
    if (++scanned_count > kMaxScannedCount) {
      page.set_next_offset(get_lun_offset(address));
      break;
    }
    if (extent.commit_index <= after_index) continue;
    addresses_by_commit_index.emplace(extent.commit_index, address);
    if (addresses_by_commit_index.size() > kMaxListedCount) {
      after_index = addresses_by_commit_index.begin()->first;
      addresses_by_commit_index.erase(addresses_by_commit_index.begin());
    }
  }
  for (const auto& [commit_index, address] : addresses_by_commit_index) {
    store_extent(address, state.extents.get_row(address), *page.add_extents());
  }
  return page;
}

}  // namespace arenafs::metadata
