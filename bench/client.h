#pragma once

#include <sys/types.h>

#include <atomic>
#include <cstdint>
#include <memory>
#include <optional>
#include <random>
#include <stdexcept>
#include <string>
#include <vector>

#include "bench/content.h"
#include "bench/options.h"

namespace arenafs::bench {

// Every file of the benchmark is under this directory of the mount point.
inline constexpr std::string_view kRootDirectory = "arenafs-bench";

// A path relative to kRootDirectory, and the expected content of that file.
struct FileDescription {
  std::string path;
  uint64_t size = 0;
  ContentId content_id{};
};

FileDescription describe_file(std::string path, uint64_t size,
                              uint64_t version = 0);

// Returns a path in the directory of `path` that is unique for `suffix`.
std::string make_temporary_path(std::string_view path, std::string_view suffix);

// A failed system call, or wrong bytes. Aborts one operation; the runner
// records it and starts the next.
struct OperationError : std::runtime_error {
  OperationError(const std::string& message, size_t mount_index,
                 int error_number, uint64_t wrong_byte_count = 0)
      : std::runtime_error(message),
        mount_index(mount_index),
        error_number(error_number),
        wrong_byte_count(wrong_byte_count) {}

  size_t mount_index;
  int error_number;  // 0 for wrong bytes.
  uint64_t wrong_byte_count;
};

struct TrafficCounters {
  void add_counters(const TrafficCounters& other);

  uint64_t read_byte_count = 0;
  uint64_t written_byte_count = 0;
  // System calls that take a path.
  uint64_t metadata_call_count = 0;
  // Intact results that an already acknowledged mutation had superseded.
  uint64_t stale_result_count = 0;
};

enum class WritePattern {
  kLargeWrites,  // 1 MiB each.
  kDpx,          // 16 KiB to 1 MiB each, log-uniformly distributed.
  kOpenExr,      // As kDpx, then a rewrite of the offset table.
  kScanlines,    // As kOpenExr, with 512 bytes to 64 KiB each.
  kLogLines,     // 40 to 200 bytes each, with no buffering by stdio.
};

// The system calls of one thread. Verifies every byte that it reads.
//
// Not thread-safe. Every method throws OperationError on failure. Each call
// resolves its whole path, so a client continues after a remount.
class Client {
 public:
  // `options` must outlive the client.
  Client(const Options& options, size_t mount_index, std::seed_seq& seed);

  const Options& get_options() const { return options_; }
  size_t get_mount_index() const { return mount_index_; }
  std::mt19937_64& get_random_generator() { return random_generator_; }

  // Returns the counters and resets them.
  TrafficCounters take_counters();
  void add_counters(const TrafficCounters& counters) {
    counters_.add_counters(counters);
  }
  void record_stale_result() { ++counters_.stale_result_count; }

  // Returns a uniformly distributed value in [minimum, maximum].
  uint64_t draw_uniform(uint64_t minimum, uint64_t maximum);
  // Returns a random mount for read-back: another one, if any is eligible.
  size_t draw_reader_index();

  // Opens with O_CREAT | O_TRUNC, writes, calls fsync and closes.
  void write_file(const FileDescription& file, WritePattern pattern);
  // As write_file, but under a temporary name that it then renames.
  void publish_file(const FileDescription& file, WritePattern pattern);
  static std::string get_staging_path(std::string_view path);

  // Reads until end of file. Missing and surplus bytes count as wrong.
  void verify_file(const FileDescription& file, size_t mount_index);
  void verify_file(const FileDescription& file) {
    verify_file(file, mount_index_);
  }
  // Opens `file` once and reads `tile_count` random ranges of 8 to 64 KiB.
  void verify_tiles(const FileDescription& file, size_t tile_count);
  // Returns the version whose content the file holds: at most `max_version`,
  // which is loaded after the read. Requires size < 1 MiB.
  uint64_t identify_version(const std::string& path, uint64_t size,
                            const std::atomic<uint64_t>& max_version);
  void verify_size(const FileDescription& file);
  // Fails with EEXIST if `path` exists.
  void verify_absence(const std::string& path);
  // As verify_absence, with open in place of stat.
  void verify_failed_open(const std::string& path);
  void verify_presence(const std::string& path);

  // Returns nullopt for ENOENT.
  std::optional<uint64_t> get_file_size(const std::string& path);
  std::vector<std::string> list_directory(const std::string& path);
  std::string read_symlink(const std::string& path);

  // These succeed if the new name exists already.
  void create_directory(const std::string& path);
  void create_link(const std::string& old_path, const std::string& new_path);

  // Creates or atomically replaces the symbolic link `path`.
  void publish_symlink(const std::string& target, const std::string& path);
  void change_owner(const std::string& path, uid_t user_id);
  void rename_path(const std::string& old_path, const std::string& new_path);
  void remove_file(const std::string& path);
  void remove_file_if_present(const std::string& path);
  // Removes `path` and everything under it.
  void remove_tree(const std::string& path);

 private:
  class File;

  std::string get_absolute_path(const std::string& path,
                                size_t mount_index) const;
  // Returns the absolute path for one system call, and counts that call.
  std::string resolve_path(const std::string& path, size_t mount_index);
  std::string resolve_path(const std::string& path) {
    return resolve_path(path, mount_index_);
  }
  // Throws if `result` is negative and errno is not `ignored_error_number`.
  void check_result(int64_t result, std::string_view call_name,
                    const std::string& absolute_path,
                    int ignored_error_number = 0) const;
  uint64_t draw_write_size(WritePattern pattern);
  std::span<std::byte> generate_data(ContentId content_id, uint64_t offset,
                                     size_t size);

  const Options& options_;
  size_t mount_index_;
  std::mt19937_64 random_generator_;
  TrafficCounters counters_;
  std::unique_ptr<std::byte[]> allocation_;
  std::span<std::byte> read_buffer_;
  std::span<std::byte> write_buffer_;
};

}  // namespace arenafs::bench
