// A depth-first search for a linearization, after Wing and Gong, with Lowe's
// memoization and just-in-time order: mutations are tried only when the window
// of some call ends.
//
// The search does not branch on reads. They leave the tree unchanged, so each
// operation in progress keeps the set of all cursors that its reads could have
// reached so far, and a mutation selects one of them.
#include "history/checker.h"

#include <absl/container/flat_hash_set.h>
#include <absl/hash/hash.h>
#include <fmt/core.h>

#include <algorithm>
#include <utility>

#include "history/model.h"

namespace arenafs::history {
namespace {

using Step = Cursor::Step;

constexpr size_t kExplainedMutationCount = 3;

struct Event {
  // At equal times, windows open before others close.
  enum class Kind { kCallStart, kTransferStart, kCallEnd, kOperationEnd };

  int64_t time_ns;
  Kind kind;
  OperationIndex index;

  auto operator<=>(const Event&) const = default;
};

struct ActiveOperation {
  OperationIndex index;
  bool has_transfer_started = false;
  absl::InlinedVector<Cursor, 4> cursors = {Cursor{}};

  // The cursors are sorted by step.
  bool is_done() const { return cursors.front().step == Step::kDone; }
  bool can_be_done() const { return cursors.back().step == Step::kDone; }
  bool is_enabled(const Cursor& cursor) const {
    return cursor.step != Step::kTransfer || has_transfer_started;
  }
  template <typename Hash>
  friend Hash AbslHashValue(Hash hash, const ActiveOperation& active) {
    return Hash::combine(std::move(hash), active.index, active.cursors);
  }
};

// One mutation in a linearization, for explanations.
struct TraceNode {
  size_t previous_node;
  OperationIndex index;
  // See get_path_bit().
  uint32_t changed_paths;
};

struct State {
  size_t event_index = 0;
  Tree tree;
  std::vector<ActiveOperation> active_operations;
  // Zero before the first mutation.
  size_t trace_node = 0;

  ActiveOperation& get_active(OperationIndex index) {
    return *std::ranges::find(active_operations, index,
                              &ActiveOperation::index);
  }
  template <typename Hash>
  friend Hash AbslHashValue(Hash hash, const State& state) {
    return Hash::combine(std::move(hash), state.event_index, state.tree.inodes,
                         state.active_operations);
  }
};

uint32_t get_path_bit(Path path) {
  return 1U << ((path.parent + 1) * (kNames.size() + 1) + path.name + 1);
}

uint32_t get_changed_paths(const Tree& before, const Tree& after) {
  uint32_t changed_paths = 0;
  const auto compare_path = [&](std::string_view text) {
    const Path path = parse_path(text);
    const Inode* old_inode = before.find_inode(before.resolve_path(path));
    const Inode* new_inode = after.find_inode(after.resolve_path(path));
    if (old_inode == nullptr || new_inode == nullptr
            ? old_inode != new_inode
            : *old_inode != *new_inode) {
      changed_paths |= get_path_bit(path);
    }
  };
  std::ranges::for_each(kFilePaths, compare_path);
  std::ranges::for_each(kListedPaths, compare_path);
  return changed_paths;
}

// Returns whether the cursors of `active` have changed.
bool add_cursor(ActiveOperation& active, const Cursor& added) {
  for (Cursor& cursor : active.cursors) {
    Cursor merged = added;
    merged.matched_results = cursor.matched_results;
    if (merged != cursor) continue;
    cursor.matched_results |= added.matched_results;
    return merged != cursor;
  }
  active.cursors.push_back(added);
  return true;
}

class Search {
 public:
  explicit Search(std::span<const Operation> operations)
      : operations_(operations), model_(operations) {
    for (OperationIndex index = 0; index < operations.size(); ++index) {
      add_events(index);
    }
    std::ranges::sort(events_);
  }

