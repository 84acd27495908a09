#include "fuse/shared_reads/block_store.h"

#include <absl/hash/hash.h>
#include <fcntl.h>
#include <sys/stat.h>
#include <unistd.h>

#include "base/units.h"

namespace arenafs::fuse {
namespace {

using shared_cache::BlockCache;
using shared_cache::BlockEntry;
using shared_cache::kSharedBlockSize;

// Holds the readahead of 8 streams.
constexpr uint64_t kMaxProbationSize = 64 * kMiB;
// Bounds the duration of one eviction.
constexpr int kMaxClockStepCount = 256;
// Bounds the memory by which a store can exceed its share.
constexpr size_t kMaxUnfreedSlotCount = 64;

uint32_t take_oldest_slot(std::deque<uint32_t>& slots) {
  const uint32_t slot = slots.front();
  slots.pop_front();
  return slot;
}

void punch_memory(const SharedMemory& memory, uint64_t offset, uint64_t size) {
  fallocate(memory.get_descriptor(), FALLOC_FL_PUNCH_HOLE | FALLOC_FL_KEEP_SIZE,
            offset, size);
}

}  // namespace

// A seal against writes would also forbid the release of memory. Processes get
// a read-only descriptor instead, which the mode keeps them from opening again.
Result<std::unique_ptr<BlockStore>> BlockStore::create_store(
    uint64_t slot_count, uint64_t token) {
  ASSIGN_OR_RETURN(
      SharedMemory memory,
      SharedMemory::create_memory(BlockCache::get_size(slot_count), true));
  Descriptor read_only(
      open(fmt::format("/proc/self/fd/{}", memory.get_descriptor()).c_str(),
           O_RDONLY | O_CLOEXEC));
  if (read_only.get() < 0 || fchmod(read_only.get(), 0) != 0) {
    return make_error(ErrorCode::kIoError,
                      "cannot open shared memory read-only: {}",
                      describe_errno(errno));
  }
  return std::make_unique<BlockStore>(std::move(memory), std::move(read_only),
                                      slot_count, token);
}

BlockStore::BlockStore(SharedMemory memory, Descriptor read_only_memory,
                       uint64_t slot_count, uint64_t token)
    : memory_(std::move(memory)),
      read_only_memory_(std::move(read_only_memory)),
      slot_count_(slot_count),
      max_probation_count_(
          std::min(slot_count / 2, kMaxProbationSize / kSharedBlockSize)),
      cache_(&memory_.get_object<char>(), slot_count),
      history_(2 * slot_count),
      read_epochs_(slot_count),
      passed_epochs_(slot_count) {
  cache_.get_header().usage_epoch = 1;
  cache_.get_header().token = token;
}

BlockStore::~BlockStore() {
  cache_.get_header().lease_expiry_ns = 0;
  cache_.get_header().token = 0;
  for (uint32_t slot = 0; slot < unused_slot_; ++slot) {
    cache_.get_entry(slot).clear_value();
  }
  punch_memory(memory_, 0, BlockCache::get_size(slot_count_));
}

uint64_t BlockStore::get_memory_size() const {
  return BlockCache::get_block_offset(
      slot_count_,
      unused_slot_ - unfreed_slots_.size() - released_slots_.size());
}

void BlockStore::record_read_epochs(std::span<const uint8_t> epochs) {
  std::ranges::copy(epochs, read_epochs_.begin());
  ++cache_.get_header().usage_epoch;
}

void BlockStore::publish_file(const shared_cache::FileEntry& entry) {
  auto& value = cache_.get_file(entry.content.inode_id);
  // A concurrent reader would miss during the store.
  shared_cache::FileEntry old_entry;
  if (value.load_value(old_entry) == 0 ||
      std::memcmp(&entry, &old_entry, sizeof(entry)) != 0) {
    value.store_value(entry, ++last_sequence_);
  }
}

void BlockStore::remove_file(uint64_t inode_id) {
  shared_cache::FileEntry entry;
  cache_.get_file(inode_id).load_value(entry);
  if (entry.content.inode_id == inode_id)
    cache_.get_file(inode_id).clear_value();
}

void BlockStore::remove_all_files() {
  for (auto& file : cache_.get_header().files) file.clear_value();
}

std::optional<BlockStore::Reservation> BlockStore::reserve_slot(
    const BlockEntry& entry, bool is_stream,
    absl::FunctionRef<bool()> may_grow) {
  const bool is_retained = !is_stream || exchange_history(entry);
  const bool is_probation_full =
      probation_slots_.size() >= max_probation_count_;
  if ((is_retained || !is_probation_full) && may_grow()) {
    if (!released_slots_.empty()) {
      const uint32_t slot = released_slots_.back();
      released_slots_.pop_back();
      return Reservation{slot, is_retained};
    }
    if (unused_slot_ < slot_count_)
      return Reservation{unused_slot_++, is_retained};
  }
  const std::optional<uint32_t> slot =
      evict_block(/*prefers_probation=*/!is_retained && is_probation_full);
  if (!slot) return std::nullopt;
  return Reservation{*slot, is_retained};
}

void BlockStore::publish_block(Reservation reservation,
                               const BlockEntry& entry) {
  const uint32_t slot = reservation.slot;
  (reservation.is_retained ? retained_slots_ : probation_slots_)
      .push_back(slot);
  cache_.get_entry(slot).store_value(entry, ++last_sequence_);
  BlockCache::Bucket& bucket = cache_.get_bucket(entry.content, entry.offset);
  auto* link =
      std::ranges::find_if(bucket, [](const auto& item) { return item == 0; });
  // The replaced block stays unreachable until its eviction.
  if (link == bucket.end()) link = &bucket[last_sequence_ % bucket.size()];
  link->store(slot + 1, std::memory_order_release);
}

bool BlockStore::release_block() {
  if (unfreed_slots_.size() >= kMaxUnfreedSlotCount) return false;
  const std::optional<uint32_t> slot = evict_block(/*prefers_probation=*/false);
  if (slot) unfreed_slots_.push_back(*slot);
  return slot.has_value();
}

void BlockStore::free_blocks(std::span<const uint32_t> slots) const {
  for (const uint32_t slot : slots) {
    punch_memory(memory_, BlockCache::get_block_offset(slot_count_, slot),
                 kSharedBlockSize);
  }
}

void BlockStore::reuse_slots(size_t slot_count) {
  const auto end = unfreed_slots_.begin() + slot_count;
  released_slots_.insert(released_slots_.end(), unfreed_slots_.begin(), end);
  unfreed_slots_.erase(unfreed_slots_.begin(), end);
}

bool BlockStore::exchange_history(const BlockEntry& entry) {
  const uint64_t hash = absl::HashOf(entry.content.inode_id,
                                     entry.content.data_version, entry.offset);
  const auto fingerprint = static_cast<uint32_t>(hash >> 32);
  return std::exchange(history_[static_cast<uint32_t>(hash) % history_.size()],
                       fingerprint) == fingerprint;
}

std::optional<uint32_t> BlockStore::evict_block(bool prefers_probation) {
  if (!has_blocks()) return std::nullopt;
  uint32_t slot = 0;
  if (prefers_probation || retained_slots_.empty()) {
    slot = take_oldest_slot(probation_slots_);
  } else {
    for (int count = 0; count < kMaxClockStepCount; ++count) {
      const uint32_t oldest = retained_slots_.front();
      const uint8_t epoch = read_epochs_[oldest];
      if (std::exchange(passed_epochs_[oldest], epoch) == epoch) break;
      retained_slots_.push_back(take_oldest_slot(retained_slots_));
    }
    slot = take_oldest_slot(retained_slots_);
  }
  BlockEntry entry;
  cache_.get_entry(slot).load_value(entry);
  cache_.get_entry(slot).clear_value();
  for (auto& link : cache_.get_bucket(entry.content, entry.offset)) {
    if (link == slot + 1) link.store(0, std::memory_order_relaxed);
  }
  return slot;
}

}  // namespace arenafs::fuse
