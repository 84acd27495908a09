#pragma once

#include <algorithm>
#include <cstdint>
#include <functional>
#include <utility>

#include "runtime/synchronization.h"

namespace arenafs {

// Accounts for one kind of buffer. Users test is_exhausted() before they
// allocate, so the total can exceed the limit by one allocation per user.
class MemoryBudget {
 public:
  // Counts against the budget until it is destroyed.
  class Charge {
   public:
    Charge(MemoryBudget& budget, uint64_t size) : budget_(budget), size_(size) {
      budget_.used_size_ += size_;
      budget_.max_idle_size_ += size_;
      if (budget_.on_charge_) budget_.on_charge_();
    }
    Charge(Charge&& other) noexcept
        : budget_(other.budget_), size_(std::exchange(other.size_, 0)) {}
    ~Charge() {
      budget_.used_size_ -= size_;
      budget_.notify_if_available();
    }

   private:
    MemoryBudget& budget_;
    uint64_t size_;
  };

  // Lowers the limit by memory that is freed only after its owner has passed
  // is_exhausted(). A quarter of the limit remains, so that it can pass.
  class Deduction {
   public:
    Deduction(MemoryBudget& budget, uint64_t size)
        : budget_(budget), size_(size) {
      budget_.deducted_size_ += size_;
    }
    Deduction(const Deduction&) = delete;
    ~Deduction() {
      budget_.deducted_size_ -= size_;
      if (budget_.can_deduct()) budget_.deductible_.notify_all();
      budget_.notify_if_available();
    }

   private:
    MemoryBudget& budget_;
    uint64_t size_;
  };

  MemoryBudget(Scheduler& scheduler, uint64_t limit)
      : limit_(limit), available_(scheduler), deductible_(scheduler) {}

  uint64_t get_limit() const {
    return limit_ - std::min(deducted_size_, get_max_deduction());
  }
  void set_limit(uint64_t limit) {
    limit_ = limit;
    if (can_deduct()) deductible_.notify_all();
    notify_if_available();
  }
  bool is_exhausted() const { return used_size_ >= get_limit(); }
  uint64_t get_used_size() const { return used_size_ + deducted_size_; }
  void set_charge_observer(std::function<void()> on_charge) {
    on_charge_ = std::move(on_charge);
  }
  // Notified when the budget is no longer exhausted.
  Condition& get_condition() { return available_; }

  // Bounds the memory whose release nobody has started: the last argument of
  // set_idle_size(), and every Charge since.
  uint64_t get_max_idle_size() const { return max_idle_size_; }
  void set_idle_size(uint64_t size) { max_idle_size_ = size; }

  // Whether another Deduction would still lower the limit. Its owner must not
  // accept more data otherwise, or the total would be unbounded.
  bool can_deduct() const { return deducted_size_ < get_max_deduction(); }
  // Notified when can_deduct() becomes true.
  Condition& get_deduction_condition() { return deductible_; }

 private:
  uint64_t get_max_deduction() const { return limit_ / 4 * 3; }
  void notify_if_available() {
    if (!is_exhausted()) available_.notify_all();
  }

  uint64_t limit_;
  uint64_t deducted_size_ = 0;
  uint64_t used_size_ = 0;
  uint64_t max_idle_size_ = 0;
  Condition available_;
  Condition deductible_;
  std::function<void()> on_charge_;
};

}  // namespace arenafs