  void run(uint64_t max_state_count, GroupVerdict& verdict) {
    stack_.emplace_back();
    while (!stack_.empty() && visited_.size() < max_state_count) {
      State state = std::move(stack_.back());
      stack_.pop_back();
      skip_to_choice(state);
      verdict.visited_state_count = visited_.size();
      if (state.event_index == events_.size()) return;
      if (!visited_.insert(absl::Hash<State>()(state)).second) continue;
      if (state.event_index > deepest_.event_index) deepest_ = state;
      push_choices(std::move(state));
    }
    verdict.is_inconclusive = !stack_.empty();
    verdict.violations.push_back(explain_failure());
  }

 private:
  void add_events(OperationIndex index) {
    const auto add_event = [&](int64_t time_ns, Event::Kind kind) {
      if (time_ns != kNever) events_.push_back({time_ns, kind, index});
    };
    const Operation& operation = operations_[index];
    add_event(operation.call.start_ns, Event::Kind::kCallStart);
    if (operation.transfer) {
      add_event(operation.call.deadline_ns, Event::Kind::kCallEnd);
      add_event(operation.transfer->start_ns, Event::Kind::kTransferStart);
    }
    add_event(operation.transfer.value_or(operation.call).deadline_ns,
              Event::Kind::kOperationEnd);
  }

  // Adds every cursor that reads of `tree` can reach.
  void perform_reads(const Tree& tree, ActiveOperation& active) const {
    // A successful mutation can be done without an effect, as a change to a
    // removed inode is. It must keep its other cursors.
    const bool is_read_only = !operations_[active.index].can_mutate();
    for (bool has_changed = !active.is_done(); has_changed;) {
      has_changed = false;
      for (size_t index = 0; index < active.cursors.size(); ++index) {
        const Cursor cursor = active.cursors[index];
        if (!active.is_enabled(cursor)) continue;
        for (const Cursor& next :
             model_.get_successors(tree, active.index, cursor).reads) {
          if (next.step == Step::kDone && is_read_only) {
            active.cursors = {next};
            return;
          }
          has_changed |= add_cursor(active, next);
        }
      }
    }
    std::ranges::sort(active.cursors);
  }

  // Merges the states that differ only in removed inodes that nobody observes.
  void discard_inodes(State& state) const {
    absl::InlinedVector<InodeId, 8> observed_ids;
    for (const ActiveOperation& active : state.active_operations) {
      if (operations_[active.index].record->kind() >= Record::WRITE) continue;
      for (const Cursor& cursor : active.cursors) {
        observed_ids.push_back(cursor.inode);
      }
    }
    absl::InlinedVector<InodeId, 4> discarded_ids;
    for (const Inode& inode : state.tree.inodes) {
      if (std::ranges::count(observed_ids, inode.id) == 0 &&
          !state.tree.is_linked(inode.id)) {
        discarded_ids.push_back(inode.id);
      }
    }
    if (discarded_ids.empty()) return;
    const auto is_discarded = [&](InodeId id) {
      return std::ranges::count(discarded_ids, id) > 0;
    };
    std::erase_if(state.tree.inodes,
                  [&](const Inode& inode) { return is_discarded(inode.id); });
    for (ActiveOperation& active : state.active_operations) {
      for (Cursor cursor : std::exchange(active.cursors, {})) {
        for (InodeId* id :
             {&cursor.parent, &cursor.target_parent, &cursor.inode}) {
          if (is_discarded(*id)) *id = kDiscarded;
        }
        add_cursor(active, cursor);
      }
      perform_reads(state.tree, active);
    }
  }

  // Processes events up to the end of a window whose operation is not done.
  void skip_to_choice(State& state) const {
    while (state.event_index < events_.size()) {
      const Event& event = events_[state.event_index];
      if (event.kind == Event::Kind::kCallStart) {
        state.active_operations.push_back({event.index});
      }
      ActiveOperation& active = state.get_active(event.index);
      if (event.kind <= Event::Kind::kTransferStart) {
        active.has_transfer_started = event.kind == Event::Kind::kTransferStart;
        perform_reads(state.tree, active);
        ++state.event_index;
      } else if (!active.is_done() || !close_window(state)) {
        return;
      }
    }
  }

