#pragma once

#include <functional>
#include <map>
#include <memory>
#include <set>
#include <string>
#include <vector>

#include "runtime/storage.h"
#include "simulation/bandwidth_limit.h"
#include "simulation/event_queue.h"
#include "simulation/simulated_file.h"

namespace arenafs {

class SimulatedProcess;

struct DiskOptions {
  // The latency of a call. A sync takes four times as long.
  Duration min_latency = 10us;
  Duration max_latency = 100us;
  // Probabilities per call.
  double delay_probability = 0;
  double read_error_probability = 0;
  // A failed write may have changed a prefix of its range.
  double write_error_probability = 0;
  double sync_error_probability = 0;
  Duration max_delay = 500ms;
};

// Called when a call takes effect, outside every process. Each may be empty.
struct DiskObserver {
  // Called before the change. `data` is empty for a discard.
  std::function<void(const std::string& path, uint64_t offset, uint64_t length,
                     ByteSpan data)>
      on_write;
  // Called after a successful sync.
  std::function<void(const std::string& path)> on_sync;
};

// The file system of one machine. "/" exists from the start, and relative paths
// start there.
class SimulatedDisk {
 public:
  // Maps each path to its file, or to null for a directory.
  using Image = std::map<std::string, std::shared_ptr<SimulatedFile>>;

  SimulatedDisk(DiskOptions options, uint64_t seed, EventQueue& events)
      : options_(options), random_(seed), events_(events) {}

  // Changes take effect at once.
  DiskOptions& get_options() { return options_; }
  // Applies to reads, direct writes, and the syncs of other writes.
  BandwidthLimit& get_bandwidth() { return bandwidth_; }
  DiskObserver& get_observer() { return observer_; }

  // No call takes effect or completes between these two.
  void stall() { is_stalled_ = true; }
  void resume();
  uint64_t get_pending_call_count() const { return pending_calls_.size(); }

  bool has_call_of_crashed_process() const;

  // Makes the file `path` a LUN that `other` reaches too. It has no page cache,
  // so the power loss or the failed sync of one machine loses no write to it.
  void share_file(const std::string& path, SimulatedDisk& other);
  // Writes, discards and syncs of `path` fail meanwhile, the pending ones too.
  void set_write_protected(const std::string& path, bool is_protected);

  // Returns null if `path` is not a file.
  SimulatedFile* find_file(const std::string& path);
  // Returns the paths of all files, sorted.
  std::vector<std::string> get_file_paths() const;

  // The following require that no process runs on the machine, except for
  // copy_image(). They cancel the calls in progress.

  // Keeps a random subset of the unsynced sectors and directory changes.
  void lose_power();
  // Returns an independent copy of the current contents.
  Image copy_image() const;
  // Rolls back to `image`, all of which becomes durable.
  void restore_image(const Image& image);
  void wipe() { restore_image({}); }

  // Returns the view of `process`.
  std::unique_ptr<Storage> create_storage(SimulatedProcess& process);

 private:
  class ProcessStorage;
  class OpenFile;
  struct Call;
  static constexpr int kSyncLatencyFactor = 4;
  using Operation = std::function<Result<void>()>;

  // An atomic change to the names: a creation, a removal or a rename.
  struct NameChange {
    void apply_to(Image& image) const;

    std::string removed_path;
    std::string added_path;
    std::shared_ptr<SimulatedFile> file;
  };

  // Runs `operation` after the disk's latency, even if `process` has crashed or
  // is paused by then. An empty `operation` only waits.
  Task<Result<void>> run_call(SimulatedProcess& process, Operation operation,
                              int latency_factor = 1,
                              uint64_t transfer_size = 0);
  void complete_call(const std::shared_ptr<Call>& call);
  void schedule_call(const std::shared_ptr<Call>& call, Duration delay);
  void cancel_calls();

  void change_name(NameChange change);
  Result<void> create_file(const std::string& path);
  Result<void> create_directory(const std::string& path);
  // An empty `target_path` removes the file.
  Result<void> rename_file(const std::string& source_path,
                           const std::string& target_path);
  Result<void> sync_directory(const std::string& path);
  Result<void> check_directory(const std::string& path) const;
  static std::string normalize_path(const std::string& path);
  static std::string get_parent_path(const std::string& path);

  DiskOptions options_;
  Random random_;
  EventQueue& events_;
  DiskObserver observer_;
  BandwidthLimit bandwidth_;
  Image current_names_;
  Image durable_names_;
  std::vector<NameChange> unsynced_name_changes_;
  std::set<const SimulatedFile*> locked_files_;
  std::set<std::string> shared_paths_;
  std::set<std::string> protected_paths_;
  bool is_stalled_ = false;
  std::vector<std::shared_ptr<Call>> stalled_calls_;
  std::vector<std::shared_ptr<Call>> pending_calls_;
};

}  // namespace arenafs
