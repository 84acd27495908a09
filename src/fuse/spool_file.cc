#include "fuse/spool_file.h"

#include <fcntl.h>

#include "base/units.h"

namespace arenafs::fuse {
namespace {

// Unlike /tmp, it is rarely in memory. $TMPDIR could lie on this mount.
constexpr const char* kSpoolDirectory = "/var/tmp";

// `result` is that of EventLoop::call_system().
Result<void> check_transfer(int64_t result, size_t size) {
  if (result == static_cast<int64_t>(size)) return {};
  return make_error(ErrorCode::kIoError,
                    "cannot transfer size={} of a waiting write in {}: {}",
                    size, kSpoolDirectory,
                    result < 0 ? describe_errno(-result) : "short transfer");
}

}  // namespace

Result<uint64_t> SpoolFile::append_data(ByteSpan data) {
  RETURN_IF_ERROR(open_file());
  const uint64_t offset = end_offset_;
  end_offset_ += round_up(data.size(), kBlockSize);
  ++range_count_;
  const int descriptor = file_->get();
  const int64_t result = loop_.call_system(CallDuration::kUsuallyShort, [&] {
    return pwrite(descriptor, data.data(), data.size(), offset);
  });
  const Result<void> written = check_transfer(result, data.size());
  if (!written.has_error()) return offset;
  release_range();
  return written.get_error();
}

Result<void> SpoolFile::consume_data(uint64_t offset,
                                     MutableByteSpan destination) {
  const int descriptor = file_->get();
  const int64_t result = loop_.call_system(CallDuration::kUsuallyShort, [&] {
    const int64_t size =
        pread(descriptor, destination.data(), destination.size(), offset);
    if (size >= 0) {
      fallocate(descriptor, FALLOC_FL_PUNCH_HOLE | FALLOC_FL_KEEP_SIZE, offset,
                round_up(destination.size(), kBlockSize));
    }
    return size;
  });
  release_range();
  return check_transfer(result, destination.size());
}

Result<void> SpoolFile::open_file() {
  if (file_) return {};
  const int64_t result = loop_.call_system(CallDuration::kUsuallyShort, [] {
    return open(kSpoolDirectory, O_TMPFILE | O_EXCL | O_RDWR | O_CLOEXEC, 0600);
  });
  if (result < 0) {
    return make_error(ErrorCode::kIoError,
                      "cannot create a file for waiting writes in {}: {}",
                      kSpoolDirectory, describe_errno(-result));
  }
  Descriptor descriptor(result);
  // Another task can have opened one meanwhile.
  if (!file_) file_.emplace(std::move(descriptor));
  return {};
}

void SpoolFile::release_range() {
  if (--range_count_ == 0) end_offset_ = 0;
}

}  // namespace arenafs::fuse
