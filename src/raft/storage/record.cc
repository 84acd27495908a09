#include "raft/storage/record.h"

#include <bit>
#include <cstring>

#include "base/checksum.h"
#include "net/rpc.h"

namespace arenafs::raft {
namespace {

// Release 0.1.0 writes version 1. It must refuse later logs, whose commands it
// would apply under other rules.
constexpr uint32_t kFormatVersion = 2;
constexpr uint32_t kMinFormatVersion = 1;

struct RecordHeader {
  // Covers the salt, the rest of the header and the payload.
  uint64_t checksum;
  uint32_t payload_size;
  uint32_t version;
};
static_assert(offsetof(RecordHeader, version) == kRecordVersionOffset);
static_assert(std::endian::native == std::endian::little);

uint64_t compute_record_checksum(ByteSpan record, uint64_t salt) {
  return compute_checksum(record.subspan(sizeof(RecordHeader::checksum)), salt);
}

RecordHeader get_header(ByteSpan bytes) {
  RecordHeader header{};
  if (bytes.size() >= sizeof(header)) {
    std::memcpy(&header, bytes.data(), sizeof(header));
  }
  return header;
}

}  // namespace

Buffer encode_record(const google::protobuf::MessageLite& message,
                     uint64_t salt, uint64_t alignment) {
  const uint64_t payload_size = message.ByteSizeLong();
  CHECK(payload_size <= kMaxRecordPayloadSize, "payload_size={}", payload_size);
  const uint64_t size = sizeof(RecordHeader) + payload_size;
  Buffer record = Buffer::allocate(round_up(size, alignment));
  RecordHeader header{0, static_cast<uint32_t>(payload_size), kFormatVersion};
  std::memcpy(record.data(), &header, sizeof(header));
  message.SerializeWithCachedSizesToArray(
      reinterpret_cast<uint8_t*>(record.data() + sizeof(header)));
  std::memset(record.data() + size, 0, record.size() - size);
  header.checksum =
      compute_record_checksum(record.get_span().first(size), salt);
  std::memcpy(record.data(), &header, sizeof(header));
  return record;
}

uint64_t get_declared_size(ByteSpan bytes) {
  const RecordHeader header = get_header(bytes);
  const bool is_plausible = header.version > 0 && header.version <= UINT8_MAX &&
                            header.payload_size <= kMaxRecordPayloadSize;
  return is_plausible ? sizeof(header) + header.payload_size : 0;
}

uint32_t get_record_version(ByteSpan bytes) {
  return get_header(bytes).version;
}

Result<uint64_t> decode_record(ByteSpan bytes, uint64_t salt,
                               google::protobuf::MessageLite& message) {
  const RecordHeader header = get_header(bytes);
  const uint64_t size = get_declared_size(bytes);
  if (size == 0 || size > bytes.size() ||
      header.checksum != compute_record_checksum(bytes.first(size), salt)) {
    return Error{ErrorCode::kChecksumMismatch, "a record fails its checksum"};
  }
  if (header.version < kMinFormatVersion || header.version > kFormatVersion) {
    return make_error(ErrorCode::kNotSupported,
                      "a record has format version={}, expected {} to {}",
                      header.version, kMinFormatVersion, kFormatVersion);
  }
  if (parse_message(bytes.first(size).subspan(sizeof(header)), message)
          .has_error()) {
    return Error{ErrorCode::kChecksumMismatch, "a record is malformed"};
  }
  return size;
}

Task<Result<uint64_t>> read_record(File& file, uint64_t offset, uint64_t salt,
                                   google::protobuf::MessageLite& message) {
  CO_ASSIGN_OR_RETURN(const uint64_t file_size, co_await file.get_size());
  const uint64_t remaining_size = file_size - std::min(offset, file_size);
  Buffer bytes;
  if (remaining_size >= sizeof(RecordHeader)) {
    const Buffer header = Buffer::allocate(sizeof(RecordHeader));
    CO_RETURN_IF_ERROR(co_await file.read(offset, header.get_span()));
    bytes = Buffer::allocate(std::clamp<uint64_t>(
        get_declared_size(header.get_span()), header.size(), remaining_size));
    CO_RETURN_IF_ERROR(co_await file.read(offset, bytes.get_span()));
  }
  co_return decode_record(bytes.get_span(), salt, message);
}

}  // namespace arenafs::raft
