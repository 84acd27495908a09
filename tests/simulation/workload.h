#pragma once

#include "tests/simulation/cluster.h"
#include "tests/simulation/recorded_client.h"

namespace arenafs {

struct WorkloadOptions {
  uint64_t workers_per_client = 2;
  uint64_t directory_count = 1;
  uint64_t names_per_directory = 3;
  uint64_t max_write_length = 32 * kKiB;
  // Of explicit offsets. Appends can exceed it.
  uint64_t max_file_offset = 128 * kKiB;
  // A worker issues up to this many calls in a row, then sleeps.
  uint64_t max_burst_length = 20;
  Duration max_sleep_duration = 2s;
};

// Random, contended calls from every client. Each run draws its own weight for
// each kind of call, and leaves some kinds out.
class Workload {
 public:
  // Creates the directories, and starts workers on every current and future
  // client. Requires live clients. Must outlive the cluster's tasks' execution.
  Workload(Cluster& cluster, WorkloadOptions options);

  // Called before each call, from a task of `node`.
  void set_call_observer(std::function<void(Node&)> observer) {
    on_call_ = std::move(observer);
  }
  // Makes each worker close its files and end after its current call.
  void stop() { is_stopped_ = true; }
  bool has_running_worker() const;
  const std::vector<InodeId>& get_directories() const { return directories_; }
  const std::vector<std::string>& get_names() const { return names_; }

 private:
  class Worker;

  void start_workers(Node& node);

  Cluster& cluster_;
  WorkloadOptions options_;
  Random random_;
  // Each element selects a kind of call. Repetition is weight.
  std::vector<size_t> step_indexes_;
  std::vector<InodeId> directories_;
  std::vector<std::string> names_;
  std::function<void(Node&)> on_call_;
  bool is_stopped_ = false;
  // Each running worker holds a reference.
  std::shared_ptr<int> worker_token_ = std::make_shared<int>();
};

}  // namespace arenafs
