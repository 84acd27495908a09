#include "fuse/takeover/request_gate.h"

#include "fuse/file_system.h"

namespace arenafs::fuse {
namespace {

const fuse_in_header& get_header(ByteSpan request) {
  return *reinterpret_cast<const fuse_in_header*>(request.data());
}

// Whether work in progress can wait for the request.
bool is_awaited(const fuse_in_header& header) {
  switch (header.opcode) {
    case FUSE_NOTIFY_REPLY:
    case FUSE_FORGET:
    case FUSE_BATCH_FORGET:
    case FUSE_RELEASE:
    case FUSE_RELEASEDIR:
      return true;
    case FUSE_WRITE: {
      const auto& write = *reinterpret_cast<const fuse_write_in*>(&header + 1);
      fuse_file_info info{};
      info.fh = write.fh;
      // A marker file has no handle. A split append keeps its write lease.
      if ((write.write_flags & FUSE_WRITE_CACHE) != 0 ||
          (get_inode_id(header.nodeid) != InodeId{} &&
           get_handle(info).split_append.remaining_length > 0)) {
        return true;
      }
      break;
    }
    default:
      break;
  }
  return header.pid != 0 && is_own_thread(static_cast<pid_t>(header.pid));
}

}  // namespace

void RequestGate::open_gate() {
  is_closed_ = false;
  if (has_due_request()) wake_reader_();
}

size_t RequestGate::take_request(MutableByteSpan destination) {
  const std::string request = std::move(queue_.front());
  queue_.pop_front();
  std::ranges::copy(std::as_bytes(std::span(request)), destination.begin());
  return request.size();
}

void RequestGate::restart_request(std::string request) {
  // Its INTERRUPT can be in the queue.
  queue_.push_front(std::move(request));
  if (has_due_request()) wake_reader_();
}

bool RequestGate::queue_unless_awaited(ByteSpan request) {
  if (is_awaited(get_header(request))) {
    ++passed_count_;
    return false;
  }
  queue_.push_back(copy_request(request));
  return true;
}

std::string copy_request(ByteSpan buffer) {
  return {reinterpret_cast<const char*>(buffer.data()), get_header(buffer).len};
}

}  // namespace arenafs::fuse
