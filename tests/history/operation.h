#pragma once

#include <cstdint>
#include <limits>
#include <optional>
#include <string>
#include <vector>

#include "history/history.pb.h"

namespace arenafs::history {

inline constexpr int64_t kNever = std::numeric_limits<int64_t>::max();
// In place of an index into kNames.
inline constexpr int kNoName = -1;

// An index into a group's operations. The model also identifies an inode by the
// operation that created it, and a chunk by the operation that wrote it.
using OperationIndex = uint32_t;

// A path of up to two components, as indexes into kNames.
struct Path {
  int parent = kNoName;
  int name = kNoName;
};

// The time during which the steps of a call can take effect.
struct Window {
  int64_t start_ns = 0;
  int64_t deadline_ns = kNever;
  // The outcome is unknown, so the steps need not take effect at all.
  bool is_optional = false;

  bool overlaps(const Window& other) const {
    return start_ns <= other.deadline_ns && other.start_ns <= deadline_ns;
  }
};

struct ObservedChunk {
  uint64_t chunk_index;
  OperationIndex writer;
};

// A record, and what the promises require of it.
struct Operation {
  bool can_mutate() const {
    return record->kind() >= Record::WRITE &&
           (call.is_optional || record->call().error() == 0);
  }

  const Record* record = nullptr;
  Path path;
  Path target_path;
  Window call;
  // For a write, it lasts until fsync or close acknowledges the data.
  std::optional<Window> transfer;

  // STAT and READ: the observed size in chunks.
  uint64_t chunk_count = 0;
  // READ: the chunks that must have been committed.
  std::vector<ObservedChunk> committed_chunks;
  // STAT: the node's own uncommitted writes can add this many chunks.
  uint64_t uncommitted_chunk_count = 0;
  // STAT: false if the node's kernel was changing a link count meanwhile.
  bool has_exact_link_count = true;
};

struct Violation {
  // "P1" to "P4".
  std::string promise;
  std::string summary;
  // The record that breaks the promise, then those that explain why.
  std::vector<const Record*> records;
};

struct GroupHistory {
  std::vector<Record> records;
  uint64_t chunk_size = 0;
  Faults faults;
  // The largest difference between the clocks of two recorders.
  int64_t clock_uncertainty_ns = 0;
};

// Returns the operations that constrain or change the model. Appends the
// violations that single records show, without a search, to `violations`. The
// results point into `history`.
std::vector<Operation> prepare_operations(const GroupHistory& history,
                                          std::vector<Violation>& violations);

// Throws std::runtime_error for a path outside the group's namespace.
Path parse_path(std::string_view text);
// Returns kNoName unless `name` is in kNames.
int find_name_index(std::string_view name);

}  // namespace arenafs::history
