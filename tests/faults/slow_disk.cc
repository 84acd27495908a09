// An LD_PRELOAD library that limits the writes of a process to
// $ARENAFS_DISK_BYTES_PER_SECOND. Calls complete in the order of their arrival.
// With $ARENAFS_DISK_MODE=cached, a write reaches the disk only in fdatasync.
// With $ARENAFS_DISK_RATE_DIRECTORY, the limit is instead the number in that
// directory's file PID, if it exists, and it applies to reads as well.

#include <fcntl.h>
#include <sys/stat.h>
#include <sys/syscall.h>
#include <unistd.h>

#include <algorithm>
#include <chrono>
#include <cstdlib>
#include <fstream>
#include <map>
#include <mutex>
#include <string>
#include <thread>

namespace {

using Clock = std::chrono::steady_clock;

const char* get_rate_directory() {
  return secure_getenv("ARENAFS_DISK_RATE_DIRECTORY");
}

// Zero means no limit.
int64_t read_rate() {
  if (get_rate_directory() == nullptr) {
    return std::stoll(secure_getenv("ARENAFS_DISK_BYTES_PER_SECOND"));
  }
  int64_t bytes_per_second = 0;
  std::ifstream(get_rate_directory() + ("/" + std::to_string(getpid()))) >>
      bytes_per_second;
  return bytes_per_second;
}

// Returns the time at which the disk has transferred another `byte_count`
// bytes.
Clock::time_point enqueue_transfer(size_t byte_count) {
  const int64_t bytes_per_second = read_rate();
  if (bytes_per_second == 0) return {};
  static std::mutex mutex;
  static Clock::time_point idle_time;
  const std::lock_guard lock(mutex);
  idle_time =
      std::max(idle_time, Clock::now()) +
      Clock::duration(std::chrono::seconds(byte_count)) / bytes_per_second;
  return idle_time;
}

bool is_cached() {
  return std::string(secure_getenv("ARENAFS_DISK_MODE")) == "cached";
}

// Both maps are by the offset of a write.
struct PageCache {
  std::map<off_t, size_t> dirty_sizes;
  std::map<off_t, Clock::time_point> writeback_end_times;
};
std::mutex page_cache_mutex;
std::map<ino_t, PageCache> page_caches;

// Returns `function`'s result for the page cache of `descriptor`'s file.
auto access_page_cache(int descriptor, auto function) {
  struct stat status {};
  fstat(descriptor, &status);
  const std::lock_guard lock(page_cache_mutex);
  return function(page_caches[status.st_ino]);
}

// Pipes and the files of /proc have no size.
void delay_read(int descriptor, size_t byte_count) {
  struct stat status {};
  if (get_rate_directory() != nullptr && fstat(descriptor, &status) == 0 &&
      status.st_size > 0) {
    std::this_thread::sleep_until(enqueue_transfer(byte_count));
  }
}

}  // namespace

// The parameter names of the C library are reserved identifiers.
// NOLINTNEXTLINE(readability-inconsistent-declaration-parameter-name)
extern "C" ssize_t pwrite(int descriptor, const void* data, size_t size,
                          off_t offset) {
  if (is_cached()) {
    access_page_cache(descriptor, [&](PageCache& cache) {
      cache.dirty_sizes[offset] = size;
    });
  } else {
    std::this_thread::sleep_until(enqueue_transfer(size));
  }
  return syscall(SYS_pwrite64, descriptor, data, size, offset);
}

// NOLINTNEXTLINE(readability-inconsistent-declaration-parameter-name)
extern "C" int fdatasync(int descriptor) {
  std::this_thread::sleep_until(
      access_page_cache(descriptor, [](PageCache& cache) {
        Clock::time_point end_time;
        for (const auto& [offset, size] : cache.dirty_sizes) {
          end_time = cache.writeback_end_times[offset] = enqueue_transfer(size);
        }
        cache.dirty_sizes.clear();
        return end_time;
      }));
  return static_cast<int>(syscall(SYS_fdatasync, descriptor));
}

// NOLINTNEXTLINE(readability-inconsistent-declaration-parameter-name)
extern "C" ssize_t pread(int descriptor, void* data, size_t size,
                         off_t offset) {
  delay_read(descriptor, size);
  return syscall(SYS_pread64, descriptor, data, size, offset);
}

// NOLINTNEXTLINE(readability-inconsistent-declaration-parameter-name)
extern "C" ssize_t splice(int source, loff_t* source_offset, int target,
                          loff_t* target_offset, size_t size, unsigned flags) {
  delay_read(source, size);
  return syscall(SYS_splice, source, source_offset, target, target_offset, size,
                 flags);
}

// NOLINTNEXTLINE(readability-inconsistent-declaration-parameter-name)
extern "C" int sync_file_range(int descriptor, off_t offset, off_t length,
                               unsigned /*flags*/) {
  std::this_thread::sleep_until(
      access_page_cache(descriptor, [&](PageCache& cache) {
        const auto& end_times = cache.writeback_end_times;
        const auto next = end_times.lower_bound(offset + length);
        return next == end_times.begin() ? Clock::time_point()
                                         : std::prev(next)->second;
      }));
  return 0;
}
