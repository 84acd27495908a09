#pragma once

#include <memory>
#include <string>
#include <string_view>
#include <vector>

#include "raft/options.h"
#include "raft/raft.pb.h"
#include "runtime/scheduler.h"
#include "runtime/storage.h"

namespace arenafs::raft {

inline constexpr std::string_view kSegmentPrefix = "log-";
inline constexpr std::string_view kSnapshotName = "snapshot";
inline constexpr std::string_view kSpareName = "spare";

// A replica's directory: its lock, its identity, and the marker that says that
// no state is known to be lost. Every change is durable when it returns.
class Directory {
 public:
  Directory(Storage& storage, const ReplicaOptions& options);

  // From now on, opening a file and syncing the directory wait out a lack of
  // descriptors. `scheduler` must outlive the directory.
  void enable_retries(Scheduler& scheduler, Duration retry_interval);

  // Creates the directory if necessary, and locks it until destruction.
  Task<Result<void>> lock_directory();
  // kBusy if another process holds the lock.
  Task<Result<void>> check_unlocked();
  // kAlreadyExists if the directory holds any file of a replica.
  Task<Result<void>> check_empty();
  // Writes the identity if it is missing or damaged. kFailedPrecondition if it
  // differs from the options.
  Task<Result<void>> verify_identity();
  // Returns the files of the replica, without the lock.
  Task<Result<std::vector<std::string>>> list_files();
  Task<Result<void>> remove_all_files();

  Task<Result<bool>> is_marked_complete();
  Task<Result<void>> mark_complete();
  Task<Result<void>> mark_incomplete();

  Task<Result<std::unique_ptr<File>>> open_file(std::string name);
  // Returns an empty file, and replaces any other of that name.
  Task<Result<std::unique_ptr<File>>> create_file(std::string name);
  Task<Result<void>> rename_file(std::string source_name,
                                 std::string target_name);
  // A missing file is not an error.
  Task<Result<void>> remove_file(std::string name);

  std::string get_path(std::string_view name) const;
  // Returns the salt of the record at `offset` of a segment, or of a snapshot
  // if `segment_number` is zero.
  uint64_t get_salt(uint64_t segment_number, uint64_t offset) const;

 private:
  // Returns false at once unless an operation that ended with `result` is to be
  // repeated.
  template <typename T>
  Task<bool> wait_for_retry(const Result<T>& result);
  Task<Result<void>> sync_directory();

  Storage& storage_;
  Scheduler* retry_scheduler_ = nullptr;
  Duration retry_interval_{};
  std::string path_;
  wire::IdentityRecord identity_;
  uint64_t volume_checksum_;
  std::unique_ptr<File> lock_file_;
};

}  // namespace arenafs::raft
