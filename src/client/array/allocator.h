#pragma once

#include <memory>
#include <optional>
#include <vector>

#include "base/range_set.h"
#include "client/array/array_client.h"

namespace arenafs {

// Allocates space inside this member's grants. A range that may have been
// written is never allocated again (I2). It requests grants ahead of need and
// releases each one when it is used up and no reservation refers to it.
// It spreads the extents over the block servers in proportion to their rates.
// See journal/striping.md.
class Allocator {
  struct Grant;

 public:
  // A contiguous range. Its grant stays open until the reservation is
  // destroyed, which must not happen before the commit that uses it is settled.
  class Reservation {
   public:
    Reservation(Allocator& allocator, std::shared_ptr<Grant> grant,
                uint64_t address, uint64_t length);
    Reservation(Reservation&&) = default;
    ~Reservation();

    uint64_t get_address() const { return address_; }
    uint64_t get_length() const { return length_; }
    GrantEpoch get_epoch() const;
    // Returns the bytes after `length`, which must never have been sent.
    void shrink(uint64_t length);
    // Sets how many bytes wait only for the array to become durable.
    void set_queued_size(uint64_t size);
    void raise_queued_size(uint64_t size) {
      set_queued_size(std::max(size, queued_size_));
    }
    // Sets how many bytes wait for their write to be acknowledged.
    void set_unwritten_size(uint64_t size);
    uint64_t get_unwritten_size() const { return unwritten_size_; }
    // Allocates nothing more from this reservation's grant.
    void retire_grant();

   private:
    Allocator& allocator_;
    std::shared_ptr<Grant> grant_;
    uint64_t address_;
    uint64_t length_;
    uint64_t queued_size_ = 0;
    uint64_t unwritten_size_ = 0;
  };

  Allocator(Runtime& runtime, Membership& membership, MetadataClient& metadata,
            ArrayClient& array);

  bool has_space() const;
  // A shortage is a series of acquisitions that ends with a grant or a refusal.
  uint64_t get_shortage_count() const { return shortage_count_; }
  // Whether the current shortage has lasted longer than an acquisition does.
  bool is_shortage_prolonged() const;
  // Waits for one attempt to acquire a grant, which need not bring space.
  // kNoSpace if the array was full in a shortage after the first
  // `initial_shortage_count`. An earlier one can have missed a deletion.
  Task<Result<void>> request_space(Operation operation,
                                   uint64_t initial_shortage_count);
  // Waits until this member has free space. kNoSpace if the array is full.
  Task<Result<void>> wait_for_space(Operation operation);
  // The same, until every LUN with such space has also answered a probe.
  Task<Result<void>> wait_for_reachable_space(Operation operation);
  // Whether every grant has a full queue. A large write then waits, so that it
  // goes to the server that drains its queue first (journal/placement.md).
  bool is_congested() const;
  // Waits for an event that can end the congestion.
  Task<Result<void>> wait_for_queue_change(Operation operation);
  // Reserves `length` bytes, a multiple of kBlockSize, or else the longest free
  // range.
  Task<Result<Reservation>> reserve(Operation operation, uint64_t length);
  // Returns the data length for an extent at `file_offset` of a large file.
  uint64_t get_stripe_size(uint64_t file_offset) const;
  // As reserve(), but a stripe accepts a shorter range on the server whose turn
  // it is. Requires has_space().
  Reservation reserve_extent(uint64_t length);

  // Releases every grant as soon as its reservations are gone.
  void retire_grants();
  // Forgets the grants of a fenced generation.
  void reset();

 private:
  friend class ClientTransfer;

  struct Grant {
    uint64_t arena_address = 0;
    GrantEpoch epoch{};
    RangeSet free_ranges;
    // The grant is used up when it has no free range of this length.
    uint64_t minimum_useful_length = 0;
    uint64_t reservation_count = 0;
    // Until it is replaced by a grant on another server.
    int64_t remaining_extent_count = 0;
    // The value of `extent_count_` after its latest reservation.
    uint64_t last_extent_index = 0;
    // The totals of its reservations.
    uint64_t queued_size = 0;
    uint64_t unwritten_size = 0;
    // From `striping_`.
    uint32_t rate_percent = 100;
    bool is_retired = false;
  };

  bool is_usable(const Grant& grant) const;
  size_t count_usable_grants() const;
  bool is_striping() const;
  // Returns the number of usable grants that the recent extents call for.
  size_t get_target_count() const;
  uint64_t count_unwritten_bytes(LunId lun_id) const;
  // Whether enough bytes wait for the LUN's server to keep its window full.
  bool is_server_queue_full(LunId lun_id) const;
  // Whether more stripes would only delay this mount's short reads further.
  bool is_link_queue_full() const;
  bool is_queue_full(const Grant& grant) const;
  std::vector<LunId> list_excluded_luns(bool is_prefetch) const;
  // Returns the grant's claim to the next extent, which has `length`.
  double compute_score(const Grant& grant, uint64_t length) const;
  // Prefers the grants with a range of at least `preferred_length`.
  Reservation take_range(uint64_t length, uint64_t preferred_length);
  bool should_prefetch() const;
  void start_prefetches();
  void start_acquisition(bool is_prefetch);
  Task<void> acquire_grant(Operation operation, bool is_prefetch);
  void add_grant(const proto::Grant& granted);
  void update_rates();
  void retire_idle_grants();
  Task<void> run_releaser();

  Runtime& runtime_;
  Membership& membership_;
  MetadataClient& metadata_;
  ArrayClient& array_;

  std::vector<std::shared_ptr<Grant>> grants_;
  // The leader's advice with the latest grant.
  proto::Striping striping_;
  uint64_t extent_count_ = 0;
  // The grants that the extents since the last idle period could have used.
  uint64_t demand_count_ = 0;
  TimePoint last_reservation_time_;
  size_t acquisition_count_ = 0;
  TimePoint next_prefetch_time_ = TimePoint::min();
  uint64_t shortage_count_ = 0;
  bool is_in_shortage_ = false;
  TimePoint shortage_start_time_;
  // The value of `shortage_count_` when the array was last found full.
  uint64_t refused_shortage_count_ = 0;
  Condition space_changed_{runtime_};
  Condition grant_idle_{runtime_};
};

}  // namespace arenafs
