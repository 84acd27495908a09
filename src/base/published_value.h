#pragma once

#include <atomic>

namespace arenafs {

// A field that one thread at a time assigns, and that any thread may read.
// Unlike std::atomic, it leaves its struct copyable.
template <typename Value>
class PublishedValue {
 public:
  // NOLINTBEGIN(google-explicit-*)
  PublishedValue(Value value = {}) : value_(value) {}
  operator Value() const { return get(); }
  // NOLINTEND(google-explicit-*)
  PublishedValue(const PublishedValue& other) : value_(other.get()) {}
  PublishedValue& operator=(const PublishedValue& other) {
    value_.store(other.get(), std::memory_order_release);
    return *this;
  }

  Value get() const { return value_.load(std::memory_order_acquire); }

 private:
  std::atomic<Value> value_;
};

}  // namespace arenafs
