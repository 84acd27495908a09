#include "system/blocking_pool.h"

#include <system_error>

namespace arenafs {

bool BlockingPool::try_run(std::function<void()> function) {
  {
    const std::lock_guard lock(mutex_);
    try {
      if (running_count_ + functions_.size() == threads_.size()) {
        threads_.emplace_back([this] { run_thread(); });
      }
    } catch (const std::system_error&) {
      return false;
    }
    functions_.push_back(std::move(function));
  }
  changed_.notify_one();
  return true;
}

void BlockingPool::join_threads() {
  {
    const std::lock_guard lock(mutex_);
    is_stopping_ = true;
  }
  changed_.notify_all();
  for (std::thread& thread : threads_) thread.join();
  threads_.clear();
  is_stopping_ = false;
}

void BlockingPool::run_thread() {
  std::unique_lock lock(mutex_);
  while (true) {
    changed_.wait(lock, [this] { return is_stopping_ || !functions_.empty(); });
    if (functions_.empty()) return;
    const std::function<void()> function = std::move(functions_.front());
    functions_.pop_front();
    ++running_count_;
    lock.unlock();
    function();
    lock.lock();
    --running_count_;
  }
}

}  // namespace arenafs
