#pragma once

#include <condition_variable>
#include <deque>
#include <functional>
#include <mutex>
#include <thread>
#include <vector>

namespace arenafs {

// Runs each function at once on a thread that does nothing else, so that it may
// block for any time. The caller bounds their number. One thread at a time may
// call the methods.
class BlockingPool {
 public:
  ~BlockingPool() { join_threads(); }

  // Returns false if no thread is idle and none can be started.
  bool try_run(std::function<void()> function);
  // Waits for every function. The pool can be used again afterwards.
  void join_threads();

 private:
  void run_thread();

  std::vector<std::thread> threads_;
  // Guards the following members.
  std::mutex mutex_;
  std::condition_variable changed_;
  std::deque<std::function<void()>> functions_;
  size_t running_count_ = 0;
  bool is_stopping_ = false;
};

}  // namespace arenafs
