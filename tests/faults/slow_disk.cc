// An LD_PRELOAD library that limits the writes of a process to
// $ARENAFS_DISK_BYTES_PER_SECOND. Calls complete in the order of their arrival.
// With $ARENAFS_DISK_MODE=cached, a write reaches the disk only in fdatasync.

#include <sys/stat.h>
#include <sys/syscall.h>
#include <unistd.h>

#include <algorithm>
#include <chrono>
#include <cstdlib>
#include <map>
#include <mutex>
#include <string>
#include <thread>

namespace {

using Clock = std::chrono::steady_clock;

// Returns the time at which the disk has written another `byte_count` bytes.
Clock::time_point enqueue_write(size_t byte_count) {
  static const int64_t bytes_per_second =
      std::stoll(secure_getenv("ARENAFS_DISK_BYTES_PER_SECOND"));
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
    std::this_thread::sleep_until(enqueue_write(size));
  }
  return syscall(SYS_pwrite64, descriptor, data, size, offset);
}

// NOLINTNEXTLINE(readability-inconsistent-declaration-parameter-name)
extern "C" int fdatasync(int descriptor) {
  std::this_thread::sleep_until(
      access_page_cache(descriptor, [](PageCache& cache) {
        Clock::time_point end_time;
        for (const auto& [offset, size] : cache.dirty_sizes) {
          end_time = cache.writeback_end_times[offset] = enqueue_write(size);
        }
        cache.dirty_sizes.clear();
        return end_time;
      }));
  return static_cast<int>(syscall(SYS_fdatasync, descriptor));
}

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
