#pragma once

#include <deque>
#include <list>
#include <memory>
#include <optional>
#include <vector>

#include "client/array/transfer_window.h"
#include "client/read/prefetcher.h"
#include "client/read/slices.h"
#include "client/session/metadata_cache.h"
#include "client/write/memory_budget.h"

namespace arenafs {

class ReadWindow;

// The readahead memory of one client, which its windows share equally.
struct ReadaheadBudget {
  ReadaheadBudget(Scheduler& scheduler, uint64_t memory_limit,
                  bool is_priority_mount)
      : has_priority(is_priority_mount),
        limit(memory_limit),
        memory(scheduler, memory_limit),
        transfers(scheduler,
                  TransferWindow::kInitialLimit * (has_priority ? 8 : 1)) {}

  void set_limit(uint64_t memory_limit) {
    limit = memory_limit;
    memory.set_limit(memory_limit);
  }

  // Adds `amount` to `credit`, within its bounds.
  void add_credit(int64_t amount);

  // Such a mount does not pace its readahead for the sake of short reads.
  const bool has_priority;
  uint64_t limit;
  // A quarter of the readahead bytes that were read, less those that were
  // discarded. Readahead starts deep only while it is positive.
  int64_t credit = 32 * kMiB;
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
    // It was requested from the array as readahead, and no read has used it.
    bool is_speculative = false;
  };
  using PieceList = std::vector<std::shared_ptr<Piece>>;

  ReadWindow(Runtime& runtime, ExtentReader& reader, Prefetcher& prefetcher,
             ReadaheadBudget& budget)
      : runtime_(runtime),
        reader_(reader),
        prefetcher_(prefetcher),
        budget_(budget) {}
  ReadWindow(const ReadWindow&) = delete;
  ReadWindow& operator=(const ReadWindow&) = delete;
  ~ReadWindow() { clear(); }

  // Returns pieces that cover [start, end), in progress or complete. The range
  // must lie within the size and the extent map of `file`. If access is
  // sequential, also fetches later parts of that map.
  PieceList start_read(Operation operation, const SharedQueryResult& file,
                       uint64_t start, uint64_t end);

  // Readahead that has found no room can be requested while the read waits.
  // Call stop_readahead() when the read has ended.
  bool has_unrequested_readahead() const { return readahead_.has_value(); }
  void continue_readahead();
  void stop_readahead() { readahead_.reset(); }

  // Returns the end of what has been requested.
  uint64_t get_end() const { return end_; }

  // The caller of later reads of whole blocks keeps their data itself.
  void set_external_cache() { has_external_cache_ = true; }

  // Discards the pieces. The next read fetches only its own range.
  void clear();

 private:
  // What the pieces of one read have in common.
  struct Access {
    Operation operation;
    CachePolicy policy;
    // Set for a short random read, whose misses the prefetcher counts.
    SharedQueryResult file;
  };

  struct Readahead {
    Access access;
    SharedQueryResult file;
    uint64_t target;
    // Where the last piece may end.
    uint64_t limit;
  };

  // Returns how far beyond the current read to fetch a file of `file_size`.
  uint64_t choose_readahead(uint64_t file_size, uint64_t read_size);
  // Returns the length that this window may fetch ahead, at most `max_length`.
  // If the budget is short, first discards the pieces of idle windows.
  uint64_t claim_readahead_share(uint64_t max_length);
  // Returns the pieces of [start, end), and removes those that end within it.
  PieceList take_pieces(uint64_t start, uint64_t end);
  void discard_pieces();
  // Makes `budget_.holders` reflect `pieces_`.
  void update_holders();
  Piece& add_piece(const Access& access, const proto::Slice& slice);
  // It can outlive the window.
  static Task<void> fetch(ExtentReader& reader, Prefetcher& prefetcher,
                          Access access, std::shared_ptr<Piece> piece,
                          TransferWindow& transfers,
                          TransferWindow::Position transfer);

  Runtime& runtime_;
  ExtentReader& reader_;
  Prefetcher& prefetcher_;
  ReadaheadBudget& budget_;
  std::optional<std::list<ReadWindow*>::iterator> holder_position_;
  TimePoint last_read_time_;
  bool has_external_cache_ = false;

  uint64_t data_version_ = 0;
  // Contiguous, ending at `end_`.
  std::deque<std::shared_ptr<Piece>> pieces_;
  uint64_t end_ = 0;
  // Set while a read waits, and has readahead left to request.
  std::optional<Readahead> readahead_;
  // Where a sequential read continues, and the bytes read in sequence so far.
  uint64_t next_offset_ = 0;
  uint64_t sequential_length_ = 0;
};

}  // namespace arenafs
