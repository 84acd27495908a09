#include "system/direct_writer.h"

#include <sys/eventfd.h>
#include <sys/syscall.h>

#include <algorithm>
#include <array>

namespace arenafs {
namespace {

constexpr size_t kMaxWriteCount = 4;

}  // namespace

std::unique_ptr<DirectWriter> DirectWriter::try_create(EventLoop& loop) {
  // The descriptor is never read: each completion is a new edge.
  auto event = loop.watch(Descriptor(eventfd(0, EFD_CLOEXEC | EFD_NONBLOCK)));
  aio_context_t context = 0;
  if (event.has_error() ||
      syscall(SYS_io_setup, kMaxWriteCount, &context) != 0) {
    return nullptr;
  }
  return std::make_unique<DirectWriter>(context, std::move(event.get_value()));
}

DirectWriter::DirectWriter(aio_context_t context,
                           std::unique_ptr<WatchedDescriptor> event)
    : context_(context),
      event_(std::move(event)),
      slots_(event_->loop.get_scheduler(), kMaxWriteCount) {}

DirectWriter::~DirectWriter() { syscall(SYS_io_destroy, context_); }

Task<int64_t> DirectWriter::write_some(const Descriptor& descriptor,
                                       uint64_t offset, ByteSpan source) {
  const Semaphore::Permit permit = co_await slots_.acquire();
  const auto write = writes_.insert(
      writes_.end(), {Buffer::allocate(round_up(source.size(), kBlockSize))});
  std::copy(source.begin(), source.end(), write->data.data());
  iocb request{};
  request.aio_data = request.aio_buf =
      reinterpret_cast<uint64_t>(write->data.data());
  request.aio_lio_opcode = IOCB_CMD_PWRITE;
  request.aio_fildes = descriptor.get();
  request.aio_nbytes = source.size();
  request.aio_offset = static_cast<int64_t>(offset);
  request.aio_flags = IOCB_FLAG_RESFD;
  request.aio_resfd = event_->descriptor.get();
  const auto submit_request = [&] {
    iocb* pointer = &request;
    return syscall(SYS_io_submit, context_, 1L, &pointer);
  };
  // io_submit blocks if the file grows or the disk is congested.
  int64_t result = co_await event_->loop.submit_call(
      CallDuration::kUsuallyShort, submit_request);
  if (result >= 0) {
    for (collect_results(); !write->result; collect_results()) {
      co_await event_->input.changed.wait();
    }
    result = *write->result;
  }
  writes_.erase(write);
  co_return result;
}

void DirectWriter::collect_results() {
  std::array<io_event, kMaxWriteCount> events{};
  const timespec timeout{};
  const int64_t count = retry_system_call([&] {
    return syscall(SYS_io_getevents, context_, 0L, events.size(), events.data(),
                   &timeout);
  });
  CHECK(count >= 0, "io_getevents: {}", describe_errno(-count));
  for (const io_event& event : std::span(events).first(count)) {
    for (Write& write : writes_) {
      if (reinterpret_cast<uint64_t>(write.data.data()) == event.data) {
        write.result = event.res;
      }
    }
  }
}

}  // namespace arenafs
