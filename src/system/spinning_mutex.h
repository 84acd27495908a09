#pragma once

#include <atomic>
#include <mutex>

namespace arenafs {

// Call it in each iteration of a spin loop.
inline void pause_cpu() {
#if defined(__x86_64__)
  __builtin_ia32_pause();
#endif
}

// A mutex that spins for about 50 microseconds before it sleeps. Critical
// sections are shorter than that, and waking a thread takes longer.
class SpinningMutex {
 public:
  void lock() {
    if (!try_lock_spinning()) mutex_.lock();
    is_locked_.store(true, std::memory_order_relaxed);
  }

  void unlock() {
    is_locked_.store(false, std::memory_order_relaxed);
    mutex_.unlock();
  }

 private:
  static constexpr int kSpinCount = 2000;

  bool try_lock_spinning() {
    for (int iteration = 0; iteration < kSpinCount; ++iteration) {
      if (!is_locked_.load(std::memory_order_relaxed) && mutex_.try_lock()) {
        return true;
      }
      pause_cpu();
    }
    return false;
  }

  std::mutex mutex_;
  // A hint that lets waiters spin without writing to the cache line.
  std::atomic<bool> is_locked_ = false;
};

}  // namespace arenafs
