#include "system/socket_stream.h"

#include <fcntl.h>
#include <linux/sockios.h>
#include <netinet/in.h>
#include <netinet/tcp.h>
#include <sys/ioctl.h>
#include <sys/socket.h>

#include <climits>

#include "system/pipe.h"

namespace arenafs {
namespace {

constexpr int kKeepaliveIdleSeconds = 30;
constexpr int kKeepaliveIntervalSeconds = 10;
constexpr int kKeepaliveProbeCount = 3;
// Fewer bytes arrive in one or two bursts of packets anyway.
constexpr size_t kMinLowWatermark = 64 * kKiB;
// The timeouts of calls depend on seeing the progress of a slow link.
constexpr Duration kLowWatermarkTimeout = 50ms;

std::vector<iovec> make_vectors(const BufferList& buffers) {
  std::vector<iovec> vectors;
  vectors.reserve(buffers.size());
  for (const Buffer& buffer : buffers) {
    if (!buffer.empty()) vectors.push_back({buffer.data(), buffer.size()});
  }
  return vectors;
}

// Removes the first `byte_count` bytes from `vectors`.
void consume_vectors(std::span<iovec>& vectors, size_t byte_count) {
  while (!vectors.empty() && byte_count >= vectors.front().iov_len) {
    byte_count -= vectors.front().iov_len;
    vectors = vectors.subspan(1);
  }
  if (byte_count == 0) return;
  iovec& first = vectors.front();
  first.iov_base = static_cast<std::byte*>(first.iov_base) + byte_count;
  first.iov_len -= byte_count;
}

class SocketStream final : public Stream {
 public:
  SocketStream(std::unique_ptr<WatchedDescriptor> socket, PipePool& pipes)
      : socket_(std::move(socket)), loop_(socket_->loop), pipes_(pipes) {
    set_option(IPPROTO_TCP, TCP_NODELAY, 1);
    set_option(SOL_SOCKET, SO_KEEPALIVE, 1);
    set_option(IPPROTO_TCP, TCP_KEEPIDLE, kKeepaliveIdleSeconds);
    set_option(IPPROTO_TCP, TCP_KEEPINTVL, kKeepaliveIntervalSeconds);
    set_option(IPPROTO_TCP, TCP_KEEPCNT, kKeepaliveProbeCount);
  }

  Task<Result<size_t>> read_some(MutableByteSpan destination) override {
    return read_bulk(destination, /*expected_size=*/1);
  }

  Task<Result<size_t>> read_bulk(MutableByteSpan destination,
                                 size_t expected_size) override {
    Readiness& input = socket_->input;
    if (input.is_ready && loop_.should_yield()) {
      co_await loop_.get_scheduler().yield();
    }
    if (!input.is_ready && expected_size >= kMinLowWatermark) {
      set_low_watermark(static_cast<int>(expected_size));
      co_await input.changed.wait(loop_.get_scheduler().get_time() +
                                  kLowWatermarkTimeout);
      input.is_ready = true;
    }
    const auto call = [&] {
      return recv(socket_->descriptor.get(), destination.data(),
                  destination.size(), 0);
    };
    while (!failure_) {
      if (!input.is_ready) {
        set_low_watermark(1);
        co_await input.changed.wait();
        continue;
      }
      input.is_ready = false;
      const int64_t size = co_await loop_.submit_call(
          estimate_duration(destination.size()), call);
      // A short read has drained the socket, so the next recv would only fail.
      if (size == std::ssize(destination) ||
          (size > 0 && socket_->is_hung_up)) {
        input.is_ready = true;
      }
      if (size > 0 && !failure_) co_return static_cast<size_t>(size);
      if (size == 0) fail("closed by the peer");
      if (size < 0 && size != -EAGAIN) fail(describe_errno(-size));
    }
    co_return *failure_;
  }

  Task<Result<void>> write_all(const BufferList& buffers) override {
    return send_buffers(buffers, /*flags=*/0);
  }

  Task<Result<void>> write_pinned(const BufferList& prefix,
                                  PinnedBytes& bytes) override {
    // MSG_MORE keeps the prefix from waking the peer on its own.
    CO_RETURN_IF_ERROR(co_await send_buffers(prefix, MSG_MORE));
    auto& pipe = static_cast<PipePool::Pipe&>(bytes);
    while (pipe.size > 0) {
      const auto call = [&] { return splice_to_socket(pipe, /*flags=*/0); };
      CO_ASSIGN_OR_RETURN(
          const uint64_t size,
          co_await send_some(estimate_duration(pipe.size), call));
      pipe.size -= size;
    }
    co_return {};
  }

