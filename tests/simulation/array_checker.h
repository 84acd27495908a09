#pragma once

#include <map>
#include <set>

#include "base/identifiers.h"
#include "base/range_set.h"
#include "protocol/lun_removal.pb.h"
#include "protocol/types.pb.h"
#include "simulation/simulated_file.h"
#include "tests/simulation/content.h"
#include "tests/simulation/violation_log.h"

namespace arenafs {

// Compares every write that reaches a LUN, and every grant and extent in the
// log, with its own record of the array's space (I1 to I6, P3).
class ArrayChecker {
 public:
  // Returns the file that currently backs a LUN.
  using LunFinder = std::function<const SimulatedFile*(LunId)>;

  ArrayChecker(ViolationLog& violations, LunFinder find_lun)
      : violations_(violations), find_lun_(std::move(find_lun)) {}

  // `data` is empty for a discard.
  void observe_write(uint64_t address, uint64_t length, ByteSpan data);
  // The test has damaged a LUN, so committed extents need not be intact.
  void allow_damage() { is_damaged_ = true; }
  bool is_damaged() const { return is_damaged_; }
  bool has_moved_extent() const { return has_moved_extent_; }

  // The effects of applied commands.
  void register_lun(const proto::Lun& lun);
  void open_grant(const proto::Grant& grant, bool is_for_discards = false);
  // Revokes one grant of `generation`, or all of them if `epoch` is zero.
  void revoke_grants(uint64_t log_index, Generation generation, uint64_t epoch);
  void confirm_lun(LunId lun_id, uint64_t log_index);
  // `incarnations` are the unfenced writers of the LUN. A new one can write
  // under the unconfirmed grants until it is absent.
  void set_unfenced_writers(LunId lun_id,
                            const std::set<uint64_t>& incarnations);
  // No server may write under the grants of `generation` any more.
  void confirm_fence(Generation generation);
  // Checks a new extent, and returns its data.
  Content commit_extent(Generation generation, const proto::Extent& extent);
  // The move must be complete.
  void move_extent(Generation generation, const proto::MoveExtent& move);
  // No file may reference the LUN. Later writes to it have no effect.
  void remove_lun(LunId lun_id);
  // Replaces the set of extents that a file references.
  void set_references(InodeId inode_id, const Content& content);

  // Maps the address of each referenced extent to its data length.
  std::map<uint64_t, uint64_t> get_referenced_extents() const;

 private:
  // A grant whose revocation is not yet confirmed.
  struct Grant {
    LunId get_lun() const {
      return get_lun_id(ranges.get_ranges().begin()->first);
    }

    Generation generation{};
    RangeSet ranges;
    RangeSet uncommitted_ranges;
    // Zero while the grant is open.
    uint64_t revocation_index = 0;
    bool is_confirmed = false;
    // The earlier owners of the LUN that know the grant, and are not fenced.
    std::set<uint64_t> unfenced_incarnations;
    // The checksum of each block that was written, by address.
    std::map<uint64_t, uint64_t> block_checksums;
  };
  struct Lun {
    uint64_t first_arena_offset = UINT64_MAX;
    bool is_removed = false;
    std::set<uint64_t> unfenced_incarnations;
    // Every write that the LUN received, without any later loss or damage.
    SimulatedFile intended_contents;
  };

  void remove_ended_grants();
  Grant* find_grant(uint64_t address, uint64_t length);
  bool overlaps_referenced_extent(uint64_t address, uint64_t length) const;
  Buffer read_intended_contents(uint64_t address, uint64_t length);
  void check_single_content(Grant& grant, uint64_t address, ByteSpan data);
  // Returns the extent's data.
  Buffer check_new_extent(Generation generation, const proto::Extent& extent);
  void check_durability(const proto::Extent& extent, ByteSpan contents);

  ViolationLog& violations_;
  LunFinder find_lun_;
  bool is_damaged_ = false;
  bool has_moved_extent_ = false;
  std::map<LunId, Lun> luns_;
  std::map<uint64_t, Grant> grants_by_epoch_;
  // An extent keeps its id when it moves.
  std::map<uint64_t, uint64_t> addresses_by_id_;
  std::map<uint64_t, uint64_t> ids_by_address_;
  std::map<uint64_t, uint64_t> data_lengths_by_address_;
  std::map<uint64_t, uint64_t> reference_counts_by_address_;
  std::map<InodeId, std::set<uint64_t>> addresses_by_inode_;
};

}  // namespace arenafs
