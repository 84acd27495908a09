#include "simulation/simulated_file.h"

#include <algorithm>
#include <cstring>

#include "base/check.h"
#include "base/counter.h"

namespace arenafs {

SimulatedFile::Page& SimulatedFile::Image::get_writable_page(
    uint64_t page_index) {
  std::shared_ptr<Page>& page = pages[page_index];
  if (page == nullptr) {
    page = std::make_shared<Page>();
  } else if (page.use_count() > 1) {
    page = std::make_shared<Page>(*page);
  }
  return *page;
}

void SimulatedFile::Image::write(uint64_t offset, ByteSpan source) {
  while (!source.empty()) {
    const uint64_t page_offset = offset % kBlockSize;
    const uint64_t length = std::min(kBlockSize - page_offset, source.size());
    std::memcpy(get_writable_page(offset / kBlockSize).data() + page_offset,
                source.data(), length);
    source = source.subspan(length);
    offset += length;
    size = std::max(size, offset);
  }
}

void SimulatedFile::Image::zero_range(uint64_t start, uint64_t end) {
  auto iterator = pages.lower_bound(start / kBlockSize);
  while (iterator != pages.end() && iterator->first * kBlockSize < end) {
    const uint64_t page_start = iterator->first * kBlockSize;
    const uint64_t first = std::max(start, page_start) - page_start;
    const uint64_t last = std::min(end - page_start, kBlockSize);
    if (last - first == kBlockSize) {
      iterator = pages.erase(iterator);
      continue;
    }
    std::memset(get_writable_page(iterator->first).data() + first, 0,
                last - first);
    ++iterator;
  }
}

void SimulatedFile::Image::apply_change(const Change& change) {
  switch (change.kind) {
    case Change::Kind::kWrite:
      write(change.offset, change.data.get_span());
      break;
    case Change::Kind::kDiscard:
      zero_range(change.offset, change.offset + change.length);
      break;
    case Change::Kind::kSetSize:
      size = change.offset;
      zero_range(size, UINT64_MAX);
      break;
  }
}

void SimulatedFile::Image::read(uint64_t offset,
                                MutableByteSpan destination) const {
  while (!destination.empty()) {
    const uint64_t page_offset = offset % kBlockSize;
    const uint64_t length =
        std::min(kBlockSize - page_offset, destination.size());
    const auto iterator = pages.find(offset / kBlockSize);
    if (iterator == pages.end()) {
      std::memset(destination.data(), 0, length);
    } else {
      std::memcpy(destination.data(), iterator->second->data() + page_offset,
                  length);
    }
    destination = destination.subspan(length);
    offset += length;
  }
}

bool SimulatedFile::is_durable(uint64_t offset, uint64_t length) const {
  const auto overlaps = [&](uint64_t start, uint64_t end) {
    return start < offset + length && offset < end;
  };
  for (const auto& [start, end] : failed_ranges_.get_ranges()) {
    if (overlaps(start, end)) return false;
  }
  return std::ranges::none_of(unsynced_changes_, [&](const Change& change) {
    return !change.is_synced &&
           overlaps(change.offset, change.offset + change.length);
  });
}

RangeSet SimulatedFile::list_written_ranges(uint64_t offset,
                                            size_t max_count) const {
  RangeSet ranges;
  for (auto page = current_.pages.lower_bound(offset / kBlockSize);
       page != current_.pages.end(); ++page) {
    const uint64_t start = page->first * kBlockSize;
    if (ranges.get_ranges().size() == max_count && !ranges.contains(start, 0)) {
      break;
    }
    ranges.insert(start, kBlockSize);
  }
  ranges.erase(0, offset);
  return ranges;
}

void SimulatedFile::add_change(Change change) {
  current_.apply_change(change);
  unsynced_changes_.push_back(std::move(change));
}

void SimulatedFile::write(uint64_t offset, Buffer data) {
  add_change({Change::Kind::kWrite, offset, data.size(), data});
}

void SimulatedFile::set_size(uint64_t size) {
  add_change({Change::Kind::kSetSize, size, UINT64_MAX - size});
}

void SimulatedFile::discard(uint64_t offset, uint64_t length) {
  add_change({Change::Kind::kDiscard, offset, length});
}

void SimulatedFile::flip_bit(uint64_t offset) {
  CHECK(offset < get_size(), "offset={} size={}", offset, get_size());
  for (Image* image : {&current_, &durable_}) {
    if (offset >= image->size) continue;
    image->get_writable_page(offset / kBlockSize)[offset % kBlockSize] ^=
        std::byte{1};
  }
}

void SimulatedFile::sync(uint64_t change_count) {
  while (!unsynced_changes_.empty() && (synced_change_count_ < change_count ||
                                        unsynced_changes_.front().is_synced)) {
    const Change& change = unsynced_changes_.front();
    durable_.apply_change(change);
    if (!failed_ranges_.empty()) {
      failed_ranges_.erase(change.offset, change.length);
    }
    unsynced_changes_.pop_front();
    ++synced_change_count_;
  }
}

void SimulatedFile::sync_change(uint64_t change_index) {
  if (change_index < synced_change_count_) return;
  unsynced_changes_[change_index - synced_change_count_].is_synced = true;
  sync(synced_change_count_);
}

void SimulatedFile::fail_sync() {
  for (Change& change : unsynced_changes_) {
    if (change.is_synced || change.kind != Change::Kind::kWrite) {
      durable_.apply_change(change);
    } else {
      failed_ranges_.insert(change.offset, change.length);
    }
  }
  synced_change_count_ += unsynced_changes_.size();
  unsynced_changes_.clear();
}

void SimulatedFile::drop_cached_pages() {
  if (failed_ranges_.empty()) return;
  current_ = durable_;
  for (const Change& change : unsynced_changes_) current_.apply_change(change);
  failed_ranges_ = {};
}

void SimulatedFile::lose_power(Random& random, double keep_probability) {
  for (const Change& change : unsynced_changes_) {
    if (change.is_synced || change.kind != Change::Kind::kWrite) {
      if (change.is_synced || random.get_bool(keep_probability)) {
        durable_.apply_change(change);
      }
      continue;
    }
    const uint64_t end = change.offset + change.length;
    for (uint64_t start = change.offset; start < end;) {
      const uint64_t next = std::min(end, round_up(start + 1, kSectorSize));
      if (random.get_bool(keep_probability)) {
        durable_.write(start, change.data.get_span().subspan(
                                  start - change.offset, next - start));
      } else {
        COUNT_EVENT("simulation.sector_lost");
      }
      start = next;
    }
  }
  synced_change_count_ += unsynced_changes_.size();
  unsynced_changes_.clear();
  failed_ranges_ = {};
  current_ = durable_;
}

}  // namespace arenafs
