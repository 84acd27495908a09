#pragma once

#include <cstdint>
#include <string>

namespace arenafs::member_bench {

// What the extent of a populated file refers to.
enum class ExtentMode {
  // Its own data.
  kWritten,
  // One extent per worker, shared by its files. The array stays nearly empty.
  kShared,
  // Its own range, which is never written. Reads and scrubs report damage.
  kUnwritten,
};

struct Options {
  std::string workload;
  // Members are named PREFIX-INDEX. Concurrent runs need different prefixes.
  std::string name_prefix = "member";
  uint64_t member_count = 64;
  uint64_t runtime_count = 8;
  // The concurrent calls of one member.
  uint64_t worker_count = 16;
  // Of all workers together. Zero selects a closed loop.
  double calls_per_second = 0;
  double hot_share = 0;
  double warmup_seconds = 1;
  double duration_seconds = 5;
  uint64_t file_size = 1000;
  // For `populate`.
  uint64_t file_count = 100000;
  ExtentMode extent_mode = ExtentMode::kWritten;
  // For `poll`. Writers always run in a closed loop.
  uint64_t writer_count = 4;
};

}  // namespace arenafs::member_bench
