#include "block_server/data/slow_storage_monitor.h"

#include "base/counter.h"
#include "block_server/records/records.h"

namespace arenafs::block {
namespace {

constexpr Duration kStallCheckInterval = 250ms;
// The leader moves a LUN after a stall of 1.5 s at the earliest.
constexpr Duration kMinStallDuration = 750ms;
constexpr Duration kMaxMoveDelay = 5s;
// A new owner passes 2 MiB to its device at once (BacklogLimit), which must
// take less than such a stall. Short reads leave the device to the probes.
constexpr uint64_t kTestSize = 2 * kMiB;
constexpr uint64_t kTestReadSize = 128 * kKiB;
constexpr Duration kTestTimeout = 1500ms;
constexpr Duration kTestInterval = 5s;

}  // namespace

Task<void> SlowStorageMonitor::run_checks() {
  TimePoint suspicion_expiry = TimePoint::min();
  while (true) {
    co_await scheduler_.sleep_for(is_slow_ ? kTestInterval
                                           : kStallCheckInterval);
    const TimePoint now = scheduler_.get_time();
    if (is_owner_()) {
      is_slow_ = false;
      if (disk_.get_probe_idle_duration() >= kMinStallDuration)
        suspicion_expiry = now + kMaxMoveDelay;
    } else if (is_slow_ || now < suspicion_expiry) {
      suspicion_expiry = TimePoint::min();
      const bool has_passed = co_await test_throughput();
      is_slow_ = !has_passed;
      if (is_slow_) COUNT_EVENT("block.throughput_test_failed");
    }
  }
}

Task<bool> SlowStorageMonitor::test_throughput() {
  const Buffer buffer = Buffer::allocate(kTestReadSize);
  const TimePoint deadline = scheduler_.get_time() + kTestTimeout;
  for (uint64_t offset = 0; offset < kTestSize; offset += kTestReadSize) {
    const Result<void> result = co_await disk_.read_uncached(
        kReservedAreaSize + offset, buffer.get_span());
    if (result.has_error()) break;
    if (scheduler_.get_time() > deadline) co_return false;
  }
  co_return true;
}

}  // namespace arenafs::block
