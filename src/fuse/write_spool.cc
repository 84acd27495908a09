#include "fuse/write_spool.h"

#include <fcntl.h>
#include <linux/fuse.h>

#include <cstring>

#include "base/counter.h"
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

Result<void> WriteSpool::push_request(ByteSpan request) {
  RETURN_IF_ERROR(open_file());
  fuse_in_header header{};
  std::memcpy(&header, request.data(), sizeof(header));
  const uint64_t offset = end_offset_;
  end_offset_ += round_up(request.size(), kBlockSize);
  const int descriptor = file_->get();
  const int64_t result = loop_.call_system(CallDuration::kUsuallyShort, [&] {
    return pwrite(descriptor, request.data(), request.size(), offset);
  });
  RETURN_IF_ERROR(check_transfer(result, request.size()));
  COUNT_EVENT("fuse.write_spooled");
  entries_.push_back({header.unique, offset, request.size()});
  return {};
}

Result<size_t> WriteSpool::pop_request(MutableByteSpan destination) {
  const Entry entry = entries_.front();
  const int descriptor = file_->get();
  const int64_t result = loop_.call_system(CallDuration::kUsuallyShort, [&] {
    const int64_t size =
        pread(descriptor, destination.data(), entry.size, entry.offset);
    if (size >= 0) {
      fallocate(descriptor, FALLOC_FL_PUNCH_HOLE | FALLOC_FL_KEEP_SIZE,
                entry.offset, round_up(entry.size, kBlockSize));
    }
    return size;
  });
  entries_.pop_front();
  // No push is in progress, so its offsets can be used again.
  if (entries_.empty() &&
      end_offset_ == entry.offset + round_up(entry.size, kBlockSize)) {
    end_offset_ = 0;
  }
  RETURN_IF_ERROR(check_transfer(result, entry.size));
  return entry.size;
}

Result<void> WriteSpool::open_file() {
  if (file_) return {};
  const int64_t descriptor = loop_.call_system(CallDuration::kUsuallyShort, [] {
    return open(kSpoolDirectory, O_TMPFILE | O_EXCL | O_RDWR | O_CLOEXEC, 0600);
  });
  if (descriptor < 0) {
    return make_error(ErrorCode::kIoError,
                      "cannot create a file for waiting writes in {}: {}",
                      kSpoolDirectory, describe_errno(-descriptor));
  }
  file_.emplace(descriptor);
  return {};
}

}  // namespace arenafs::fuse
