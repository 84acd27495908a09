#pragma once

#include <memory>
#include <string>

#include "block_server/records/records.h"
#include "runtime/runtime.h"

namespace arenafs::block {

// Reads and writes the records of a LUN on the medium. The page cache would
// hide damage and the writes of another host, and one bad sector would fail
// every record in its folio. Writes are synchronous.
class RecordFile {
 public:
  // Uses the page cache only on a file system without O_DIRECT.
  Task<Result<void>> open(Storage& storage, std::string path);

  // Returns the errors of File::read() and decode_record(). `message` must
  // outlive the task.
  Task<Result<void>> read_record(uint64_t offset,
                                 google::protobuf::MessageLite& message);
  Task<Result<void>> read_blocks(uint64_t offset, MutableByteSpan destination) {
    return file_->read(offset, destination);
  }
  // Fails with kIoError instead of extending a truncated LUN.
  Task<Result<void>> write_record(uint64_t offset,
                                  const google::protobuf::MessageLite& message);

 private:
  std::unique_ptr<File> file_;
};

}  // namespace arenafs::block