  // Passes the current event. Returns false if its call has not taken effect
  // although it must.
  bool close_window(State& state) const {
    const Event& event = events_[state.event_index++];
    const Operation& operation = operations_[event.index];
    ActiveOperation& active = state.get_active(event.index);
    if (event.kind == Event::Kind::kCallEnd) {
      active.cursors.erase(
          active.cursors.begin(),
          std::ranges::lower_bound(active.cursors, Step::kTransfer, {},
                                   &Cursor::step));
      return !active.cursors.empty();
    }
    if (!active.can_be_done() &&
        !operation.transfer.value_or(operation.call).is_optional) {
      return false;
    }
    std::erase_if(state.active_operations, [&](const ActiveOperation& other) {
      return other.index == event.index;
    });
    discard_inodes(state);
    return true;
  }

  void push_mutations(const State& state, const ActiveOperation& active) {
    for (const Cursor& cursor : active.cursors) {
      if (!active.is_enabled(cursor) ||
          !model_.get_successors(state.tree, active.index, cursor).can_mutate) {
        continue;
      }
      State& next = stack_.emplace_back(state);
      next.get_active(active.index).cursors = {
          model_.apply_mutation(next.tree, active.index, cursor)};
      next.trace_node = trace_.size();
      trace_.push_back({state.trace_node, active.index,
                        get_changed_paths(state.tree, next.tree)});
      for (ActiveOperation& other : next.active_operations) {
        perform_reads(next.tree, other);
      }
      discard_inodes(next);
    }
  }

  // The choice that applies the fewest mutations is pushed last and tried
  // first.
  void push_choices(State state) {
    const OperationIndex due_index = events_[state.event_index].index;
    for (const ActiveOperation& active : state.active_operations) {
      if (active.index != due_index) push_mutations(state, active);
    }
    push_mutations(state, state.get_active(due_index));
    if (close_window(state)) stack_.push_back(std::move(state));
  }

  // Names the first call that no linearization explains, the last mutations of
  // its paths, and the mutations that were in progress.
  Violation explain_failure() const {
    const OperationIndex failed_index = events_[deepest_.event_index].index;
    const Operation& failed = operations_[failed_index];
    const Record& record = *failed.record;
    Violation violation{
        record.kind() == Record::READ ? "P1" : "P2",
        fmt::format("no linearization explains this result; {} is {}",
                    record.path(),
                    model_.describe_path(deepest_.tree, failed.path)),
        {&record}};
    uint32_t paths = get_path_bit(failed.path);
    if (!record.target_path().empty()) {
      paths |= get_path_bit(failed.target_path);
      violation.summary +=
          fmt::format("; {} is {}", record.target_path(),
                      model_.describe_path(deepest_.tree, failed.target_path));
    }
    auto& records = violation.records;
    for (size_t node = deepest_.trace_node;
         node != 0 && records.size() <= kExplainedMutationCount;
         node = trace_[node].previous_node) {
      const Record* mutation = operations_[trace_[node].index].record;
      if ((trace_[node].changed_paths & paths) != 0 &&
          std::ranges::count(records, mutation) == 0) {
        records.insert(records.begin() + 1, mutation);
      }
    }
    for (const ActiveOperation& active : deepest_.active_operations) {
      const Operation& other = operations_[active.index];
      if (other.can_mutate() &&
          std::ranges::count(records, other.record) == 0) {
        records.push_back(other.record);
      }
    }
    return violation;
  }

  const std::span<const Operation> operations_;
  const Model model_;
  std::vector<Event> events_;
  std::vector<State> stack_;
  // A collision can only hide a linearization, never a violation.
  absl::flat_hash_set<size_t> visited_;
  std::vector<TraceNode> trace_ = {TraceNode{}};
  State deepest_;
};

}  // namespace

GroupVerdict check_group(const GroupHistory& history,
                         uint64_t max_state_count) {
  GroupVerdict verdict;
  const std::vector<Operation> operations =
      prepare_operations(history, verdict.violations);
  if (verdict.violations.empty())
    Search(operations).run(max_state_count, verdict);
  return verdict;
}

}  // namespace arenafs::history
