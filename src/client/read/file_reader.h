#pragma once

#include <functional>
#include <optional>

#include "client/read/map_page_cache.h"
#include "client/read/read_window.h"
#include "client/read/small_file_prefetcher.h"
#include "client/session/session.h"

namespace arenafs {

// What the readers of one client share.
struct ReaderContext {
  Runtime& runtime;
  Membership& membership;
  MetadataClient& metadata;
  Session& session;
  ExtentReader& extents;
  ReadaheadBudget& readahead_budget;
  MapPageCache map_pages;
  Prefetcher prefetcher;
  SmallFilePrefetcher small_files{session, extents, prefetcher};
};

// Reads the committed contents of a file for one handle.
class FileReader {
 public:
  FileReader(ReaderContext& context, InodeId inode_id)
      : context_(context),
        inode_id_(inode_id),
        id_(context.map_pages.add_reader()),
        window_(context.runtime, context.extents, context.prefetcher,
                context.readahead_budget) {}
  FileReader(const FileReader&) = delete;
  ~FileReader() { context_.map_pages.remove_reader(id_); }

  // Returns fewer than `length` bytes only at the end of the file. Damage gives
  // kChecksumMismatch or kIoError, and is reported to the store. A long wait
  // for the array polls `is_interrupted`, which may be empty.
  Task<Result<BufferList>> read(Operation operation, uint64_t offset,
                                uint64_t length,
                                const std::function<bool()>& is_interrupted);

  // Returns the first offset at or after `start` in a hole, or else in data.
  Task<Result<uint64_t>> seek(Operation operation, uint64_t start,
                              bool is_hole);

  // See ReadWindow.
  void set_external_cache() { window_.set_external_cache(); }

  // Returns the highest write version that read() has used.
  uint64_t get_max_write_version() const { return max_write_version_; }

 private:
  // Returns current attributes with an extent map that covers [offset, end), so
  // that a read sees one version, or else a full page of it from `offset`.
  Task<Result<SharedQueryResult>> get_mapping(Operation operation,
                                              uint64_t offset, uint64_t end,
                                              bool bypass_cache);
  // Appends [start, end) to `buffers`, or returns the piece that failed.
  Task<Result<std::shared_ptr<ReadWindow::Piece>>> read_pieces(
      Operation& operation, const SharedQueryResult& mapping, uint64_t start,
      uint64_t end, BufferList& buffers,
      const std::function<bool()>& is_interrupted);
  // Once readahead has reached the end of `mapping`, starts to fetch a page for
  // the reads from `offset` on.
  void prefetch_mapping(Operation operation, const proto::QueryResult& mapping,
                        uint64_t offset);
  void report_damage(const proto::Slice& slice, const Error& error);

  ReaderContext& context_;
  InodeId inode_id_;
  MapPageCache::ReaderId id_;
  ReadWindow window_;
  // The end of the last map that readahead has reached.
  uint64_t reached_map_end_ = 0;
  uint64_t max_write_version_ = 0;
};

}  // namespace arenafs
