// The framing of every record in a replica's directory.
#pragma once

#include <google/protobuf/message_lite.h>

#include "base/buffer.h"
#include "base/result.h"
#include "base/units.h"
#include "runtime/storage.h"

namespace arenafs::raft {

// Bounds the serialized message of a record.
inline constexpr uint64_t kMaxRecordPayloadSize = 8 * kMiB;

// The position of the header's last field, which is never zero.
inline constexpr uint64_t kRecordVersionOffset = 12;

// Returns a header and `message`, padded with zeros to a multiple of
// `alignment`. The checksum covers `salt`, which ties the record to its volume
// and location.
Buffer encode_record(const google::protobuf::MessageLite& message,
                     uint64_t salt, uint64_t alignment = 1);

// Returns the unpadded size that the header at the start of `bytes` declares,
// or zero if there is no plausible header.
uint64_t get_declared_size(ByteSpan bytes);

// Requires a plausible header.
uint32_t get_record_version(ByteSpan bytes);

// Parses the record at the start of `bytes` and returns its unpadded size.
// kChecksumMismatch if it is incomplete or damaged, and kNotSupported if it is
// intact and has another format version.
Result<uint64_t> decode_record(ByteSpan bytes, uint64_t salt,
                               google::protobuf::MessageLite& message);

// Like decode_record(), for the record at `offset` of `file`.
Task<Result<uint64_t>> read_record(File& file, uint64_t offset, uint64_t salt,
                                   google::protobuf::MessageLite& message);

}  // namespace arenafs::raft
