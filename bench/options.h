#pragma once

#include <cstdint>
#include <set>
#include <string>
#include <vector>

namespace arenafs::bench {

inline constexpr uint64_t kKibibyte = 1024;
inline constexpr uint64_t kMebibyte = 1024 * kKibibyte;
inline constexpr uint64_t kGibibyte = 1024 * kMebibyte;

// The command line. main.cc describes and validates each field.
struct Options {
  std::vector<std::string> mount_points;
  std::set<size_t> excluded_reader_indexes;
  std::string manifest_path;
  double duration_seconds = 60;
  double timeout_seconds = 90;
  double operations_per_second = 0;  // 0 selects a closed loop.
  uint64_t seed = 1;
  size_t threads_per_mount = 4;
  bool is_fsync_omitted = false;
  // Files are read and written with fread and fwrite. Only jobs set it.
  bool is_stdio_used = false;
  size_t busy_thread_count = 0;
  bool is_prepare_only = false;
  bool is_json = false;

  uint64_t input_size = 2 * kGibibyte;
  size_t module_count = 1024;

  uint64_t min_frame_size = 1'000'000;
  uint64_t max_frame_size = 40'000'000;
  size_t retained_frame_count = 2;

  uint64_t playback_frame_size = 12'750'000;  // 2K DPX at 10 bits.
  size_t sequence_count = 2;
  bool is_farm_included = false;

  size_t retained_entry_count = 128;

  uint64_t stream_size = 3 * kGibibyte;
};

}  // namespace arenafs::bench
