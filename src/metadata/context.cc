#include "metadata/context.h"

#include <algorithm>
#include <tuple>

namespace arenafs::metadata {
namespace {

bool is_ordered(const CacheKey& left, const CacheKey& right) {
  return std::tie(left.inode_id, left.name) <
         std::tie(right.inode_id, right.name);
}

void sort_unique(CacheKeyList& keys) {
  std::sort(keys.begin(), keys.end(), is_ordered);
  keys.erase(std::unique(keys.begin(), keys.end()), keys.end());
}

}  // namespace

void deduplicate_keys(Effects& effects) {
  CacheKeyList& changed = effects.changed_keys;
  CacheKeyList& read = effects.read_keys;
  sort_unique(changed);
  const auto is_changed = [&](const CacheKey& key) {
    return std::binary_search(changed.begin(), changed.end(), key, is_ordered);
  };
  read.erase(std::remove_if(read.begin(), read.end(), is_changed), read.end());
  sort_unique(read);
}

}  // namespace arenafs::metadata
