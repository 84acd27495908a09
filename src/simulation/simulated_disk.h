#pragma once

#include <functional>
#include <map>
#include <memory>
#include <string>
#include <vector>

#include "runtime/storage.h"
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
  DiskObserver& get_observer() { return observer_; }

  // No call takes effect or completes between these two.
  void stall() { is_stalled_ = true; }
  void resume();
  uint64_t get_pending_call_count() const { return pending_call_count_; }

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
  using Operation = std::function<Result<void>()>;

  // An atomic change to the names: a creation, a removal or a rename.
  struct NameChange {
    void apply_to(Image& image) const;

    std::string removed_path;
    std::string added_path;
    std::shared_ptr<SimulatedFile> file;
  };

  // Runs `operation` after the disk's latency, even if `process` has crashed or
  // is paused by then.
  Task<Result<void>> run_call(SimulatedProcess& process, int latency_factor,
                              Operation operation);
  void complete_call(const std::shared_ptr<Call>& call);
  void change_name(NameChange change);
  void sync_names(const std::string& directory);
  bool is_directory(const std::string& path) const;

  DiskOptions options_;
  Random random_;
  EventQueue& events_;
  DiskObserver observer_;
  Image current_names_;
  Image durable_names_;
  std::vector<NameChange> unsynced_name_changes_;
  // A lock is held while its token has an owner: the open file, or a call in
  // progress on it.
  std::map<const SimulatedFile*, std::weak_ptr<void>> lock_tokens_;
  bool is_stalled_ = false;
  std::vector<std::shared_ptr<Call>> stalled_calls_;
  uint64_t pending_call_count_ = 0;
  // A call that was issued in an earlier epoch is cancelled.
  uint64_t power_epoch_ = 0;
};

}  // namespace arenafs
