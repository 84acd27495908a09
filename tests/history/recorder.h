#pragma once

#include <chrono>
#include <cstdint>
#include <filesystem>
#include <stop_token>
#include <string>

namespace arenafs::history {

struct RecorderOptions {
  // An existing directory inside the file system under test. Its path must not
  // exist while the file system is unmounted.
  std::filesystem::path test_directory;
  // Receives one file per group and thread: GROUP.RECORDER.THREAD.
  std::filesystem::path output_directory;
  std::string node;
  // Unique among the recorders of one history.
  uint16_t recorder_id = 0;
  uint64_t seed = 1;
  int thread_count = 3;
  // Every recorder of one history needs the same three values.
  uint64_t concurrent_group_count = 3;
  std::chrono::seconds group_lifetime{30};
  bool uses_realtime_clock = false;
  // For a recorder that gets killed, whose write could leave a part of a chunk.
  bool skips_large_writes = false;
  // The longest random delay between two calls of a thread.
  std::chrono::microseconds max_delay{1000};
};

// Both throw std::runtime_error if the history cannot be written.

// Runs and records random operations until a stop is requested. A thread whose
// call fails with an unknown outcome waits until the file system answers again.
void record_workload(const RecorderOptions& options,
                     const std::stop_token& stop_token);

// Lists, stats and reads every path of every group.
void record_final_reads(const RecorderOptions& options);

}  // namespace arenafs::history
