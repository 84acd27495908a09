#pragma once

#include <absl/functional/function_ref.h>

#include <algorithm>
#include <cstring>

#include "base/buffer.h"
#include "fuzz_inputs.pb.h"

namespace arenafs::fuzz {

// Edits `encoded` in place, which must not be empty, and returns what remains
// after the truncation.
inline Buffer apply_damage(
    const Damage& damage, const Buffer& encoded,
    absl::FunctionRef<void(MutableByteSpan)> recompute_checksums) {
  for (const Damage::Edit& edit : damage.edits()) {
    const size_t offset = edit.offset() % encoded.size();
    std::memcpy(encoded.data() + offset, edit.data().data(),
                std::min(edit.data().size(), encoded.size() - offset));
  }
  if (!damage.keep_checksums()) recompute_checksums(encoded.get_span());
  return encoded.get_slice(
      0, encoded.size() - damage.truncated_byte_count() % encoded.size());
}

}  // namespace arenafs::fuzz
