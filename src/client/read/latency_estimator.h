#pragma once

#include <list>

#include "base/units.h"

namespace arenafs {

// Estimates the latency and the rate of a mount's reads from the array, over
// all servers. Medians keep one slow server from changing either.
class LatencyEstimator {
 public:
  // Requests below this size do not queue behind the others.
  static constexpr uint64_t kBulkSize = 256 * kKiB;

  struct Request {
    uint64_t size;
    // No other request of its class was in flight at its start.
    bool is_first;
    // The value of `delivered_size_` at its start.
    uint64_t delivered_size;
    TimePoint start_time;
  };

  using Position = std::list<Request>::iterator;

  Position start_request(uint64_t size, TimePoint now);
  void end_request(Position position, bool has_succeeded, TimePoint now);

  // Returns how many more bytes of bulk requests the mount's link needs to stay
  // busy. More would only delay its short requests.
  uint64_t get_free_size(TimePoint now) const;
  // Returns the median latency of a short request, or zero.
  Duration get_latency() const;
  // Whether that is so high that the array must be overloaded.
  bool is_congested() const;
  // Whether readers wait for round trips, rather than for the CPU.
  bool is_latency_high() const;
  // Returns the bytes that take as long to transfer as a short read takes. Zero
  // means that no speculation pays: latency is low, or is that of a queue.
  uint64_t get_miss_cost() const;
  uint64_t get_bulk_request_count() const { return bulk_requests_.size(); }
  // Returns the bytes per second of bulk requests.
  double get_rate() const;

 private:
  void record_latency(double seconds);

  // In flight, oldest first.
  std::list<Request> short_requests_;
  std::list<Request> bulk_requests_;
  // Of bulk requests.
  uint64_t delivered_size_ = 0;
  // Each is zero before its first sample.
  double latency_seconds_ = 0;
  // The recent minimum.
  double base_latency_seconds_ = 0;
  double rate_ = 0;
};

}  // namespace arenafs
