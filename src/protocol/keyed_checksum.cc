#include "protocol/keyed_checksum.h"

#ifdef __x86_64__
#include <immintrin.h>
#endif

#include <algorithm>
#include <cstring>
#include <utility>

#include "base/checksum.h"

namespace arenafs {
namespace {

using Key = KeyedChecksum::Key;
using Sums = KeyedChecksum::Sums;

constexpr size_t kWordCount = KeyedChecksum::kSegmentSize / sizeof(uint64_t);

// SplitMix64.
uint64_t generate_key_word(uint64_t& state) {
  uint64_t word = state += 0x9e3779b97f4a7c15;
  word = (word ^ word >> 30) * 0xbf58476d1ce4e5b9;
  word = (word ^ word >> 27) * 0x94d049bb133111eb;
  return word ^ word >> 31;
}

uint64_t multiply_halves(uint64_t word, uint64_t key_word) {
  return uint64_t{static_cast<uint32_t>(word + key_word)} *
         static_cast<uint32_t>((word >> 32) + (key_word >> 32));
}

#ifdef __x86_64__
constexpr size_t kPrefetchDistance = 4096;

// NOLINTBEGIN(portability-simd-intrinsics)
[[gnu::target("avx2")]] __m256i load_words(const void* address) {
  return _mm256_loadu_si256(static_cast<const __m256i*>(address));
}

[[gnu::target("avx2")]] __m256i multiply_halves(__m256i words,
                                                const uint64_t* key_words) {
  const __m256i halves = _mm256_add_epi32(words, load_words(key_words));
  return _mm256_mul_epu32(halves, _mm256_srli_epi64(halves, 32));
}

[[gnu::target("avx2")]] uint64_t add_lanes(__m256i words) {
  const __m128i pair = _mm_add_epi64(_mm256_castsi256_si128(words),
                                     _mm256_extracti128_si256(words, 1));
  return _mm_cvtsi128_si64(_mm_add_epi64(pair, _mm_unpackhi_epi64(pair, pair)));
}

[[gnu::target("avx2")]] Sums sum_segment_with_avx2(const Key& key,
                                                   const std::byte* segment) {
  __m256i first = _mm256_setzero_si256();
  __m256i second = first;
  for (size_t index = 0; index < kWordCount; index += 4) {
    // Data that has left the L2 cache sums at 13.6 GB/s instead of 7.9.
    if (index % 8 == 0) {
      _mm_prefetch(segment + index * sizeof(uint64_t) + kPrefetchDistance,
                   _MM_HINT_T1);
    }
    const __m256i words = load_words(segment + index * sizeof(uint64_t));
    first = _mm256_add_epi64(first, multiply_halves(words, &key[index]));
    second = _mm256_add_epi64(second, multiply_halves(words, &key[index + 1]));
  }
  return {add_lanes(first), add_lanes(second)};
}
// NOLINTEND(portability-simd-intrinsics)
#endif

Sums sum_segment(const Key& key, const std::byte* segment) {
#ifdef __x86_64__
  if (__builtin_cpu_supports("avx2"))
    return sum_segment_with_avx2(key, segment);
#endif
  Sums sums{};
  for (size_t index = 0; index < kWordCount; ++index) {
    uint64_t word = 0;
    std::memcpy(&word, segment + index * sizeof(word), sizeof(word));
    sums[0] += multiply_halves(word, key[index]);
    sums[1] += multiply_halves(word, key[index + 1]);
  }
  return sums;
}

}  // namespace

KeyedChecksum::KeyedChecksum(uint64_t seed) {
  for (uint64_t& word : key_) word = generate_key_word(seed);
}

void KeyedChecksum::add_segment(const std::byte* segment) {
  if (sums_count_ == sums_.size()) fold_sums();
  sums_[sums_count_++] = sum_segment(key_, segment);
}

void KeyedChecksum::fold_sums() {
  checksum_ = compute_checksum(
      std::as_bytes(std::span(sums_).first(std::exchange(sums_count_, 0))),
      checksum_);
}

void KeyedChecksum::add_bytes(ByteSpan bytes) {
  while (!bytes.empty()) {
    const size_t length = std::min(kSegmentSize - partial_size_, bytes.size());
    if (length == kSegmentSize) {
      add_segment(bytes.data());
    } else {
      std::memcpy(&partial_segment_[partial_size_], bytes.data(), length);
      partial_size_ = (partial_size_ + length) % kSegmentSize;
      if (partial_size_ == 0) add_segment(partial_segment_.data());
    }
    bytes = bytes.subspan(length);
  }
}

uint64_t KeyedChecksum::finish_block() {
  if (partial_size_ > 0) {
    std::ranges::fill(std::span(partial_segment_).subspan(partial_size_),
                      std::byte{0});
    partial_size_ = 0;
    add_segment(partial_segment_.data());
  }
  fold_sums();
  return std::exchange(checksum_, 0);
}

}  // namespace arenafs