  Task<Result<void>> write_by_reference(const BufferList& prefix,
                                        const BufferList& payload) override {
    const std::unique_ptr<PipePool::Pipe> pipe = pipes_.acquire_pipe();
    if (!pipe) co_return co_await Stream::write_by_reference(prefix, payload);
    CO_RETURN_IF_ERROR(co_await send_buffers(prefix, MSG_MORE));
    std::vector<iovec> vectors = make_vectors(payload);
    std::span<iovec> unpinned = vectors;
    const auto call = [&] {
      if (pipe->size == 0) {
        const ssize_t size = vmsplice(
            pipe->descriptors.write_end.get(), unpinned.data(),
            std::min<size_t>(unpinned.size(), IOV_MAX), SPLICE_F_NONBLOCK);
        if (size < 0) return size;
        pipe->size = size;
        consume_vectors(unpinned, size);
      }
      return splice_to_socket(*pipe, unpinned.empty() ? 0 : SPLICE_F_MORE);
    };
    while (pipe->size > 0 || !unpinned.empty()) {
      CO_ASSIGN_OR_RETURN(const uint64_t size,
                          co_await send_some(CallDuration::kLong, call));
      pipe->size -= size;
    }
    co_return {};
  }

  uint64_t get_delivered_size() override {
    int queued_size = 0;
    if (delivered_size_ < sent_size_ &&
        ioctl(socket_->descriptor.get(), SIOCOUTQ, &queued_size) == 0) {
      // The queue includes the bytes of a call that has not returned yet.
      delivered_size_ =
          std::max(delivered_size_,
                   sent_size_ - std::min<uint64_t>(sent_size_, queued_size));
    }
    return delivered_size_;
  }

  void close() override { fail("the stream is closed"); }

  const Descriptor& get_descriptor() const { return socket_->descriptor; }

 private:
  Task<Result<void>> send_buffers(const BufferList& buffers, int flags) {
    std::vector<iovec> vectors = make_vectors(buffers);
    std::span<iovec> unsent = vectors;
    const CallDuration duration = estimate_duration(get_total_size(buffers));
    while (!unsent.empty()) {
      const msghdr message{
          .msg_iov = unsent.data(),
          .msg_iovlen = std::min<size_t>(unsent.size(), IOV_MAX)};
      const auto call = [&] {
        return sendmsg(socket_->descriptor.get(), &message, flags);
      };
      CO_ASSIGN_OR_RETURN(const uint64_t size,
                          co_await send_some(duration, call));
      consume_vectors(unsent, size);
    }
    if (loop_.should_yield()) co_await loop_.get_scheduler().yield();
    co_return {};
  }

  // Repeats `system_call` until the socket takes bytes. Returns their count.
  Task<Result<uint64_t>> send_some(CallDuration duration,
                                   absl::FunctionRef<int64_t()> system_call) {
    Readiness& output = socket_->output;
    while (!failure_) {
      if (!std::exchange(output.is_ready, false)) {
        co_await output.changed.wait();
        continue;
      }
      const int64_t size = co_await loop_.submit_call(duration, system_call);
      if (size >= 0) {
        output.is_ready = true;
        sent_size_ += size;
        co_return static_cast<uint64_t>(size);
      }
      if (size != -EAGAIN) fail(describe_errno(-size));
    }
    co_return *failure_;
  }

  ssize_t splice_to_socket(const PipePool::Pipe& pipe, unsigned flags) const {
    return splice(pipe.descriptors.read_end.get(), nullptr,
                  socket_->descriptor.get(), nullptr, pipe.size,
                  SPLICE_F_NONBLOCK | flags);
  }

  void set_option(int level, int name, int value) {
    // Fails only for a connection that is already reset.
    setsockopt(socket_->descriptor.get(), level, name, &value, sizeof(value));
  }

  // The socket reports input only once it holds `size` bytes, or is full.
  void set_low_watermark(int size) {
    if (std::exchange(low_watermark_, size) != size)
      set_option(SOL_SOCKET, SO_RCVLOWAT, size);
  }

  // The descriptor stays open, because another thread may be in a call on it.
  void fail(std::string reason) {
    if (failure_) return;
    failure_ = Error{ErrorCode::kUnavailable, std::move(reason)};
    shutdown(socket_->descriptor.get(), SHUT_RDWR);
    socket_->input.set_ready();
    socket_->output.set_ready();
  }

  const std::unique_ptr<WatchedDescriptor> socket_;
  EventLoop& loop_;
  PipePool& pipes_;
  int low_watermark_ = 1;
  uint64_t sent_size_ = 0;
  uint64_t delivered_size_ = 0;
  std::optional<Error> failure_;
};

}  // namespace

std::unique_ptr<Stream> make_socket_stream(
    std::unique_ptr<WatchedDescriptor> socket, PipePool& pipes) {
  return std::make_unique<SocketStream>(std::move(socket), pipes);
}

Descriptor duplicate_socket(const Stream& stream) {
  const Descriptor& socket =
      static_cast<const SocketStream&>(stream).get_descriptor();
  return Descriptor(fcntl(socket.get(), F_DUPFD_CLOEXEC, 0));
}

}  // namespace arenafs
