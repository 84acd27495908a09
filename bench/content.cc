#include "bench/content.h"

#include <algorithm>
#include <array>
#include <bit>
#include <cstring>

namespace arenafs::bench {
namespace {

static_assert(std::endian::native == std::endian::little);

using Vector = uint64_t __attribute__((vector_size(16)));

constexpr size_t kPageSize = 4096;
constexpr size_t kCacheLineSize = 4 * sizeof(Vector);

// The SplitMix64 output function, which is a bijection.
constexpr uint64_t mix_bits(uint64_t value) {
  value += 0x9e3779b97f4a7c15;
  value = (value ^ (value >> 30)) * 0xbf58476d1ce4e5b9;
  value = (value ^ (value >> 27)) * 0x94d049bb133111eb;
  return value ^ (value >> 31);
}

alignas(kCacheLineSize) constexpr auto kBasePage = [] {
  std::array<std::byte, kPageSize> page{};
  for (size_t index = 0; index < kPageSize; ++index) {
    page[index] = static_cast<std::byte>(mix_bits(index));
  }
  return page;
}();

Vector load_vector(const std::byte* source) {
  Vector vector;
  std::memcpy(&vector, source, sizeof(vector));
  return vector;
}

// Up to `max_size` bytes of content that lie within one page.
class Segment {
 public:
  Segment(ContentId content_id, uint64_t offset, size_t max_size)
      : base_(kBasePage.data() + offset % kPageSize),
        size_(std::min<size_t>(max_size, kPageSize - offset % kPageSize)),
        key_(std::rotr(
            mix_bits(static_cast<uint64_t>(content_id) + offset / kPageSize),
            static_cast<int>(offset % 8 * 8))) {}

  size_t get_size() const { return size_; }

  void copy_to(std::byte* output) const {
    const Segment segment = *this;  // Unlike *this, `output` cannot alias it.
    size_t index = 0;
#pragma GCC unroll 8
    for (; index < segment.get_vectorized_size(); index += sizeof(Vector)) {
      const Vector vector = segment.get_vector(index);
      std::memcpy(output + index, &vector, sizeof(vector));
    }
    for (; index < size_; ++index) output[index] = get_byte(index);
  }

  uint64_t count_differences(const std::byte* data) const {
    Vector difference{};
    size_t index = 0;
    const auto compare_vector = [&](size_t vector_index) {
      const size_t offset = index + vector_index * sizeof(Vector);
      return get_vector(offset) ^ load_vector(data + offset);
    };
    for (; index < get_vectorized_size(); index += kCacheLineSize) {
      difference |= (compare_vector(0) | compare_vector(1)) |
                    (compare_vector(2) | compare_vector(3));
    }
    if ((difference[0] | difference[1]) != 0) index = 0;
    uint64_t difference_count = 0;
    for (; index < size_; ++index) {
      difference_count += data[index] != get_byte(index);
    }
    return difference_count;
  }

 private:
  size_t get_vectorized_size() const { return size_ - size_ % kCacheLineSize; }

  Vector get_vector(size_t index) const {
    return load_vector(base_ + index) ^ key_;
  }

  std::byte get_byte(size_t index) const {
    return base_[index] ^ static_cast<std::byte>(key_ >> (index % 8 * 8));
  }

  const std::byte* base_;
  size_t size_;
  uint64_t key_;
};

}  // namespace

ContentId make_content_id(std::string_view path, uint64_t version) {
  uint64_t hash = mix_bits(version);
  for (const char character : path) {
    hash = mix_bits(hash ^ static_cast<unsigned char>(character));
  }
  return ContentId{hash};
}

void generate_content(ContentId content_id, uint64_t offset,
                      std::span<std::byte> output) {
  for (size_t index = 0; index < output.size();) {
    const Segment segment(content_id, offset + index, output.size() - index);
    segment.copy_to(&output[index]);
    index += segment.get_size();
  }
}

uint64_t count_wrong_bytes(ContentId content_id, uint64_t offset,
                           std::span<const std::byte> data) {
  uint64_t wrong_byte_count = 0;
  for (size_t index = 0; index < data.size();) {
    const Segment segment(content_id, offset + index, data.size() - index);
    wrong_byte_count += segment.count_differences(&data[index]);
    index += segment.get_size();
  }
  return wrong_byte_count;
}

}  // namespace arenafs::bench
