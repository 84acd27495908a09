#pragma once

#include <deque>

#include "tests/simulation/cluster.h"

namespace arenafs {

// Mounts that read files on a simulated array, for tests and benchmarks of the
// read path. The calls are not recorded, but every byte is verified.
class ReadRun {
 public:
  struct Options {
    uint64_t server_count = 1;
    // Of each direction.
    Duration min_latency = 2ms;
    Duration max_latency = 10ms;
    uint64_t memory_limit = 512 * kMiB;
    // Also bounds the length of an extent.
    uint64_t arena_size = 64 * kMiB;
    FenceMethod fence = FenceMethod::kNone;
  };
  struct Mount {
    SimulatedProcess& process;
    Client& client;
  };
  struct File {
    InodeId parent_id{};
    std::string name;
    InodeId inode_id{};
    uint64_t size = 0;
  };
  struct Range {
    uint64_t offset = 0;
    uint64_t length = 0;
  };

  explicit ReadRun(Options options);

  Cluster& get_cluster() { return cluster_; }
  Simulation& get_simulation() { return simulation_; }
  Mount& add_mount();
  InodeId create_directory(Mount& mount);
  File create_file(Mount& mount, uint64_t size,
                   InodeId parent_id = kRootInodeId);

  Task<Result<File>> write_file(Mount& mount, uint64_t size,
                                InodeId parent_id = kRootInodeId);
  // Looks up and opens `file`, and reads `ranges` in order.
  Task<Result<void>> read_ranges(Mount& mount, File file,
                                 std::vector<Range> ranges);
  // Reads the whole file in calls of `call_size`.
  Task<Result<void>> read_file(Mount& mount, const File& file,
                               uint64_t call_size = kMiB);

 private:
  const Options options_;
  // Each file repeats it, from an offset that depends on its inode.
  Buffer content_ = Buffer::allocate(2 * kMiB);
  std::deque<Mount> mounts_;
  uint64_t name_count_ = 0;
  Cluster cluster_;
  Simulation& simulation_ = cluster_.get_simulation();
};

}  // namespace arenafs
