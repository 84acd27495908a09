#include "client/session/pending_misses.h"

#include <absl/strings/str_cat.h>

namespace arenafs {

std::string PendingMisses::make_key(const proto::Query& query) {
  if (query.has_lookup()) {
    return absl::StrCat(query.lookup().parent_id(), "/", query.lookup().name());
  }
  if (query.has_list_directory() &&
      query.list_directory().after_cookie() == 0) {
    return absl::StrCat(query.list_directory().inode_id(), "l");
  }
  if (query.has_get_inode() && !query.get_inode().has_extent_map_offset()) {
    return absl::StrCat(
        query.get_inode().inode_id(),
        query.get_inode().with_extended_attributes() ? "x" : "");
  }
  return "";
}

std::shared_ptr<Condition> PendingMisses::find_miss(
    const std::string& key) const {
  const auto miss = misses_.find(key);
  return miss == misses_.end() ? nullptr : miss->second;
}

// absl::Hash differs between processes, and a simulation must be repeatable.
bool PendingMisses::begin_miss(const std::string& key) {
  const size_t hash = std::hash<std::string>()(key);
  return uncached_hashes_[hash % uncached_hashes_.size()] != hash &&
         misses_.try_emplace(key, std::make_shared<Condition>(scheduler_))
             .second;
}

void PendingMisses::end_miss(const std::string& key) {
  misses_.extract(key).mapped()->notify_all();
}

void PendingMisses::record_result(const std::string& key, bool is_cached) {
  const size_t hash = std::hash<std::string>()(key);
  size_t& slot = uncached_hashes_[hash % uncached_hashes_.size()];
  if (!is_cached) {
    slot = hash;
  } else if (slot == hash) {
    slot = 0;
  }
}

}  // namespace arenafs
