#pragma once

#include <functional>
#include <map>
#include <memory>

#include "base/identifiers.h"
#include "client/array/transfer_window.h"
#include "runtime/synchronization.h"

namespace arenafs {

// Keeps the bulk writes that a LUN cannot take soon in this mount, where they
// cannot time out, and finds the LUNs that are much slower than another.
class WriteScheduler {
  struct LunQueue;

 public:
  // The right to send one write.
  class Slot {
   public:
    Slot() = default;
    Slot(LunQueue& queue, uint64_t size);
    Slot(Slot&& other) noexcept = default;
    ~Slot();

    bool has_waited() const { return has_waited_; }
    void record_success(bool has_flushed) {
      outcome_ = has_flushed ? TransferWindow::Outcome::kFlushed
                             : TransferWindow::Outcome::kTransferred;
    }

   private:
    friend class WriteScheduler;

    // Shared, because a stopping process destroys its tasks in any order.
    std::shared_ptr<LunQueue> queue_;
    TransferWindow::Position position_;
    bool has_waited_ = false;
    TransferWindow::Outcome outcome_ = TransferWindow::Outcome::kFailed;
  };

  // `on_slow` is called for each LUN that becomes slow, with the period for
  // which it stays so.
  WriteScheduler(Scheduler& scheduler,
                 std::function<void(LunId, Duration)> on_slow)
      : scheduler_(scheduler), on_slow_(std::move(on_slow)) {}

  // Waits in order of arrival.
  Task<Slot> acquire_slot(LunId lun_id, uint64_t size);
  // Counts the LUN as busy, without a wait.
  Slot track_flush(LunId lun_id);

  // Whether new data should avoid the LUN.
  bool is_slow(LunId lun_id) const;
  // Whether the LUN has recently kept up with the fastest one.
  bool is_fast(LunId lun_id) const;
  // Makes `lun_id` slow for as long as `slow_lun_id`.
  void copy_slowness(LunId slow_lun_id, LunId lun_id);
  // Makes no LUN slow for a while, because the others have no space.
  void accept_slow_luns();

 private:
  struct LunQueue : std::enable_shared_from_this<LunQueue> {
    explicit LunQueue(Scheduler& scheduler)
        : window(scheduler), has_room(scheduler) {}

    TransferWindow window;
    Condition has_room;
    uint64_t waiter_count = 0;
    // The consecutive checks that found it both in use and slow.
    int slow_check_count = 0;
    Duration avoidance_period{};
    TimePoint avoidance_expiry = TimePoint::min();
  };

  LunQueue& get_queue(LunId lun_id);
  double find_highest_rate() const;
  void start_checks();
  Task<void> run_checks();
  void check_queue(LunId lun_id, LunQueue& queue, double highest_rate);

  Scheduler& scheduler_;
  std::function<void(LunId, Duration)> on_slow_;
  std::map<LunId, std::shared_ptr<LunQueue>> queues_;
  bool is_checking_ = false;
  TimePoint acceptance_expiry_ = TimePoint::min();
};

}  // namespace arenafs
