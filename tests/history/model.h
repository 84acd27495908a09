// The sequential specification. An operation is a short program of atomic
// steps: one read per path component, directory entry, attribute and chunk, and
// at most one mutation per system call.
#pragma once

#include <absl/container/inlined_vector.h>

#include <array>
#include <span>
#include <string>

#include "history/namespace.h"
#include "history/operation.h"

namespace arenafs::history {

// The index of the creating operation, or one of the constants below.
using InodeId = uint32_t;
inline constexpr InodeId kAbsent = UINT32_MAX;
inline constexpr InodeId kGroupDirectory = UINT32_MAX - 1;
// Any removed inode whose contents no operation can observe any more.
inline constexpr InodeId kDiscarded = UINT32_MAX - 2;

struct Inode {
  InodeId id = kGroupDirectory;
  uint32_t mode = 0;
  // Indexed like kNames.
  std::array<InodeId, kNames.size()> entries = {kAbsent, kAbsent, kAbsent,
                                                kAbsent};
  absl::InlinedVector<OperationIndex, 6> chunks;

  bool operator==(const Inode&) const = default;
  template <typename Hash>
  friend Hash AbslHashValue(Hash hash, const Inode& inode) {
    return Hash::combine(std::move(hash), inode.id, inode.mode, inode.entries,
                         inode.chunks);
  }
};

// The state of one group.
struct Tree {
  // Returns null for an inode that does not exist.
  const Inode* find_inode(InodeId id) const;
  Inode& get_inode(InodeId id);
  // Returns kAbsent also if `directory` has been removed.
  InodeId look_up(InodeId directory, int name) const;
  InodeId resolve_path(Path path) const;
  uint64_t count_links(InodeId id) const;
  bool is_linked(InodeId id) const {
    return id == kGroupDirectory || count_links(id) > 0;
  }

  // Sorted by id.
  std::vector<Inode> inodes = {Inode{}};
};

// How far one operation has executed, and what it has read.
struct Cursor {
  enum class Step : uint8_t {
    kResolveParent,
    kResolveTargetParent,
    kLookUp,
    kMutate,
    kObserve,
    // The first call is complete.
    kTransfer,
    kDone,
  };

  Step step = Step::kResolveParent;
  InodeId parent = kAbsent;
  InodeId target_parent = kAbsent;
  InodeId inode = kAbsent;
  // One bit for each result that has matched the inode at some time.
  uint64_t matched_results = 0;

  auto operator<=>(const Cursor&) const = default;
  template <typename Hash>
  friend Hash AbslHashValue(Hash hash, const Cursor& cursor) {
    return Hash::combine(std::move(hash), cursor.step, cursor.parent,
                         cursor.target_parent, cursor.inode,
                         cursor.matched_results);
  }
};

// The steps that can follow a cursor and agree with the recorded result.
struct Successors {
  // Steps that leave the tree unchanged.
  absl::InlinedVector<Cursor, 2> reads;
  // Set if Model::apply_mutation() is possible.
  bool can_mutate = false;
};

class Model {
 public:
  explicit Model(std::span<const Operation> operations)
      : operations_(operations) {}

  Successors get_successors(const Tree& tree, OperationIndex index,
                            const Cursor& cursor) const;
  // Returns the cursor after the mutation.
  Cursor apply_mutation(Tree& tree, OperationIndex index,
                        const Cursor& cursor) const;

  // Returns what `path` refers to, for an explanation.
  std::string describe_path(const Tree& tree, Path path) const;

 private:
  class Evaluation;

  std::span<const Operation> operations_;
};

}  // namespace arenafs::history
