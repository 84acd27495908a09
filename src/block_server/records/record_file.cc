#include "block_server/records/record_file.h"

namespace arenafs::block {

Task<Result<void>> RecordFile::open(Storage& storage, std::string path) {
  OpenOptions options{.direct = true, .synchronous = true};
  auto file = co_await storage.open_file(path, options);
  if (file.has_error()) {
    options.direct = false;
    file = co_await storage.open_file(path, options);
  }
  CO_ASSIGN_OR_RETURN(file_, std::move(file));
  co_return {};
}

Task<Result<void>> RecordFile::read_record(
    uint64_t offset, google::protobuf::MessageLite& message) {
  const Buffer block = Buffer::allocate(kBlockSize);
  CO_RETURN_IF_ERROR(co_await file_->read(offset, block.get_span()));
  co_return decode_record(block.get_span(), message);
}

Task<Result<void>> RecordFile::write_record(
    uint64_t offset, const google::protobuf::MessageLite& message) {
  CO_ASSIGN_OR_RETURN(const Buffer block, encode_record(message));
  CO_ASSIGN_OR_RETURN(const uint64_t size, co_await file_->get_size());
  if (size < offset + kBlockSize) {
    co_return make_error(
        ErrorCode::kIoError,
        "the record at offset={} is beyond the end of the LUN (size={})",
        offset, size);
  }
  co_return co_await file_->write(offset, block.get_span());
}

}  // namespace arenafs::block
