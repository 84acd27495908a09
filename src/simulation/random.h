#pragma once

#include <cstdint>
#include <iterator>

#include "base/buffer.h"
#include "base/units.h"

namespace arenafs {

// A seeded generator (SplitMix64). Unlike the standard distributions, it gives
// the same values with every standard library.
class Random {
 public:
  explicit Random(uint64_t seed) : state_(seed) {}

  uint64_t get_next() {
    uint64_t value = state_ += 0x9e3779b97f4a7c15;
    value = (value ^ (value >> 30)) * 0xbf58476d1ce4e5b9;
    value = (value ^ (value >> 27)) * 0x94d049bb133111eb;
    return value ^ (value >> 31);
  }
  // Requires limit > 0.
  uint64_t get_below(uint64_t limit) { return get_next() % limit; }
  // Both bounds are inclusive.
  uint64_t get_between(uint64_t minimum, uint64_t maximum) {
    return minimum + get_below(maximum - minimum + 1);
  }
  Duration get_between(Duration minimum, Duration maximum) {
    return minimum + Duration(get_below((maximum - minimum).count() + 1));
  }
  // Returns a value in [0, 1).
  double get_fraction() {
    return static_cast<double>(get_next() >> 11) * 0x1p-53;
  }
  bool get_bool(double probability = 0.5) {
    return probability > 0 && get_fraction() < probability;
  }
  // Requires a non-empty `range`.
  template <typename Range>
  auto& pick_element(Range& range) {
    return *std::next(std::begin(range), get_below(std::size(range)));
  }
  void fill_bytes(MutableByteSpan destination);

 private:
  uint64_t state_;
};

}  // namespace arenafs
