#pragma once

#include <deque>

#include "tests/simulation/cluster.h"

namespace arenafs {

// Writers and readers on a simulated array with limited bandwidth.
// The calls are not recorded, because their data is too large for the model.
class OverloadRun {
 public:
  struct Mount {
    SimulatedProcess& process;
    Client& client;
    // Accepted by write(), and returned by read().
    uint64_t written_size = 0;
    uint64_t read_size = 0;
  };
  struct Statistics {
    std::string first_error;
    Duration max_short_read_latency{};
    uint64_t short_read_count = 0;
    uint64_t frame_count = 0;
    uint64_t dropped_frame_count = 0;
    Duration max_render_duration{};
    uint64_t rendered_frame_count = 0;
  };

  // With a fence method, every server has a path to every LUN.
  OverloadRun(uint64_t server_count, uint64_t luns_per_server, bool direct_io,
              FenceMethod fence = FenceMethod::kNone);

  Cluster& get_cluster() { return cluster_; }
  const Statistics& get_statistics() const { return statistics_; }
  InodeId create_file(uint64_t size, Mount& mount);
  // Creates the files of start_player() and start_renders(). Call it before
  // limiting the array.
  void create_frames(uint64_t frame_count, uint64_t frame_size);
  Mount& add_mount(bool has_priority = false);
  void limit_disk(uint64_t server_index, uint64_t bytes_per_second);
  void limit_link(const std::string& machine_name, uint64_t bytes_per_second);

  // Each of these runs until stop_load(). A writer creates files of
  // `file_size`. The readers open the input file, and never hit a cache.
  void start_writers(Mount& mount, uint64_t writer_count, uint64_t file_size);
  void start_streaming_readers(Mount& mount, uint64_t reader_count);
  // Reads 64 KiB every 100 ms, until all other tasks have ended.
  void start_short_reader(Mount& mount);
  // Reads 24 frames per second. One that takes over 250 ms is dropped.
  void start_player(Mount& mount);
  // Starts a frame of `farm` every `interval`, on each mount in turn. It reads
  // tiles of the files of create_frames(), and one of them whole. Then it
  // writes a file of their size, which another mount reads.
  void start_renders(Duration interval);

  void advance_clock(Duration duration) { simulation_.advance_clock(duration); }
  // Waits until every file is closed.
  void stop_load();
  // Of all mounts.
  uint64_t get_transferred_size() const;

 private:
  void start_task(Mount& mount, Task<Result<void>> task);
  Task<void> run_task(Task<Result<void>> task);
  Task<Result<InodeId>> write_file(Mount& mount, uint64_t size);
  Task<Result<void>> write_files(Mount& mount, uint64_t file_size);
  // Opens the file, and reads and verifies the range in calls of `call_size`.
  Task<Result<void>> read_range(Mount& mount, InodeId inode_id, uint64_t offset,
                                uint64_t size, uint64_t call_size);
  Task<Result<void>> stream_input(Mount& mount, uint64_t offset);
  Task<Result<void>> read_short_ranges(Mount& mount);
  Task<Result<void>> play_frames(Mount& mount);
  Task<Result<void>> play_frame(Mount& mount, InodeId inode_id);
  Task<Result<void>> render_frames(Duration interval);
  Task<Result<void>> render_frame(Mount& mount);
  Task<Result<void>> verify_frame(Mount& mount, InodeId inode_id,
                                  Duration start_time);

  // Every MiB of every file has this content.
  Buffer content_ = Buffer::allocate(kMiB);
  Statistics statistics_;
  std::deque<Mount> mounts_;
  InodeId input_id_{};
  std::vector<InodeId> frame_ids_;
  uint64_t frame_size_ = 0;
  uint64_t file_count_ = 0;
  uint64_t task_count_ = 0;
  bool is_stopping_ = false;
  Cluster cluster_;
  Simulation& simulation_ = cluster_.get_simulation();
};

}  // namespace arenafs
