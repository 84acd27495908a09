#include "client/array/allocator.h"

#include <algorithm>
#include <bit>
#include <tuple>

#include "base/counter.h"
#include "protocol/extent_format.h"

namespace arenafs {
namespace {

// Two grants spread one stream over two LUNs, and hide an acquisition.
constexpr size_t kMinGrantCount = 2;
// Without striping, and after kIdleTimeout.
constexpr size_t kMaxGrantCount = 4;
constexpr Duration kIdleTimeout = 30s;
// With more servers than grants, a grant is replaced after this many extents on
// average. The number is random, so that the replacements do not coincide.
constexpr uint64_t kExtentsPerGrant = 64;
// A stripe has up to this fraction of its file offset, so striping adds at most
// 128 extents to a file.
constexpr uint64_t kStripeOffsetDivisor = 32;
// Two extents, so that one is sent while the other is flushed.
constexpr uint64_t kFullQueueSize = 24 * kMiB;
// If every grant has such a queue, a server without one of them may be idle.
constexpr uint64_t kBusyQueueSize = 4 * kMiB;
// About twice what a link of 300 MB/s carries during one write. See
// journal/write-path.md.
constexpr uint64_t kLinkQueueSize = 8 * kMiB;
constexpr uint64_t kPrefetchThreshold = 64 * kMiB;
constexpr Duration kPrefetchBackoff = 1s;
// After this wait for space elsewhere, slow LUNs are used. It leaves the leader
// the time to purge the trash.
constexpr Duration kSlowLunDelay = 2s;
constexpr Duration kProlongedShortage = 200ms;

struct FreeRange {
  uint64_t address = 0;
  uint64_t length = 0;
};

// Returns the first range of at least `length`, or else the longest.
FreeRange find_range(const RangeSet& ranges, uint64_t length) {
  FreeRange best;
  for (const auto& [start, end] : ranges.get_ranges()) {
    if (end - start > best.length) best = {start, end - start};
    if (best.length >= length) return {best.address, length};
  }
  return best;
}

}  // namespace

Allocator::Reservation::Reservation(Allocator& allocator,
                                    std::shared_ptr<Grant> grant,
                                    uint64_t address, uint64_t length)
    : allocator_(allocator),
      grant_(std::move(grant)),
      address_(address),
      length_(length) {
  grant_->free_ranges.erase(address, length);
  ++grant_->reservation_count;
}

Allocator::Reservation::~Reservation() {
  if (!grant_) return;
  set_queued_size(0);
  set_unwritten_size(0);
  if (--grant_->reservation_count == 0) allocator_.grant_idle_.notify_all();
}

GrantEpoch Allocator::Reservation::get_epoch() const { return grant_->epoch; }

void Allocator::Reservation::shrink(uint64_t length) {
  CHECK(length <= length_);
  grant_->free_ranges.insert(address_ + length, length_ - length);
  length_ = length;
  allocator_.space_changed_.notify_all();
}

void Allocator::Reservation::set_queued_size(uint64_t size) {
  if (size < queued_size_) allocator_.space_changed_.notify_all();
  grant_->queued_size += size - std::exchange(queued_size_, size);
}

void Allocator::Reservation::set_unwritten_size(uint64_t size) {
  if (size < unwritten_size_) allocator_.space_changed_.notify_all();
  grant_->unwritten_size += size - std::exchange(unwritten_size_, size);
}

void Allocator::Reservation::retire_grant() {
  grant_->is_retired = true;
  allocator_.space_changed_.notify_all();
}

Allocator::Allocator(Runtime& runtime, Membership& membership,
                     MetadataClient& metadata, ArrayClient& array)
    : runtime_(runtime),
      membership_(membership),
      metadata_(metadata),
      array_(array) {
  runtime_.spawn(run_releaser());
}

Task<Result<void>> Allocator::wait_for_space(Operation operation) {
  const uint64_t initial_shortage_count = shortage_count_;
  while (!has_space()) {
    CO_RETURN_IF_ERROR(
        co_await request_space(operation, initial_shortage_count));
  }
  co_return membership_.check_operation(operation);
}

Task<Result<void>> Allocator::wait_for_reachable_space(Operation operation) {
  while (true) {
    CO_RETURN_IF_ERROR(co_await wait_for_space(operation));
    std::vector<Task<bool>> probes;
    for (const auto& grant : grants_) {
      if (!is_usable(*grant)) continue;
      probes.push_back(array_.verify_lun(get_lun_id(grant->arena_address)));
    }
    const std::vector<bool> results =
        co_await collect_all(runtime_, std::move(probes));
    if (std::ranges::all_of(results, std::identity())) co_return {};
  }
}

Task<Result<void>> Allocator::request_space(Operation operation,
                                            uint64_t initial_shortage_count) {
  start_acquisition(/*is_prefetch=*/false);
  CO_RETURN_IF_ERROR(
      co_await membership_.wait_for_change(space_changed_, operation));
  if (refused_shortage_count_ > initial_shortage_count && !has_space()) {
    co_return make_error(ErrorCode::kNoSpace, "the array is full");
  }
  co_return {};
}

bool Allocator::is_link_queue_full() const {
  if (!is_striping() || !array_.are_short_reads_delayed()) return false;
  uint64_t size = 0;
  for (const auto& grant : grants_) {
    // The bytes of a long extent or for a slow server wait elsewhere.
    if (grant->unwritten_size > 0 &&
        !array_.is_server_lagging(get_lun_id(grant->arena_address))) {
      size += std::min(grant->unwritten_size, 2 * kMiB);
    }
  }
  return size >= kLinkQueueSize;
}

bool Allocator::is_congested() const {
  if (is_link_queue_full()) {
    COUNT_EVENT("client.link_queue_full");
    return true;
  }
  // The first stripes of a file wait for their grants.
  const bool expects_grants =
      is_striping() && acquisition_count_ > count_usable_grants();
  return std::ranges::none_of(grants_, [&](const auto& grant) {
    return is_usable(*grant) && !is_queue_full(*grant) &&
           (!expects_grants || grant->unwritten_size == 0);
  });
}

bool Allocator::is_shortage_prolonged() const {
  return is_in_shortage_ &&
         runtime_.get_time() - shortage_start_time_ >= kProlongedShortage;
}

Task<Result<void>> Allocator::wait_for_queue_change(Operation operation) {
  COUNT_EVENT("client.write_queues_full");
  start_prefetches();
  co_return co_await membership_.wait_for_change(space_changed_, operation);
}

Task<Result<Allocator::Reservation>> Allocator::reserve(Operation operation,
                                                        uint64_t length) {
  CO_RETURN_IF_ERROR(co_await wait_for_space(operation));
  co_return take_range(length, length);
}

uint64_t Allocator::get_stripe_size(uint64_t file_offset) const {
  if (!is_striping()) return kMaxExtentDataLength;
  return std::clamp(std::bit_floor(file_offset / kStripeOffsetDivisor),
                    striping_.stripe_size(), kMaxExtentDataLength);
}

Allocator::Reservation Allocator::reserve_extent(uint64_t length) {
  const bool is_stripe = is_striping() && length > kMiB;
  if (is_stripe) demand_count_ = striping_.grant_count();
  return take_range(length, is_stripe ? kMiB : length);
}

void Allocator::retire_grants() {
  for (const auto& grant : grants_) grant->is_retired = true;
  next_prefetch_time_ = runtime_.get_time() + kPrefetchBackoff;
  grant_idle_.notify_all();
  space_changed_.notify_all();
}

void Allocator::reset() {
  grants_.clear();
  space_changed_.notify_all();
}

bool Allocator::is_usable(const Grant& grant) const {
  return !grant.is_retired &&
         !array_.is_avoided(get_lun_id(grant.arena_address)) &&
         find_range(grant.free_ranges, grant.minimum_useful_length).length ==
             grant.minimum_useful_length;
}

size_t Allocator::count_usable_grants() const {
  return std::ranges::count_if(
      grants_, [this](const auto& grant) { return is_usable(*grant); });
}

bool Allocator::is_striping() const {
  return striping_.stripe_size() >= kMiB &&
         striping_.stripe_size() < kMaxExtentDataLength;
}

size_t Allocator::get_target_count() const {
  return std::max<size_t>(
      kMinGrantCount,
      std::min<uint64_t>(demand_count_, striping_.grant_count()));
}

uint64_t Allocator::count_unwritten_bytes(LunId lun_id) const {
  uint64_t size = 0;
  for (const auto& grant : grants_) {
    if (grant->unwritten_size > 0 &&
        array_.have_same_server(lun_id, get_lun_id(grant->arena_address))) {
      size += grant->unwritten_size;
    }
  }
  return size;
}

bool Allocator::is_server_queue_full(LunId lun_id) const {
  const uint64_t size = count_unwritten_bytes(lun_id);
  // Further stripes wait here, unless the path needs them to be busy.
  if (is_striping() && size >= 2 * striping_.stripe_size() &&
      array_.estimate_write_duration(lun_id, size) / 2 >=
          array_.get_latencies().get_min_write_latency()) {
    return true;
  }
  return size >= kBusyQueueSize && size >= 2 * array_.get_window_size(lun_id);
}

bool Allocator::is_queue_full(const Grant& grant) const {
  return grant.queued_size >= kFullQueueSize ||
         is_server_queue_full(get_lun_id(grant.arena_address));
}

std::vector<LunId> Allocator::list_excluded_luns(bool is_prefetch) const {
  std::vector<LunId> lun_ids = array_.list_luns();
  const auto is_candidate = [this](LunId lun_id) {
    return !array_.is_avoided(lun_id) && !is_server_queue_full(lun_id);
  };
  // Only a prefetch may fail for lack of space on the other servers.
  if (!is_prefetch || std::ranges::none_of(lun_ids, is_candidate))
    return array_.list_avoided_luns();
  std::erase_if(lun_ids, is_candidate);
  return lun_ids;
}

bool Allocator::has_space() const {
  return std::any_of(grants_.begin(), grants_.end(),
                     [this](const auto& grant) { return is_usable(*grant); });
}

// The score grows with each extent that goes elsewhere. So equal servers take
// turns, and a slow one gets fewer turns.
double Allocator::compute_score(const Grant& grant, uint64_t length) const {
  const LunId lun_id = get_lun_id(grant.arena_address);
  const std::chrono::duration<double> duration = array_.estimate_write_duration(
      lun_id, std::max(length, kMiB) +
                  std::max(count_unwritten_bytes(lun_id), grant.queued_size));
  return static_cast<double>(extent_count_ - grant.last_extent_index + 1) *
         grant.rate_percent / (duration.count() * duration.count());
}

Allocator::Reservation Allocator::take_range(uint64_t length,
                                             uint64_t preferred_length) {
  std::shared_ptr<Grant> best_grant;
  FreeRange best_range;
  std::tuple<bool, uint64_t, double> best_rank;
  for (const auto& grant : grants_) {
    if (!is_usable(*grant)) continue;
    const FreeRange range = find_range(grant->free_ranges, length);
    const std::tuple rank(!is_queue_full(*grant),
                          std::min(range.length, preferred_length),
                          compute_score(*grant, length));
    if (best_grant && rank <= best_rank) continue;
    best_grant = grant;
    best_range = range;
    best_rank = rank;
  }
  CHECK(best_grant != nullptr);
  best_grant->last_extent_index = ++extent_count_;
  ++demand_count_;
  last_reservation_time_ = runtime_.get_time();
  // One at a time, so that no extent waits for a replacement.
  if (--best_grant->remaining_extent_count <= 0 &&
      striping_.grant_count() > kMaxGrantCount &&
      striping_.server_count() > striping_.grant_count() &&
      count_usable_grants() >= get_target_count()) {
    best_grant->is_retired = true;
  }
  Reservation reservation(*this, std::move(best_grant), best_range.address,
                          best_range.length);
  start_prefetches();
  return reservation;
}

bool Allocator::should_prefetch() const {
  size_t usable_count = 0;
  uint64_t free_bytes = 0;
  uint64_t min_queued_size = UINT64_MAX;
  for (const auto& grant : grants_) {
    if (!is_usable(*grant)) continue;
    ++usable_count;
    min_queued_size =
        std::min(min_queued_size,
                 is_queue_full(*grant) ? kFullQueueSize : grant->queued_size);
    free_bytes += grant->free_ranges.get_total_length();
  }
  if (runtime_.get_time() < next_prefetch_time_) return false;
  if (acquisition_count_ > 0 && striping_.grant_count() <= kMinGrantCount)
    return false;
  return usable_count + acquisition_count_ < get_target_count() ||
         (acquisition_count_ == 0 && usable_count < kMaxGrantCount &&
          (free_bytes < kPrefetchThreshold ||
           min_queued_size >= kBusyQueueSize));
}

void Allocator::start_prefetches() {
  while (should_prefetch()) start_acquisition(/*is_prefetch=*/true);
}

void Allocator::start_acquisition(bool is_prefetch) {
  if (!is_prefetch && acquisition_count_ > 0) return;
  ++acquisition_count_;
  if (!is_prefetch && !std::exchange(is_in_shortage_, true)) {
    ++shortage_count_;
    shortage_start_time_ = runtime_.get_time();
  }
  grant_idle_.notify_all();
  runtime_.spawn(
      acquire_grant(membership_.begin_background_operation(), is_prefetch));
}

Task<void> Allocator::acquire_grant(Operation operation, bool is_prefetch) {
  proto::Mutation mutation;
  proto::AcquireGrant& request = *mutation.mutable_acquire_grant();
  request.set_is_prefetch(is_prefetch);
  for (const LunId lun_id : list_excluded_luns(is_prefetch)) {
    request.add_excluded_lun_ids(to_integer(lun_id));
  }
  array_.get_latencies().take_rates(*request.mutable_lun_rates());
  const Result<proto::MutationResult> result =
      co_await metadata_.run_mutation(operation, mutation);
  if (!is_prefetch && !result.has_error(ErrorCode::kWouldBlock)) {
    is_in_shortage_ = false;
  }
  if (operation.generation != membership_.get_generation()) {
    // The fence has revoked the grant, if there is one.
  } else if (!result.has_error()) {
    striping_ = result.get_value().striping();
    add_grant(result.get_value().grant());
    update_rates();
  } else if (is_prefetch) {
    next_prefetch_time_ = runtime_.get_time() + kPrefetchBackoff;
  } else if (result.has_error(ErrorCode::kNoSpace) &&
             request.excluded_lun_ids().empty()) {
    COUNT_EVENT("client.no_space");
    refused_shortage_count_ = shortage_count_;
  } else {
    if (result.has_error(ErrorCode::kNoSpace) ||
        (result.has_error(ErrorCode::kWouldBlock) &&
         runtime_.get_time() - shortage_start_time_ >= kSlowLunDelay)) {
      array_.accept_slow_luns();
    }
    std::ignore = co_await membership_.wait_before_retry(operation);
  }
  --acquisition_count_;
  space_changed_.notify_all();
}

void Allocator::add_grant(const proto::Grant& granted) {
  auto grant = std::make_shared<Grant>();
  grant->arena_address = granted.arena_address();
  grant->epoch = GrantEpoch{granted.epoch()};
  grant->last_extent_index = extent_count_;
  grant->remaining_extent_count =
      static_cast<int64_t>(runtime_.get_random() % (2 * kExtentsPerGrant));
  uint64_t longest_length = 0;
  for (const proto::Range& range : granted.ranges()) {
    grant->free_ranges.insert(range.address(), range.length());
    longest_length = std::max(longest_length, range.length());
  }
  // Short remainders go back to the free map, where they can merge, instead of
  // fragmenting files. A grant that starts with short ranges uses them.
  grant->minimum_useful_length =
      std::clamp(longest_length / 16, kBlockSize, kMiB);
  if (is_striping() && longest_length >= get_footprint(kMiB))
    grant->minimum_useful_length = get_footprint(kMiB);
  grants_.push_back(std::move(grant));
  grant_idle_.notify_all();
}

void Allocator::update_rates() {
  const auto& rates = striping_.lun_rates();
  for (const auto& grant : grants_) {
    const auto rate =
        std::ranges::find(rates, to_integer(get_lun_id(grant->arena_address)),
                          &proto::LunRate::lun_id);
    grant->rate_percent = rate == rates.end() ? 100 : rate->percent();
  }
}

void Allocator::retire_idle_grants() {
  demand_count_ = 0;
  for (size_t index = kMaxGrantCount; index < grants_.size(); ++index)
    grants_[index - kMaxGrantCount]->is_retired = true;
}

Task<void> Allocator::run_releaser() {
  while (true) {
    const bool has_extra_grants = count_usable_grants() > kMaxGrantCount;
    co_await grant_idle_.wait(
        has_extra_grants ? last_reservation_time_ + kIdleTimeout : kNoDeadline);
    if (runtime_.get_time() >= last_reservation_time_ + kIdleTimeout)
      retire_idle_grants();
    std::erase_if(grants_, [this](const std::shared_ptr<Grant>& grant) {
      if (grant->reservation_count > 0 || is_usable(*grant)) return false;
      proto::Mutation mutation;
      mutation.mutable_release_grant()->set_arena_address(grant->arena_address);
      mutation.mutable_release_grant()->set_epoch(to_integer(grant->epoch));
      metadata_.spawn_mutation(std::move(mutation));
      return true;
    });
  }
}

}  // namespace arenafs
