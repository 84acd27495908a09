#include "history/operation.h"

#include <absl/container/flat_hash_map.h>
#include <fmt/core.h>
#include <sys/stat.h>

#include <algorithm>
#include <map>

#include "history/namespace.h"
#include "history/record.h"

namespace arenafs::history {
namespace {

// Returns the first fsync or close that acknowledged the data, or null.
const Call* find_acknowledgement(const Record& record) {
  if (!has_succeeded(record.transfer())) return nullptr;
  if (has_succeeded(record.fsync())) return &record.fsync();
  return has_succeeded(record.close()) ? &record.close() : nullptr;
}

// The windows of one kind of call on one node.
class WindowIndex {
 public:
  void add_window(const Window& window) {
    starts_.push_back(window.start_ns);
    deadlines_.push_back(window.deadline_ns);
  }
  void sort_windows() {
    std::ranges::sort(starts_);
    std::ranges::sort(deadlines_);
  }
  uint64_t count_overlaps(const Window& window) const {
    return (std::ranges::upper_bound(starts_, window.deadline_ns) -
            starts_.begin()) -
           (std::ranges::lower_bound(deadlines_, window.start_ns) -
            deadlines_.begin());
  }

 private:
  std::vector<int64_t> starts_;
  std::vector<int64_t> deadlines_;
};

// The concurrent calls on one node share a kernel and a write buffer, which
// weakens what they can expect of each other.
struct NodeActivity {
  // The node reads its own writes before they are committed.
  WindowIndex uncommitted_writes;
  // A read that races with one of these can copy a mixture of both versions.
  WindowIndex overwrites;
  // The writes and truncations, during which a large chunk can be incomplete.
  WindowIndex data_changes;
  // The kernel changes a link count, or marks a directory as removed, shortly
  // before it changes the name. Local file systems show this too.
  WindowIndex link_changes;
  // The end of each successful mutation, by its start.
  std::map<int64_t, int64_t> mutation_ends;
};

// Only the lookup of a path gives these to a caller that blocks all signals.
bool has_lookup_error(const Call& call) {
  return call.error() == EINTR || call.error() == ENOMEM;
}

// For a call with a path.
bool has_no_effect(const Call& call) {
  return call.error() == ESTALE || has_lookup_error(call);
}

class Preparation {
 public:
  Preparation(const GroupHistory& history, std::vector<Violation>& violations)
      : history_(history), violations_(violations) {}

  std::vector<Operation> prepare_operations() {
    for (const Record& record : history_.records) index_record(record);
    for (auto& [node, activity] : nodes_) {
      activity.uncommitted_writes.sort_windows();
      activity.overwrites.sort_windows();
      activity.data_changes.sort_windows();
      activity.link_changes.sort_windows();
    }
    mutations_.sort_windows();
    for (const Record& record : history_.records) {
      check_availability(record);
      check_race_errors(record);
      if (is_informative(record)) add_operation(record);
    }
    for (Operation& operation : operations_) {
      if (operation.record->kind() == Record::READ && operation.transfer) {
        add_read_results(operation);
      }
    }
    return std::move(operations_);
  }

 private:
  // Two times are ordered only if they differ by more than the uncertainty.
  int64_t get_latest_time(int64_t end_ns) const {
    return end_ns == 0 ? kNever : end_ns + history_.clock_uncertainty_ns;
  }
  Window get_window(const Call& call) const {
    return {call.start_ns(), get_latest_time(call.end_ns()),
            has_unknown_outcome(call)};
  }

  // A resuming node commits accepted data even after a failed close.
  Window get_commit_window(const Record& record) const {
    const Call* acknowledgement = find_acknowledgement(record);
    if (acknowledgement == nullptr) {
      return {record.transfer().start_ns(), kNever, /*is_optional=*/true};
    }
    return {record.transfer().start_ns(),
            get_latest_time(acknowledgement->end_ns())};
  }

  void index_record(const Record& record) {
    NodeActivity& node = nodes_[record.node()];
    const Record::Kind kind = record.kind();
    if (kind >= Record::WRITE) {
      Window window = get_window(record.call());
      if (window.is_optional && !has_no_effect(record.call()))
        window.deadline_ns = kNever;
      mutations_.add_window(window);
    }
    if (record.truncate())
      node.data_changes.add_window(get_window(record.call()));
    if (kind == Record::WRITE && record.has_transfer()) {
      node.data_changes.add_window(get_window(record.transfer()));
      node.uncommitted_writes.add_window(get_commit_window(record));
      if (!record.append()) {
        node.overwrites.add_window(get_window(record.transfer()));
      }
    }
    if (!has_succeeded(record.call())) return;
    if (kind == Record::RMDIR || kind == Record::UNLINK ||
        kind == Record::RENAME || kind == Record::LINK) {
      node.link_changes.add_window(get_window(record.call()));
    }
    // An open or a rename can succeed without a change.
    if (kind > Record::WRITE && kind != Record::RENAME) {
      node.mutation_ends[record.call().start_ns()] = record.call().end_ns();
    }
  }

