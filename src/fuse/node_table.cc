#include "fuse/node_table.h"

#include <absl/hash/hash.h>

namespace arenafs::fuse {

fuse_ino_t NodeTable::get_node(fuse_ino_t parent, InodeId directory_id) {
  const Move* move = moves_.find(directory_id);
  if (move != nullptr && move->parent == parent) return move->node;
  const uint64_t salt = move == nullptr ? 0 : move->salt;
  return absl::HashOf(parent, salt) << kInodeIdBitCount |
         to_integer(directory_id);
}

void NodeTable::record_move(InodeId directory_id, fuse_ino_t old_parent,
                            fuse_ino_t new_parent) {
  if (old_parent == new_parent) return;
  const Move move{new_parent, get_node(old_parent, directory_id),
                  ++move_count_};
  moves_.insert(directory_id, move, /*heap_size=*/0);
}

}  // namespace arenafs::fuse
