#pragma once

#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "base/buffer.h"
#include "base/range_set.h"
#include "base/result.h"
#include "runtime/pinned_bytes.h"
#include "runtime/task.h"

namespace arenafs {

// A regular file or a block device. Calls may overlap, and the file must
// outlive them. Failures are kIoError or kNoSpace and name the path.
class File {
 public:
  virtual ~File() = default;

  // Fills `destination`. A read past the end of the file is an error.
  virtual Task<Result<void>> read(uint64_t offset,
                                  MutableByteSpan destination) = 0;
  // Pins a prefix of the range, of a multiple of kBlockSize. Returns null if it
  // cannot, for any reason: read() then gets the bytes or names the error.
  virtual Task<std::unique_ptr<PinnedBytes>> pin(uint64_t /*offset*/,
                                                 uint64_t /*length*/) {
    co_return nullptr;
  }
  // A power loss before sync() keeps any subset of the written sectors.
  virtual Task<Result<void>> write(uint64_t offset, ByteSpan source) = 0;
  // Makes durable the size and every write that completed before the call.
  // After one failure, every later call fails too.
  virtual Task<Result<void>> sync() = 0;
  // Lets sync() succeed again. The writes before its failure may be lost.
  virtual void forget_sync_error() = 0;
  // Waits until the range's dirty pages are on the device. Unlike sync(), it
  // makes nothing durable.
  virtual Task<Result<void>> write_back(uint64_t /*offset*/,
                                        uint64_t /*length*/) {
    co_return make_error(ErrorCode::kNotSupported,
                         "the file has no page cache");
  }
  virtual Task<Result<uint64_t>> get_size() = 0;
  // Regular files only. Growth is sparse.
  virtual Task<Result<void>> set_size(uint64_t size) = 0;
  // Makes later reads see what another host has written to the device.
  virtual Task<Result<void>> drop_cached_pages() { co_return {}; }
  // Returns the available bytes of the file system, if the file has holes and
  // that file system is over 90% full.
  virtual Task<std::optional<uint64_t>> find_space_shortage() {
    co_return std::nullopt;
  }
  // Deallocates the range. Its contents become unspecified.
  virtual Task<Result<void>> discard(uint64_t offset, uint64_t length) = 0;
  // Returns the first `max_count` ranges from `offset` on that are not holes.
  // kNotSupported for a block device.
  virtual Task<Result<RangeSet>> list_written_ranges(uint64_t offset,
                                                     size_t max_count) = 0;
};

struct OpenOptions {
  bool create = false;
  bool read_only = false;
  // Holds an exclusive lock until the file is destroyed. kBusy if it is taken.
  bool lock = false;
  // The same for a lock that conflicts only with an exclusive one.
  bool shared_lock = false;
  // Bypasses the page cache: offsets, lengths and buffers must be aligned to
  // kBlockSize.
  bool direct = false;
  // Each write is durable when it completes (O_DSYNC). It does not wait for the
  // file's other unsynced writes.
  bool synchronous = false;
  // A hint: the file keeps its size, and gets large concurrent writes that are
  // synced soon.
  bool bulk_writes = false;
  // A hint: writes are aligned to 512 bytes, and each is synced at once.
  bool log_writes = false;
  // A hint: the file is read or written once, in order, so the page cache need
  // not keep what has been read or synced.
  bool single_pass = false;
};

// The local file system. A missing path is kNotFound, and a lack of descriptors
// is kNoSpace. Creations, renames and
// removals are durable only after sync_directory() on their parent.
class Storage {
 public:
  virtual ~Storage() = default;

  virtual Task<Result<std::unique_ptr<File>>> open_file(
      std::string path, OpenOptions options) = 0;
  // Creates missing parents too. An existing directory is not an error.
  virtual Task<Result<void>> create_directory(std::string path) = 0;
  // Returns the names in `path`, sorted.
  virtual Task<Result<std::vector<std::string>>> list_directory(
      std::string path) = 0;
  virtual Task<Result<void>> sync_directory(std::string path) = 0;
  virtual Task<Result<void>> rename_file(std::string source_path,
                                         std::string target_path) = 0;
  virtual Task<Result<void>> remove_file(std::string path) = 0;
};

}  // namespace arenafs