  void report(std::string promise, std::string summary,
              std::vector<const Record*> records) {
    violations_.push_back(
        {std::move(promise), std::move(summary), std::move(records)});
  }

  void check_availability(const Record& record) {
    if (record.is_final() && has_unknown_outcome(record)) {
      report("P1", "a read failed after the last fault", {&record});
    }
    for (const Call* call :
         {&record.transfer(), &record.fsync(), &record.close()}) {
      if (has_lookup_error(*call))
        report("P1", "a call on a descriptor gave EINTR or ENOMEM", {&record});
    }
    // An fsync or close with nothing left to commit does no I/O.
    for (const Call* call : {&record.call(), &record.transfer()}) {
      if (call->start_ns() == 0 || has_unknown_outcome(*call)) continue;
      for (const Faults::Outage& outage : history_.faults.outages()) {
        if (call->start_ns() > get_latest_time(outage.start_ns()) &&
            get_latest_time(call->end_ns()) < outage.end_ns()) {
          report("P3", "a node without a lease answered a call", {&record});
        }
      }
    }
  }

  // ESTALE means that a name or an inode has changed since the lookup.
  void check_race_errors(const Record& record) {
    if (record.call().error() == EINTR) {
      report("P1", "a call with a path gave EINTR", {&record});
    }
    const uint64_t own_count = record.kind() >= Record::WRITE ? 1 : 0;
    for (const Call* call : get_calls(record)) {
      const Window window{record.call().start_ns(),
                          get_latest_time(call->end_ns())};
      if (call->error() == ESTALE &&
          mutations_.count_overlaps(window) == own_count) {
        report("P1", "a call gave ESTALE without a concurrent mutation",
               {&record});
      }
    }
  }

  bool can_see_partial_chunk(const Record& record) {
    const Call& call =
        record.has_transfer() ? record.transfer() : record.call();
    return history_.chunk_size > kMaxAtomicChunkSize &&
           nodes_[record.node()].data_changes.count_overlaps(get_window(call)) >
               0;
  }

  bool is_informative(const Record& record) {
    if (record.kind() < Record::WRITE) {
      return !has_unknown_outcome(record.call());
    }
    if (has_no_effect(record.call())) return false;
    const bool adds_entry_to_subdirectory =
        (record.create() || record.kind() == Record::SYMLINK)
            ? parse_path(record.path()).parent != kNoName
            : record.kind() == Record::RENAME &&
                  parse_path(record.target_path()).parent != kNoName;
    return record.call().error() != ENOENT ||
           !(adds_entry_to_subdirectory || record.kind() == Record::LINK) ||
           count_link_changes(record) == 0;
  }

  uint64_t count_link_changes(const Record& record) {
    return nodes_[record.node()].link_changes.count_overlaps(
        get_window(record.call()));
  }

  // Returns the time by which the generation that made `record`'s first call
  // is known to be fenced.
  int64_t get_fence_time(const Record& record) const {
    int64_t time_ns = kNever;
    for (const Faults::Fence& fence : history_.faults.fences()) {
      if (fence.node() == record.node() &&
          get_latest_time(record.call().end_ns()) < fence.start_ns()) {
        time_ns = std::min(time_ns, get_latest_time(fence.end_ns()));
      }
    }
    return time_ns;
  }

  // Before its next mutation, a node commits a barrier or joins again. Either
  // refuses the mutations that it has reported as failed.
  int64_t get_barrier_time(const Record& record) {
    const auto& ends = nodes_[record.node()].mutation_ends;
    const auto next = ends.upper_bound(get_latest_time(record.call().end_ns()));
    return next == ends.end() ? kNever : get_latest_time(next->second);
  }

  void add_operation(const Record& record) {
    Operation operation{&record, parse_path(record.path())};
    if (!record.target_path().empty()) {
      operation.target_path = parse_path(record.target_path());
    }
    operation.call = get_window(record.call());
    if (operation.call.is_optional) {
      operation.call.deadline_ns =
          std::min(get_barrier_time(record), get_fence_time(record));
    }
    if (record.kind() == Record::WRITE && record.has_transfer()) {
      add_write_window(operation);
      writers_[record.id()] = operations_.size();
    } else if (record.has_transfer() &&
               !has_unknown_outcome(record.transfer())) {
      operation.transfer = get_window(record.transfer());
    } else if (record.kind() == Record::STAT) {
      add_stat_results(operation);
    }
    operations_.push_back(std::move(operation));
  }

