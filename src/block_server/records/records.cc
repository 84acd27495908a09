#include "block_server/records/records.h"

#include <array>
#include <bit>
#include <cstring>

#include "base/checksum.h"
#include "base/identifiers.h"

namespace arenafs::block {
namespace {

static_assert(std::endian::native == std::endian::little);

constexpr std::array<char, 8> kMagic = {'a', 'r', 'e', 'n', 'a', 'L', 'U', 'N'};
constexpr uint32_t kFormatVersion = 1;

struct RecordHeader {
  std::array<char, 8> magic;
  uint64_t checksum;
  uint32_t version;
  uint32_t message_length;
};

constexpr uint64_t kMaxMessageLength = kBlockSize - sizeof(RecordHeader);

uint64_t compute_record_checksum(ByteSpan block) {
  return compute_checksum(block.subspan(offsetof(RecordHeader, version)));
}

}  // namespace

Result<Buffer> encode_record(const google::protobuf::MessageLite& message) {
  const size_t length = message.ByteSizeLong();
  if (length > kMaxMessageLength) {
    return make_error(ErrorCode::kInvalidArgument,
                      "a record of {} bytes exceeds the limit of {}", length,
                      kMaxMessageLength);
  }
  const Buffer block = Buffer::allocate_zeroed(kBlockSize);
  RecordHeader header{kMagic, 0, kFormatVersion, static_cast<uint32_t>(length)};
  std::memcpy(block.data(), &header, sizeof(header));
  CHECK(message.SerializeToArray(block.data() + sizeof(header), length));
  header.checksum = compute_record_checksum(block.get_span());
  std::memcpy(block.data(), &header, sizeof(header));
  return block;
}

Result<void> decode_record(ByteSpan block,
                           google::protobuf::MessageLite& message) {
  CHECK(block.size() == kBlockSize);
  RecordHeader header;
  std::memcpy(&header, block.data(), sizeof(header));
  if (header.magic != kMagic) {
    return make_error(ErrorCode::kNotFound, "no arenafs magic number");
  }
  if (header.checksum != compute_record_checksum(block)) {
    return make_error(ErrorCode::kChecksumMismatch,
                      "corrupt record: checksum mismatch");
  }
  if (header.version != kFormatVersion) {
    return make_error(ErrorCode::kNotSupported,
                      "unsupported format version: expected={} actual={}",
                      kFormatVersion, header.version);
  }
  if (header.message_length > kMaxMessageLength ||
      !message.ParseFromArray(block.data() + sizeof(header),
                              header.message_length)) {
    return make_error(ErrorCode::kChecksumMismatch,
                      "corrupt record: malformed message of length={}",
                      header.message_length);
  }
  return {};
}

Result<proto::LunLabel> decode_label(ByteSpan block) {
  proto::LunLabel label;
  RETURN_IF_ERROR(decode_record(block, label));
  RETURN_IF_ERROR(check_geometry(label));
  return label;
}

Result<void> check_geometry(const proto::LunLabel& label) {
  constexpr uint64_t kMaxLunSize = uint64_t{1} << kLunOffsetBits;
  if (label.arena_size() == 0 || label.arena_size() % kBlockSize != 0) {
    return make_error(ErrorCode::kInvalidArgument,
                      "arena_size={} is not a positive multiple of {}",
                      label.arena_size(), kBlockSize);
  }
  if (label.size() >= kMaxLunSize) {
    return make_error(ErrorCode::kInvalidArgument,
                      "size={} is not below the limit of {}", label.size(),
                      kMaxLunSize);
  }
  const uint64_t offset = label.first_arena_offset();
  if (offset == 0 || offset % kReservedAreaSize != 0 || offset > label.size() ||
      label.arena_count() == 0 ||
      label.arena_count() > (label.size() - offset) / label.arena_size()) {
    return make_error(
        ErrorCode::kInvalidArgument,
        "size={} cannot hold {} reserved bytes and {} arenas of arena_size={}",
        label.size(), offset, std::max<uint64_t>(label.arena_count(), 1),
        label.arena_size());
  }
  return {};
}

}  // namespace arenafs::block
