#pragma once

#include <functional>
#include <map>
#include <memory>
#include <string>
#include <vector>

#include "base/identifiers.h"
#include "client/array/transfer_window.h"
#include "runtime/synchronization.h"

namespace arenafs {

// Keeps the bulk writes that a block server cannot take soon in this mount,
// where they cannot time out, and finds the servers that are much slower than
// another. The LUNs of a server share one window, because they share its link
// and often a disk.
class WriteScheduler {
  struct ServerQueue;

 public:
  // The right to send one write.
  class Slot {
   public:
    Slot() = default;
    Slot(ServerQueue& queue, LunId lun_id, uint64_t size);
    Slot(Slot&& other) noexcept = default;
    ~Slot();

    bool has_waited() const { return has_waited_; }
    void record_success(bool has_flushed_others) {
      outcome_ = has_flushed_others ? TransferWindow::Outcome::kFlushed
                                    : TransferWindow::Outcome::kTransferred;
    }

   private:
    friend class WriteScheduler;

    // Shared, because a stopping process destroys its tasks in any order.
    std::shared_ptr<ServerQueue> queue_;
    TransferWindow* lun_meter_ = nullptr;
    TransferWindow::Position position_;
    TransferWindow::Position lun_position_;
    bool has_waited_ = false;
    TransferWindow::Outcome outcome_ = TransferWindow::Outcome::kFailed;
  };

  // Receives the name of a server that has become slow, and the period for
  // which to avoid its slow LUNs.
  using SlowServerHandler = std::function<void(const std::string&, Duration)>;

  // Receives the name of such a server if its pending writes would take much
  // longer than sending them elsewhere.
  using StuckWriteHandler = std::function<void(const std::string&)>;

  WriteScheduler(Scheduler& scheduler, SlowServerHandler on_slow,
                 StuckWriteHandler on_stuck)
      : scheduler_(scheduler),
        on_slow_(std::move(on_slow)),
        on_stuck_(std::move(on_stuck)) {}

  // Waits in order of arrival.
  Task<Slot> acquire_slot(std::string server_name, LunId lun_id, uint64_t size);
  // Counts the server as busy, without a wait.
  Slot track_flush(const std::string& server_name, LunId lun_id);

  // Returns the bytes that may be in flight to the server.
  uint64_t get_window_size(const std::string& server_name) const;
  // Returns the time until the server has acknowledged `unwritten_size` bytes,
  // which must include those in flight. An unknown server counts as a
  // typical one, and the estimate of an idle one converges to that.
  Duration estimate_duration(std::string_view server_name,
                             uint64_t unwritten_size) const;
  // Whether the LUN is known to answer much sooner than another of its server.
  bool is_lun_fast(const std::string& server_name, LunId lun_id);
  // Finds no slow server for a while, because the others have no space.
  void accept_slow_servers();

 private:
  struct ServerQueue : std::enable_shared_from_this<ServerQueue> {
    explicit ServerQueue(Scheduler& scheduler)
        : scheduler(scheduler), window(scheduler), has_room(scheduler) {}

    Scheduler& scheduler;
    TransferWindow window;
    // Only their estimates are used.
    std::map<LunId, TransferWindow> lun_meters;
    Condition has_room;
    // Of the writes that wait for room.
    uint64_t waiting_size = 0;
    // The consecutive checks that found it both in use and slow.
    int slow_check_count = 0;
    // The same, compared with the typical rate instead of the highest.
    int below_typical_count = 0;
    // Whether that count reached its threshold in the last avoidance period.
    // Otherwise a repeated write would gain little on a typical server.
    bool should_repeat_writes = false;
    Duration avoidance_period{};
    TimePoint avoidance_expiry = TimePoint::min();
  };

  ServerQueue& get_queue(const std::string& server_name);
  // The servers that are not avoided, the most recently answering first.
  using RateList = std::vector<std::pair<const ServerQueue*, double>>;
  RateList list_recent_rates() const;
  // Returns the median of the first `rates` of at least `min_rate`, other than
  // that of `excluded`, or zero. Older rates lack the present queue on the
  // mount's own link.
  static double find_typical_rate(const RateList& rates,
                                  const ServerQueue* excluded, double min_rate);
  // Returns the highest of the first `rates` and of those sampled within the
  // latency of `excluded`, other than its own, or zero.
  double find_highest_rate(const RateList& rates,
                           const ServerQueue& excluded) const;
  void start_checks();
  Task<void> run_checks();
  void check_queue(const std::string& server_name, ServerQueue& queue,
                   const RateList& rates);
  static bool has_stuck_writes(ServerQueue& queue);

  Scheduler& scheduler_;
  SlowServerHandler on_slow_;
  StuckWriteHandler on_stuck_;
  std::map<std::string, std::shared_ptr<ServerQueue>, std::less<>> queues_;
  // Of a server at the last check, in bytes per second. Zero if unknown.
  double typical_rate_ = 0;
  bool is_checking_ = false;
  TimePoint acceptance_expiry_ = TimePoint::min();
};

}  // namespace arenafs
