// Copies and compares single entries.
#pragma once

#include <atomic>

#include "cli/sync/source_calls.h"
#include "cli/sync/source_entry.h"
#include "client/client.h"
#include "runtime/synchronization.h"
#include "system/system_runtime.h"

namespace arenafs::tree_sync {

// A name in the volume.
struct Destination {
  InodeId parent_id{};
  std::string name;
};

// What the copiers of all threads share.
struct CopyContext {
  // Of each new copy.
  const bool should_verify;
  std::atomic<uint64_t> copied_byte_count = 0;
  std::atomic<uint64_t> verified_byte_count = 0;
};

class EntryCopier {
 public:
  EntryCopier(SystemRuntime& runtime, Client& client, CopyContext& context);

  // Calls `function`, which may block, on another thread.
  Task<void> call_source(absl::FunctionRef<void()> function) {
    return source_calls_.run_call(function);
  }

  // Creates an empty directory that only its owner can access.
  Task<Result<proto::Attributes>> create_directory(const SourceEntry& source,
                                                   Destination destination);
  // Copies anything but a directory. A regular file has no permissions and the
  // wrong modification time until it is complete. A failure removes the copy,
  // unless it can be complete.
  Task<Result<InodeId>> create_copy(const SourceEntry& source,
                                    Destination destination);
  // Removes the name unless it refers to another inode than `copy_id` by now.
  Task<Result<void>> remove_copy(Destination destination, InodeId copy_id);
  // Compares the type, the size, the modification time, the device number and
  // the target of a symbolic link.
  Task<Result<bool>> is_copy_current(const SourceEntry& source,
                                     const proto::Attributes& copy);
  // Requires a regular file of the source's size. A copy that the array cannot
  // read differs.
  Task<Result<bool>> compare_data(const SourceEntry& source, InodeId copy_id);
  // Compares all but the access time.
  Task<Result<bool>> has_equal_attributes(const SourceEntry& source,
                                          const proto::Attributes& copy);
  // Returns whether any attribute has differed, except the access time.
  Task<Result<bool>> update_attributes(const SourceEntry& source,
                                       const proto::Attributes& copy);

  CopyContext& get_context() const { return context_; }

 private:
  // Of files above kMaxSmallFileSize, each of which holds a large buffer.
  static constexpr uint64_t kMaxStreamCount = 8;
  static constexpr off_t kMaxSmallFileSize = 128 * kKiB;

  Task<std::optional<Semaphore::Permit>> begin_stream(const SourceEntry& file);
  // kInterrupted after a stop signal.
  Task<Result<SourceChunk>> read_chunk(const SourceEntry& file,
                                       SourceReader& reader);
  Task<Result<void>> wait_for_rejoin();
  // Returns whether the copy is complete after a fence or a timeout. Fails if
  // that is unknown, or if somebody can have written to it since.
  Task<Result<bool>> resume_copy(const SourceEntry& source, InodeId copy_id);
  // Sets `copy` as soon as it exists.
  Task<Result<void>> create_entry(const SourceEntry& source,
                                  Destination destination,
                                  proto::Attributes& copy);
  Task<Result<void>> write_file(const SourceEntry& source,
                                const OpenedFile& copy);
  Task<Result<bool>> compare_open_file(const SourceEntry& source,
                                       FileHandle* copy);

  SystemRuntime& runtime_;
  Client& client_;
  CopyContext& context_;
  SourceCalls source_calls_;
  Semaphore streams_;
};

}  // namespace arenafs::tree_sync
