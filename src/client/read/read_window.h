#pragma once

#include <deque>
#include <list>
#include <memory>
#include <optional>
#include <vector>

#include "client/array/transfer_window.h"
#include "client/read/extent_reader.h"
#include "client/write/memory_budget.h"

namespace arenafs {

class ReadWindow;

// The readahead memory of one client, which its windows share equally.
struct ReadaheadBudget {
  ReadaheadBudget(Scheduler& scheduler, uint64_t memory_limit,
                  bool has_priority)
      : limit(memory_limit),
        memory(scheduler, memory_limit),
        transfers(scheduler,
                  TransferWindow::kInitialLimit * (has_priority ? 8 : 1)) {}

  void set_limit(uint64_t memory_limit) {
    limit = memory_limit;
    memory.set_limit(memory_limit);
  }

  uint64_t limit;
  MemoryBudget memory;
  // Counts every fetch, but delays only readahead.
  TransferWindow transfers;
  // The windows that hold pieces, least recently read first.
  std::list<ReadWindow*> holders;
};

// The fetches of one handle's current read, and its readahead.
class ReadWindow {
 public:
  // A byte range of the file, within one slice or one hole.
  struct Piece {
    Piece(Scheduler& scheduler, MemoryBudget& budget, proto::Slice range,
          uint64_t memory_size)
        : slice(std::move(range)),
          completed(scheduler),
          charge(budget, memory_size) {}

    // Its `extent` is absent for a hole.
    proto::Slice slice;
    std::optional<Result<BufferList>> result;
    Condition completed;
    MemoryBudget::Charge charge;
  };
  using PieceList = std::vector<std::shared_ptr<Piece>>;

  ReadWindow(Runtime& runtime, ExtentReader& reader, ReadaheadBudget& budget)
      : runtime_(runtime), reader_(reader), budget_(budget) {}
  ReadWindow(const ReadWindow&) = delete;
  ReadWindow& operator=(const ReadWindow&) = delete;
  ~ReadWindow() { clear(); }

  // Returns pieces that cover [start, end), in progress or complete. The range
  // must lie within the file's size and within `map`. If access is sequential,
  // also fetches later parts of `map`.
  PieceList start_read(Operation operation, const proto::Attributes& attributes,
                       const proto::ExtentMap& map, uint64_t start,
                       uint64_t end);

  // The caller of later reads of whole blocks keeps their data itself.
  void set_external_cache() { has_external_cache_ = true; }

  // Discards the pieces. The next read fetches only its own range.
  void clear();

 private:
  // Returns the length that this window may fetch ahead. If the budget is
  // short, first discards the pieces of idle windows.
  uint64_t claim_readahead_share();
  // Makes `budget_.holders` reflect `pieces_`.
  void update_holders();
  void add_piece(Operation operation, const proto::Slice& slice,
                 CachePolicy policy);
  static Task<void> fetch(ExtentReader& reader, Operation operation,
                          std::shared_ptr<Piece> piece, CachePolicy policy,
                          TransferWindow& transfers,
                          TransferWindow::Position transfer);

  Runtime& runtime_;
  ExtentReader& reader_;
  ReadaheadBudget& budget_;
  std::optional<std::list<ReadWindow*>::iterator> holder_position_;
  TimePoint last_read_time_;
  bool has_external_cache_ = false;

  uint64_t data_version_ = 0;
  // Contiguous, ending at `end_`.
  std::deque<std::shared_ptr<Piece>> pieces_;
  uint64_t end_ = 0;
  // Where a sequential read continues, and the bytes read in sequence so far.
  uint64_t next_offset_ = 0;
  uint64_t sequential_length_ = 0;
};

// Returns the first slice of `map` that ends after `offset`, or null.
const proto::Slice* find_slice(const proto::ExtentMap& map, uint64_t offset);

inline uint64_t get_file_end(const proto::Slice& slice) {
  return slice.file_offset() + slice.length();
}

}  // namespace arenafs
