#include "raft/core/log.h"

#include <algorithm>

#include "base/check.h"
#include "base/units.h"

namespace arenafs::raft {
namespace {

constexpr uint64_t kEntryOverhead = 64;
// A batch ends with the entry that reaches this size.
constexpr uint64_t kBatchSize = kMiB;
constexpr size_t kMaxSpareListCount = 12;
constexpr size_t kMaxSpareCommandSize = 256;

}  // namespace

Log::Log(TermMap terms)
    : terms_(std::move(terms)),
      durable_index_(get_last().index),
      written_index_(durable_index_) {}

bool Log::matches(LogPosition position) const {
  return position.index < terms_.get_base().index || terms_.contains(position);
}

const Log::CachedEntry& Log::get_entry(uint64_t index) const {
  CHECK(index > get_uncached_index() && index <= get_last().index);
  return cache_[index - get_uncached_index() - 1];
}

const std::string& Log::get_command(uint64_t index) const {
  return get_entry(index).command;
}

uint64_t Log::get_size_after(uint64_t index) const {
  index = std::max(index, get_uncached_index());
  if (index >= get_last().index) return 0;
  return end_offset_ - get_entry(index + 1).offset;
}

void Log::copy_entries(uint64_t previous_index, wire::EntryBatch& batch) const {
  encode_position(terms_.get_position(previous_index),
                  *batch.mutable_previous());
  if (!spare_entries_.empty()) {
    batch.mutable_entries()->Swap(&spare_entries_.back());
    spare_entries_.pop_back();
  }
  uint64_t size = 0;
  for (uint64_t index = previous_index + 1;
       index <= get_last().index && size < kBatchSize; ++index) {
    wire::Entry& entry = *batch.add_entries();
    entry.set_term(terms_.get_position(index).term);
    entry.set_command(get_command(index));
    size += entry.command().size() + kEntryOverhead;
  }
}

void Log::recycle_entries(wire::EntryBatch& batch) const {
  if (spare_entries_.size() == kMaxSpareListCount) return;
  for (wire::Entry& entry : *batch.mutable_entries()) {
    if (entry.command().size() > kMaxSpareCommandSize) entry = wire::Entry();
  }
  batch.clear_entries();
  spare_entries_.emplace_back().Swap(batch.mutable_entries());
}

void Log::append_entry(uint64_t term, std::string command) {
  const uint64_t size = command.size() + kEntryOverhead;
  terms_.append_term(term);
  cache_.push_back({std::move(command), end_offset_});
  end_offset_ += size;
}

void Log::truncate_after(uint64_t index) {
  end_offset_ -= get_size_after(index);
  cache_.resize(index - std::min(index, get_uncached_index()));
  terms_.truncate_after(index);
  durable_index_ = std::min(durable_index_, index);
  written_index_ = std::min(written_index_, index);
}

void Log::compact_through(uint64_t index) {
  CHECK(index <= durable_index_);
  evict_entries(index, 0);
  if (index > terms_.get_base().index) terms_.compact_through(index);
}

void Log::evict_entries(uint64_t index, uint64_t size_limit) {
  const uint64_t kept_size =
      get_size_after(std::min(index, durable_index_)) + size_limit;
  while (get_size_after(0) > kept_size) cache_.pop_front();
}

void Log::reset_to(LogPosition base) { *this = Log(TermMap(base)); }

void Log::begin_write(wire::EntryBatch& batch) {
  copy_entries(durable_index_, batch);
  written_index_ = get_last_index(batch);
}

}  // namespace arenafs::raft
