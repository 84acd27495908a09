// The layout of a LUN:
//
//   0        LunLabel
//   64 KiB   LogProgress with an even sequence
//   128 KiB  LogProgress with an odd sequence
//   192 KiB  LunOwner
//   256 KiB  WitnessRecord, in 16 slots of four
//   512 KiB  RetiredNames, in consecutive records
//   1 MiB    LunLabel, the second copy
//   1.5 MiB  RetiredNames, the second copy
//   2 MiB    arenas
//
// Each record is one block: a magic number, a checksum of the rest of the
// block, the format version, the message's length, the message, and zeros.
#pragma once

#include <google/protobuf/message_lite.h>

#include <array>

#include "base/buffer.h"
#include "base/result.h"
#include "base/units.h"
#include "block_server/records.pb.h"

namespace arenafs::block {

inline constexpr uint64_t kLabelOffset = 0;
inline constexpr std::array<uint64_t, 2> kLabelOffsets = {kLabelOffset, kMiB};
inline constexpr uint64_t kOwnerOffset = 192 * kKiB;
inline constexpr uint64_t kClaimMarkerOffset = 224 * kKiB;
inline constexpr uint64_t kWitnessAreaOffset = 256 * kKiB;
inline constexpr uint64_t kWitnessAreaSize = 256 * kKiB;
inline constexpr uint64_t kRetiredNamesSize = 512 * kKiB;
inline constexpr std::array<uint64_t, 2> kRetiredNamesOffsets = {512 * kKiB,
                                                                 1536 * kKiB};
// One huge page, so that arenas share no page with the records.
inline constexpr uint64_t kReservedAreaSize = 2 * kMiB;

constexpr uint64_t get_progress_offset(uint64_t sequence) {
  return (1 + sequence % 2) * 64 * kKiB;
}

// Returns kInvalidArgument if `message` does not fit in one block.
Result<Buffer> encode_record(const google::protobuf::MessageLite& message);

// Requires block.size() == kBlockSize.
//
// Errors:
//   kNotFound:         `block` does not start with the magic number.
//   kChecksumMismatch: the record is corrupt.
//   kNotSupported:     it has another format version.
Result<void> decode_record(ByteSpan block,
                           google::protobuf::MessageLite& message);

// As decode_record(), and kInvalidArgument for an impossible geometry.
Result<proto::LunLabel> decode_label(ByteSpan block);

// Returns kInvalidArgument unless `label` describes at least one aligned arena,
// and all of them lie between the reserved area and an addressable size.
Result<void> check_geometry(const proto::LunLabel& label);

}  // namespace arenafs::block
