#include "base/buffer.h"

#include <algorithm>
#include <new>

#include "base/check.h"
#include "base/transfer_pool.h"
#include "base/units.h"

namespace arenafs {

Buffer Buffer::allocate(size_t size) {
  if (size == 0) return {};
  if (TransferPool::is_pooled(size)) {
    const TransferPool::Slot slot = TransferPool::get_instance().acquire_slot();
    const auto release = [index = slot.index](std::byte* /*pointer*/) {
      TransferPool::get_instance().release_slot(index);
    };
    return {std::shared_ptr<std::byte>(slot.data, release), size,
            TransferPool::kSlotSize};
  }
  const std::align_val_t alignment{
      size % kBlockSize == 0 ? kBlockSize : alignof(std::max_align_t)};
  auto* data = static_cast<std::byte*>(::operator new(size, alignment));
  const auto release = [alignment](std::byte* pointer) {
    ::operator delete(pointer, alignment);
  };
  return {std::shared_ptr<std::byte>(data, release), size, size};
}

Buffer Buffer::allocate_zeroed(size_t size) {
  Buffer buffer = allocate(size);
  std::fill_n(buffer.data(), size, std::byte{0});
  return buffer;
}

Buffer Buffer::copy_from(ByteSpan bytes) {
  Buffer buffer = allocate(bytes.size());
  std::copy(bytes.begin(), bytes.end(), buffer.data());
  return buffer;
}

Buffer Buffer::get_slice(size_t offset, size_t length) const {
  CHECK(offset <= size_ && length <= size_ - offset,
        "offset={} length={} size={}", offset, length, size_);
  return {std::shared_ptr<std::byte>(data_, data() + offset), length,
          storage_size_};
}

size_t get_total_size(const BufferList& buffers) {
  size_t total_size = 0;
  for (const Buffer& buffer : buffers) total_size += buffer.size();
  return total_size;
}

void copy_to_buffers(ByteSpan source, const BufferList& buffers) {
  for (const Buffer& buffer : buffers) {
    std::copy_n(source.data(), buffer.size(), buffer.data());
    source = source.subspan(buffer.size());
  }
}

}  // namespace arenafs
