#pragma once

#include <algorithm>
#include <cstdint>
#include <memory>
#include <string_view>

#include "base/check.h"

namespace arenafs::metadata {

// A short immutable string that takes 8 bytes of a row, where std::string takes
// 32. See journal/state-store.md.
class CompactName {
 public:
  static constexpr size_t kMaxLength = UINT8_MAX;

  CompactName() = default;
  explicit CompactName(std::string_view text)
      : bytes_(std::make_unique_for_overwrite<Bytes>(1 + text.size())) {
    CHECK(text.size() <= kMaxLength, "length={}", text.size());
    bytes_[0] = static_cast<char>(text.size());
    std::ranges::copy(text, bytes_.get() + 1);
  }
  CompactName(const CompactName& other) : CompactName(other.get_text()) {}
  CompactName(CompactName&&) = default;
  CompactName& operator=(CompactName other) noexcept {
    bytes_.swap(other.bytes_);
    return *this;
  }

  std::string_view get_text() const {
    if (bytes_ == nullptr) return {};
    return {bytes_.get() + 1, static_cast<uint8_t>(bytes_[0])};
  }

 private:
  using Bytes = char[];  // NOLINT(modernize-avoid-c-arrays)

  // The length, followed by the text.
  std::unique_ptr<Bytes> bytes_;
};

}  // namespace arenafs::metadata
