#include "fuse/page_bases.h"

#include <algorithm>

#include "base/checksum.h"
#include "base/counter.h"
#include "base/units.h"

namespace arenafs::fuse {
namespace {

// Matches any content.
constexpr uint32_t kUnknownChecksum = 0;

uint32_t compute_page_checksum(ByteSpan page) {
  return std::max<uint32_t>(compute_checksum(page), kUnknownChecksum + 1);
}

// Returns a copy of `length` bytes of `data` at `offset`, padded with zeros.
Buffer copy_range(const BufferList& data, uint64_t offset, uint64_t length) {
  Buffer copy = Buffer::allocate(length);
  uint64_t copied_length = 0;
  for (const Buffer& part : data) {
    if (copied_length == length) break;
    const uint64_t skipped_length = std::min<uint64_t>(offset, part.size());
    const uint64_t part_length =
        std::min(part.size() - skipped_length, length - copied_length);
    std::copy_n(part.data() + skipped_length, part_length,
                copy.data() + copied_length);
    offset -= skipped_length;
    copied_length += part_length;
  }
  std::fill(copy.data() + copied_length, copy.data() + length, std::byte{0});
  return copy;
}

}  // namespace

void PageBases::record_pages(uint64_t file_id, uint64_t offset, uint64_t length,
                             const BufferList& data, uint64_t volatile_offset) {
  const uint64_t data_end = offset + get_total_size(data);
  for (uint64_t position = 0; position < length; position += page_size_) {
    const uint64_t page_offset = offset + position;
    const uint64_t page_index = page_offset / page_size_;
    set_base(file_id, page_index, copy_range(data, position, page_size_));
    const uint64_t start_offset = std::max(page_offset, volatile_offset);
    if (start_offset >= std::min(data_end, page_offset + page_size_)) {
      volatile_bytes_.erase({file_id, page_index});
      continue;
    }
    Buffer bytes = copy_range(data, position, page_size_);
    std::fill_n(bytes.data(), start_offset - page_offset, std::byte{0});
    volatile_bytes_.insert({file_id, page_index}, std::move(bytes),
                           2 * page_size_);
  }
}

void PageBases::pin_copy(uint64_t file_id, uint64_t offset) {
  const Key key{file_id, offset / page_size_};
  const Buffer* copy = find_copy(key);
  Pin pin{key.second, copy != nullptr ? *copy : Buffer()};
  std::vector<Pin>& pins = pins_[file_id];
  std::erase_if(pins, [&](const Pin& other) {
    return other.page_index == pin.page_index;
  });
  if (pins.size() == kMaxPinCount) pins.erase(pins.begin());
  pins.push_back(std::move(pin));
}

bool PageBases::needs_copy(uint64_t file_id, uint64_t offset) {
  const uint64_t page_index = offset / page_size_;
  return find_copy({file_id, page_index}) == nullptr &&
         find_checksum(file_id, page_index).value_or(kUnknownChecksum) !=
             kUnknownChecksum;
}

void PageBases::restore_copy(uint64_t file_id, uint64_t offset,
                             const BufferList& current) {
  Buffer page = copy_range(current, /*offset=*/0, page_size_);
  if (find_checksum(file_id, offset / page_size_) ==
      compute_page_checksum(page.get_span())) {
    set_base(file_id, offset / page_size_, std::move(page));
  }
}

bool PageBases::has_unchanged_page(uint64_t file_id, uint64_t offset,
                                   const Buffer& pages) {
  for (uint64_t position = 0; position < pages.size(); position += page_size_) {
    const Buffer page = position + page_size_ <= pages.size()
                            ? pages.get_slice(position, page_size_)
                            : copy_range({pages}, position, page_size_);
    if (find_checksum(file_id, (offset + position) / page_size_) ==
        compute_page_checksum(page.get_span())) {
      return true;
    }
  }
  return false;
}

void PageBases::record_writeback(uint64_t file_id, uint64_t offset,
                                 ByteSpan pages) {
  complete_update(file_id, offset, pages);
  const uint64_t last_position = round_down(pages.size(), page_size_);
  if (last_position < pages.size() &&
      find_copy({file_id, (offset + last_position) / page_size_}) == nullptr) {
    set_base(file_id, (offset + last_position) / page_size_,
             copy_range({Buffer::copy_from(pages.subspan(last_position))},
                        /*offset=*/0, page_size_));
  }
}

void PageBases::begin_update(uint64_t file_id, uint64_t offset,
                             uint64_t length) {
  for (uint64_t index = offset / page_size_;
       index * page_size_ < offset + length; ++index) {
    const bool is_whole = offset <= index * page_size_ &&
                          (index + 1) * page_size_ <= offset + length;
    if (is_whole || find_copy({file_id, index}) != nullptr) {
      set_checksum(file_id, index, kUnknownChecksum);
    }
    if (const Buffer* bytes = volatile_bytes_.find({file_id, index})) {
      const uint64_t start = index * page_size_;
      std::fill(bytes->data() + (std::max(offset, start) - start),
                bytes->data() + std::min(offset + length - start, page_size_),
                std::byte{0});
    }
  }
}

void PageBases::complete_update(uint64_t file_id, uint64_t offset,
                                ByteSpan data) {
  while (!data.empty()) {
    const uint64_t page_index = offset / page_size_;
    const uint64_t page_offset = offset % page_size_;
    const ByteSpan part =
        data.first(std::min<uint64_t>(data.size(), page_size_ - page_offset));
    if (part.size() == page_size_) {
      set_base(file_id, page_index, Buffer::copy_from(part));
    } else if (const Buffer* base = find_copy({file_id, page_index})) {
      std::ranges::copy(part, base->data() + page_offset);
      set_base(file_id, page_index, *base);
    }
    offset += part.size();
    data = data.subspan(part.size());
  }
}

void PageBases::zero_page_end(uint64_t file_id, uint64_t offset) {
  const Buffer zeros =
      Buffer::allocate_zeroed(page_size_ - offset % page_size_);
  complete_update(file_id, offset, zeros.get_span());
}

Result<Buffer> PageBases::merge_stores(uint64_t file_id, uint64_t offset,
                                       ByteSpan pages,
                                       const BufferList& current,
                                       bool has_old_pages) {
  Buffer merged = Buffer::copy_from(pages);
  for (uint64_t position = 0; position < pages.size(); position += page_size_) {
    const uint64_t page_index = (offset + position) / page_size_;
    const Buffer current_page = copy_range(current, position, page_size_);
    const uint64_t length = std::min(page_size_, pages.size() - position);
    std::byte* const page = merged.data() + position;
    restore_volatile_bytes({file_id, page_index}, {page, length}, current_page);
    if (const Buffer* base = find_copy({file_id, page_index})) {
      for (uint64_t index = 0; index < length; ++index) {
        if (page[index] == base->data()[index]) {
          page[index] = current_page.data()[index];
        }
      }
      continue;
    }
    if (const auto checksum = find_checksum(file_id, page_index)) {
      if (checksum == kUnknownChecksum ||
          checksum == compute_page_checksum(current_page.get_span())) {
        continue;
      }
    } else if (!has_old_pages) {
      continue;
    }
    COUNT_EVENT("fuse.page_conflict");
    return make_error(ErrorCode::kIoError,
                      "the dirty page at offset={} would undo another write",
                      offset + position);
  }
  return merged;
}

PageBases::Pin* PageBases::find_pin(const Key& key) {
  const auto entry = pins_.find(key.first);
  if (entry == pins_.end()) return nullptr;
  const auto pin =
      std::ranges::find(entry->second, key.second, &Pin::page_index);
  return pin == entry->second.end() ? nullptr : &*pin;
}

const Buffer* PageBases::find_copy(const Key& key) {
  if (const Buffer* copy = copies_.find(key)) return copy;
  const Pin* pin = find_pin(key);
  return pin == nullptr || pin->copy.empty() ? nullptr : &pin->copy;
}

std::optional<uint32_t> PageBases::find_checksum(uint64_t file_id,
                                                 uint64_t page_index) {
  const auto* group = checksums_.find({file_id, page_index / kGroupPageCount});
  if (group == nullptr) return std::nullopt;
  return (**group)[page_index % kGroupPageCount];
}

// A byte that this mount has written since lies below the kernel's size.
void PageBases::restore_volatile_bytes(const Key& key, MutableByteSpan page,
                                       const Buffer& current) {
  const Buffer* loaded = volatile_bytes_.find(key);
  if (loaded == nullptr) return;
  const Buffer* base = find_copy(key);
  for (uint64_t index = 0; index < page.size(); ++index) {
    const std::byte loaded_byte = loaded->data()[index];
    if (page[index] == std::byte{0} && loaded_byte != std::byte{0} &&
        (base == nullptr || base->data()[index] == loaded_byte)) {
      page[index] = current.data()[index];
    }
  }
}

void PageBases::set_base(uint64_t file_id, uint64_t page_index, Buffer base) {
  set_checksum(file_id, page_index, compute_page_checksum(base.get_span()));
  if (Pin* pin = find_pin({file_id, page_index})) pin->copy = base;
  // An aligned allocation can waste as much again.
  copies_.insert({file_id, page_index}, std::move(base), 2 * page_size_);
}

void PageBases::set_checksum(uint64_t file_id, uint64_t page_index,
                             uint32_t checksum) {
  const Key key{file_id, page_index / kGroupPageCount};
  const auto* existing = checksums_.find(key);
  const std::shared_ptr<ChecksumGroup> group =
      existing != nullptr ? *existing : std::make_shared<ChecksumGroup>();
  (*group)[page_index % kGroupPageCount] = checksum;
  if (existing == nullptr) checksums_.insert(key, group, sizeof(ChecksumGroup));
}

}  // namespace arenafs::fuse
