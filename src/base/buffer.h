#pragma once

#include <cstddef>
#include <memory>
#include <span>
#include <string_view>
#include <vector>

namespace arenafs {

using ByteSpan = std::span<const std::byte>;
using MutableByteSpan = std::span<std::byte>;

inline ByteSpan to_bytes(std::string_view text) {
  return std::as_bytes(std::span(text));
}
inline std::string_view to_string_view(ByteSpan bytes) {
  return {reinterpret_cast<const char*>(bytes.data()), bytes.size()};
}

// A reference-counted byte range. Copies and slices share the storage.
class Buffer {
 public:
  Buffer() = default;

  // Returns uninitialized storage, aligned to kBlockSize if `size` is a
  // multiple of it. A size of about 1 MiB takes a slot of the TransferPool.
  static Buffer allocate(size_t size);
  static Buffer allocate_zeroed(size_t size);
  static Buffer copy_from(ByteSpan bytes);

  std::byte* data() const { return data_.get(); }
  size_t size() const { return size_; }
  bool empty() const { return size_ == 0; }
  MutableByteSpan get_span() const { return {data(), size_}; }
  // Returns the amount of memory that this buffer keeps allocated.
  size_t get_storage_size() const { return storage_size_; }

  // Requires offset + length <= size().
  Buffer get_slice(size_t offset, size_t length) const;

 private:
  Buffer(std::shared_ptr<std::byte> data, size_t size, size_t storage_size)
      : data_(std::move(data)), size_(size), storage_size_(storage_size) {}

  std::shared_ptr<std::byte> data_;
  size_t size_ = 0;
  size_t storage_size_ = 0;
};

// The concatenation of its elements.
using BufferList = std::vector<Buffer>;

size_t get_total_size(const BufferList& buffers);

// Fills `buffers` from `source`, which must have their total size.
void copy_to_buffers(ByteSpan source, const BufferList& buffers);

}  // namespace arenafs
