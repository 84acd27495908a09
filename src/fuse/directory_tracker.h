#pragma once

#include <absl/container/btree_set.h>
#include <absl/container/flat_hash_map.h>
#include <absl/container/flat_hash_set.h>

#include <deque>
#include <optional>

#include "client/client.h"
#include "fuse/node_table.h"
#include "runtime/synchronization.h"

namespace arenafs::fuse {

// Finds the directories that the kernel holds and another mount has moved.
//
// One node of each directory is tracked. While its entry is leased, it costs no
// query. After a recall it is checked at once, and after any other end of the
// lease before its next use or by a slow sweep. A node that fails the check is
// displaced until DirectoryMover has moved it. See
// journal/bug-remote-directory-rename.md.
class DirectoryTracker : public EntryObserver {
 public:
  using Location = NodeTable::Location;

  // Identifies the point at which a node was found to be displaced.
  struct PendingMove {
    fuse_ino_t node = 0;
    uint64_t sequence = 0;
  };

  DirectoryTracker(Runtime& runtime, Client& client, NodeTable& nodes);

  // Returns the tracked node of the directory, or zero.
  fuse_ino_t find_node(InodeId directory_id) const;
  // Call it after NodeTable has recorded a reply or a rename for `node`.
  void record_location(fuse_ino_t node);
  // Call it if the kernel has forgotten `node`, or if it cannot be moved.
  void remove_node(fuse_ino_t node);
  // Call it before a reply that makes the kernel move `node` to `target`.
  // `is_awaited` if DirectoryMover learns the outcome.
  void begin_move(fuse_ino_t node, const Location& target, bool is_awaited);
  // Makes DirectoryMover bring the node to its current location.
  void mark_displaced(fuse_ino_t node);
  // Whether a move has begun that the kernel may have refused.
  bool is_moving(fuse_ino_t node) const;
  TimePoint get_move_time(fuse_ino_t node) const;

  // Whether another node of the directory is tracked. Starts to track `node` if
  // the kernel has forgotten that one.
  bool check_secondary_node(fuse_ino_t node);

  // The kernel can refuse a move to another parent, and then repeats the system
  // call once. Call the first before such a reply to `thread_id`, and the
  // second for each directory that the thread reaches.
  void begin_attempt(pid_t thread_id, fuse_ino_t node, const Location& target);
  void end_attempt(pid_t thread_id, fuse_ino_t directory);
  bool has_attempt(pid_t thread_id) const {
    return attempts_.contains(thread_id);
  }

  // Returns the moves that a path walk in `directory` depends on: those of the
  // directory, of its ancestors and of its subdirectories. `version` is its
  // current data version, or zero.
  Task<Result<std::vector<PendingMove>>> check_directory(fuse_ino_t directory,
                                                         uint64_t version);
  // Whether check_directory() would make no query and return no move. Requires
  // the cache lease.
  bool is_settled(fuse_ino_t directory);
  bool is_pending(const PendingMove& move) const;
  // Completes at `deadline`, or when any move has ended.
  Waiter wait_for_move(TimePoint deadline) {
    return move_ended_.wait(deadline);
  }

  // These return zero, or a node that was at `location` during the system call
  // of every thread that looks it up now. The second requires that the thread
  // revalidates an entry.
  fuse_ino_t find_verified_node(const Location& location) const;
  fuse_ino_t find_former_node(const Location& location) const;
  // Call it when a walk has continued without waiting for the move of `node`.
  void reveal_move(fuse_ino_t node);
  // Call it for each reply that puts an inode at `location`.
  void clear_former_node(const Location& location) {
    if (!former_nodes_.empty()) former_nodes_.erase(location);
  }

  // For DirectoryMover. Returns a displaced node, which it must then pass to
  // end_move() with the result of get_sequence() before it located the node.
  Task<fuse_ino_t> wait_for_displaced_node();
  uint64_t get_sequence() const { return sequence_; }
  // Returns where the kernel can have the node, or a caller can still put it by
  // an earlier reply. The recorded location is last.
  std::vector<Location> list_sources(fuse_ino_t node) const;
  // With a `sequence` of zero, the node stays displaced.
  void end_move(fuse_ino_t node, uint64_t sequence);
  // Whether the directory has had another location since get_sequence().
  bool has_moved_since(InodeId directory_id, uint64_t sequence) const;
  // Returns null unless the directory's recorded location is under a lease.
  const Location* find_leased_location(InodeId directory_id);
  void schedule_check(fuse_ino_t node);

  void end_lease(InodeId parent_id, const std::string& name,
                 bool is_recall) override;
  void end_all_leases() override;

 private:
  friend class StateTransfer;

  using Entry = std::pair<InodeId, std::string>;

  struct Record {
    fuse_ino_t node = 0;
    Location location;
    // Changes with `location`.
    uint64_t location_sequence = 0;
    // The store had this location at some time after it was recorded.
    bool is_verified = false;
  };

  struct Displacement {
    // Of the last check that has failed, and of the last completed move.
    uint64_t sequence = 0;
    uint64_t completed_sequence = 0;
    // Where the kernel can still have the node, after begin_move().
    std::vector<Location> sources;
    // Of the last move whose outcome DirectoryMover does not learn.
    uint64_t unawaited_sequence = 0;
    // Walks in its parent no longer wait for the move.
    bool is_revealed = false;
  };

  struct FormerNode {
    fuse_ino_t node = 0;
    TimePoint move_time;
  };

  struct Attempt {
    fuse_ino_t node = 0;
    Location target;
    TimePoint start_time;
  };

  // Pairs of a parent and a subdirectory.
  using ChildSet = absl::btree_set<std::pair<InodeId, fuse_ino_t>>;

  Record* find_record(fuse_ino_t node);
  // Whether the node's location is certainly current.
  bool is_current(fuse_ino_t node);
  void remove_location(const Record& record);
  void mark_unleased(const Record& record);
  // Marks the node as displaced unless the store has its location.
  Task<Result<void>> check_node(fuse_ino_t node);
  Task<Result<void>> check_children(InodeId parent_id, uint64_t version);
  Task<void> run_checks();
  Task<void> run_sweep();

  Runtime& runtime_;
  Client& client_;
  NodeTable& nodes_;
  absl::flat_hash_map<InodeId, Record> records_;
  ChildSet children_;
  // The subset whose change would cause no recall.
  ChildSet unleased_children_;
  // Several nodes have one entry until all but one of them are moved.
  absl::btree_set<std::pair<Entry, fuse_ino_t>> entries_;
  // The data version of a parent at which all of its children were checked.
  absl::flat_hash_map<InodeId, uint64_t> checked_versions_;
  absl::flat_hash_map<fuse_ino_t, Displacement> displacements_;
  // Each parent in which the kernel can have a displaced node.
  ChildSet displaced_children_;
  absl::flat_hash_map<Location, FormerNode> former_nodes_;
  absl::flat_hash_map<fuse_ino_t, TimePoint> move_times_;
  absl::flat_hash_map<pid_t, Attempt> attempts_;
  absl::flat_hash_set<fuse_ino_t> secondary_nodes_;
  absl::btree_set<fuse_ino_t> recalled_nodes_;
  std::deque<fuse_ino_t> move_queue_;
  uint64_t sequence_ = 0;
  // Of the last location that was recorded without a lease.
  uint64_t last_unchecked_sequence_ = 0;
  bool is_check_running_ = false;
  bool is_sweep_running_ = false;
  Condition node_displaced_{runtime_};
  Condition move_ended_{runtime_};
};

}  // namespace arenafs::fuse
