#include "fuse/node_table.h"

#include <absl/hash/hash.h>

namespace arenafs::fuse {

fuse_ino_t NodeTable::get_node(Location location, InodeId directory_id) {
  const Move* move = moves_.find(directory_id);
  if (move != nullptr && Location{move->parent, move->name} == location) {
    return move->node;
  }
  const uint64_t salt = move == nullptr ? 0 : move->salt;
  return absl::HashOf(location, salt) << kInodeIdBitCount |
         to_integer(directory_id);
}

void NodeTable::record_move(InodeId directory_id, Location source,
                            Location target) {
  if (source == target) return;
  Move move{target.first, std::string(target.second),
            get_node(source, directory_id), ++move_count_};
  moves_.insert(directory_id, std::move(move), target.second.size());
}

}  // namespace arenafs::fuse
