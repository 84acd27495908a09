#pragma once

#include <absl/base/optimization.h>

#include <array>
#include <atomic>
#include <cstdint>

namespace arenafs {

// Passes calls from the holder of a lock to threads that do not hold it, and
// back. `Call` has a member `Call* next_completed`.
template <typename Call>
class CallQueue {
 public:
  static constexpr uint64_t kCapacity = 1024;

  // An upper bound if the lock is held, otherwise an estimate.
  uint64_t get_size() const {
    const uint64_t head = head_.load(std::memory_order_acquire);
    return tail_.load(std::memory_order_acquire) - head;
  }

  // Requires the lock, and get_size() < kCapacity.
  void push(Call* call) {
    const uint64_t tail = tail_.load(std::memory_order_relaxed);
    slots_[tail % kCapacity].store(call, std::memory_order_relaxed);
    tail_.store(tail + 1, std::memory_order_release);
  }

  // Returns the oldest call, or null.
  Call* pop() {
    uint64_t head = head_.load(std::memory_order_acquire);
    while (head != tail_.load(std::memory_order_acquire)) {
      Call* call = slots_[head % kCapacity].load(std::memory_order_relaxed);
      if (head_.compare_exchange_weak(head, head + 1)) return call;
    }
    return nullptr;
  }

  // `call` must not be accessed afterwards.
  void push_completed(Call* call) {
    call->next_completed = completed_.load(std::memory_order_relaxed);
    while (!completed_.compare_exchange_weak(call->next_completed, call)) {
    }
  }

  bool has_completed() const {
    return completed_.load(std::memory_order_relaxed) != nullptr;
  }

  // Returns the completed calls as a list, oldest first.
  Call* take_completed() {
    Call* oldest = nullptr;
    Call* call = has_completed() ? completed_.exchange(nullptr) : nullptr;
    while (call != nullptr) {
      Call* older = call->next_completed;
      call->next_completed = oldest;
      oldest = call;
      call = older;
    }
    return oldest;
  }

  // No other thread may use the queue meanwhile.
  void clear() {
    head_ = tail_.load();
    completed_ = nullptr;
  }

 private:
  ABSL_CACHELINE_ALIGNED std::atomic<uint64_t> head_ = 0;
  ABSL_CACHELINE_ALIGNED std::atomic<uint64_t> tail_ = 0;
  ABSL_CACHELINE_ALIGNED std::atomic<Call*> completed_ = nullptr;
  ABSL_CACHELINE_ALIGNED std::array<std::atomic<Call*>, kCapacity> slots_{};
};

}  // namespace arenafs
