#include "system/socket_set.h"

#include <sys/epoll.h>
#include <sys/socket.h>

#include "system/socket_stream.h"

namespace arenafs {
namespace {

Result<size_t> convert_transfer_result(int64_t result) {
  if (result == -EAGAIN) return size_t{0};
  if (result < 0)
    return Error{ErrorCode::kUnavailable, describe_errno(-result)};
  return static_cast<size_t>(result);
}

class NonBlockingSocket final : public NonBlockingStream {
 public:
  NonBlockingSocket(const Descriptor& epoll, Descriptor socket)
      : epoll_(epoll), socket_(std::move(socket)) {}
  ~NonBlockingSocket() override {
    epoll_ctl(epoll_.get(), EPOLL_CTL_DEL, socket_.get(), nullptr);
  }

  Result<size_t> try_read(MutableByteSpan destination) override {
    const int64_t result = retry_system_call([&] {
      return recv(socket_.get(), destination.data(), destination.size(), 0);
    });
    if (result == 0)
      return Error{ErrorCode::kUnavailable, "closed by the peer"};
    return convert_transfer_result(result);
  }

  Result<size_t> try_write(ByteSpan source) override {
    return convert_transfer_result(retry_system_call(
        [&] { return send(socket_.get(), source.data(), source.size(), 0); }));
  }

 private:
  const Descriptor& epoll_;
  const Descriptor socket_;
};

class SocketSet final : public StreamSet {
 public:
  explicit SocketSet(std::unique_ptr<WatchedDescriptor> epoll)
      : epoll_(std::move(epoll)) {}

  Result<std::unique_ptr<NonBlockingStream>> add_stream(
      std::unique_ptr<Stream> stream, uint64_t stream_id) override {
    const Descriptor& epoll = epoll_->descriptor;
    Descriptor socket = duplicate_socket(*stream);
    epoll_event event{.events = EPOLLIN | EPOLLOUT | EPOLLRDHUP | EPOLLET,
                      .data = {.u64 = stream_id}};
    if (socket.get() < 0 ||
        epoll_ctl(epoll.get(), EPOLL_CTL_ADD, socket.get(), &event) != 0) {
      return make_error(ErrorCode::kUnavailable,
                        "cannot watch stream_id={}: {}", stream_id,
                        describe_errno(errno));
    }
    return std::make_unique<NonBlockingSocket>(epoll, std::move(socket));
  }

  Task<void> wait_for_event() override {
    Readiness& input = epoll_->input;
    while (!std::exchange(input.is_ready, false)) co_await input.changed.wait();
  }

  void notify() override { epoll_->input.set_ready(); }

  std::vector<StreamEvent> take_events() override {
    std::vector<StreamEvent> events;
    std::array<epoll_event, 256> batch;
    int64_t count = 0;
    do {
      count = retry_system_call([&] {
        return epoll_wait(epoll_->descriptor.get(), batch.data(), batch.size(),
                          0);
      });
      CHECK(count >= 0, "epoll_wait: {}", describe_errno(-count));
      for (const epoll_event& event : std::span(batch).first(count)) {
        events.push_back({event.data.u64, (event.events & (EPOLLERR | EPOLLHUP |
                                                           EPOLLRDHUP)) != 0});
      }
    } while (count == std::ssize(batch));
    return events;
  }

 private:
  const std::unique_ptr<WatchedDescriptor> epoll_;
};

}  // namespace

Result<std::unique_ptr<StreamSet>> make_socket_set(EventLoop& loop) {
  ASSIGN_OR_RETURN(std::unique_ptr<WatchedDescriptor> epoll,
                   loop.watch(Descriptor(epoll_create1(EPOLL_CLOEXEC))));
  return std::make_unique<SocketSet>(std::move(epoll));
}

}  // namespace arenafs