  // A fence ends the window: writable handles stay failed, and their buffered
  // data is never replayed.
  void add_write_window(Operation& operation) {
    const Record& record = *operation.record;
    Window window = get_commit_window(record);
    window.deadline_ns = std::min(window.deadline_ns, get_fence_time(record));
    if (window.start_ns <= window.deadline_ns) {
      operation.transfer = window;
    } else if (!window.is_optional) {
      report("P3", "a handle of a fenced generation acknowledged a new write",
             {&record});
    }
  }

  void add_chunk_count(Operation& operation) {
    const Record& record = *operation.record;
    operation.chunk_count = record.size() / history_.chunk_size;
    if (record.size() % history_.chunk_size != 0 &&
        !(record.size() % kMaxAtomicChunkSize == 0 &&
          can_see_partial_chunk(record))) {
      report("P4",
             fmt::format("the size is not a multiple of chunk_size={}",
                         history_.chunk_size),
             {&record});
    }
  }

  void add_stat_results(Operation& operation) {
    const Record& record = *operation.record;
    if (S_ISREG(record.mode())) add_chunk_count(operation);
    operation.uncommitted_chunk_count =
        nodes_[record.node()].uncommitted_writes.count_overlaps(operation.call);
    operation.has_exact_link_count = count_link_changes(record) == 0;
  }

  void add_read_results(Operation& operation) {
    const Record& record = *operation.record;
    if (record.transfer().error() != 0) {
      report("P1", "a read failed with an unexpected error", {&record});
    }
    add_chunk_count(operation);
    for (int index = 0; index < record.chunks_size(); ++index) {
      const auto& writer_ids = record.chunks(index).writer_ids();
      if (!std::ranges::all_of(writer_ids, [&](uint64_t writer_id) {
            return check_origin(operation, index, writer_id);
          })) {
        return;
      }
      if (writer_ids.size() == 1) {
        add_committed_chunk(operation, index, writers_.at(writer_ids[0]));
      } else if (!can_see_partial_chunk(record) &&
                 (index > 0 || nodes_[record.node()].overwrites.count_overlaps(
                                   *operation.transfer) == 0)) {
        report("P4", fmt::format("chunk {} is torn", index), {&record});
      }
    }
  }

  void add_committed_chunk(Operation& read, uint64_t chunk_index,
                           OperationIndex writer) {
    const Record& write = *operations_[writer].record;
    if (write.node() != read.record->node() ||
        !get_commit_window(write).overlaps(*read.transfer)) {
      read.committed_chunks.push_back({chunk_index, writer});
    }
  }

  bool check_origin(const Operation& read, int chunk_index,
                    uint64_t writer_id) {
    const auto writer = writers_.find(writer_id);
    if (writer == writers_.end()) {
      report("P4",
             fmt::format("chunk {} holds {}", chunk_index,
                         writer_id == 0 ? "zeros" : "foreign or corrupt bytes"),
             {read.record});
      return false;
    }
    const Record& write = *operations_[writer->second].record;
    const uint64_t inode_number = read.record->inode_number();
    if (write.transfer().start_ns() > read.transfer->deadline_ns ||
        (inode_number != 0 && write.inode_number() != 0 &&
         write.inode_number() != inode_number)) {
      report(
          "P4",
          fmt::format("chunk {} holds bytes that were not written to the file",
                      chunk_index),
          {read.record, &write});
      return false;
    }
    return true;
  }

  const GroupHistory& history_;
  std::vector<Violation>& violations_;
  std::map<std::string, NodeActivity> nodes_;
  WindowIndex mutations_;
  std::vector<Operation> operations_;
  absl::flat_hash_map<uint64_t, OperationIndex> writers_;
};

}  // namespace

int find_name_index(std::string_view name) {
  const auto* const found = std::ranges::find(kNames, name);
  return found == kNames.end() ? kNoName : found - kNames.begin();
}

Path parse_path(std::string_view text) {
  if (std::ranges::count(kFilePaths, text) == 0 &&
      std::ranges::count(kListedPaths, text) == 0) {
    throw std::runtime_error(fmt::format("unknown path \"{}\"", text));
  }
  const size_t separator = text.find('/');
  if (separator == std::string_view::npos) {
    return {kNoName, find_name_index(text)};
  }
  return {find_name_index(text.substr(0, separator)),
          find_name_index(text.substr(separator + 1))};
}

std::vector<Operation> prepare_operations(const GroupHistory& history,
                                          std::vector<Violation>& violations) {
  return Preparation(history, violations).prepare_operations();
}

}  // namespace arenafs::history
