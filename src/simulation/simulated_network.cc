#include "simulation/simulated_network.h"

#include <algorithm>
#include <cstring>
#include <deque>

#include "base/checksum.h"
#include "base/counter.h"
#include "runtime/synchronization.h"
#include "simulation/simulated_process.h"
#include "simulation/simulated_stream_set.h"

namespace arenafs {
namespace {

constexpr Duration kConnectRetryInterval = 200ms;

Error make_closed_error() {
  return {ErrorCode::kUnavailable, "connection closed"};
}

}  // namespace

struct SimulatedNetwork::Segment {
  // Empty for the end of the stream.
  Buffer data;
  Duration arrival_time{0};
  bool is_transmitted = false;
};

// One end of a connection.
struct SimulatedNetwork::Socket {
  bool is_writable() const { return !is_closed && !has_peer_closed; }
  void wake_reader() const {
    if (readable != nullptr) readable->notify_one();
  }
  void wake_writer() const {
    if (writable != nullptr) writable->notify_one();
  }
  // Fails every call without telling the peer.
  void abort() {
    is_closed = true;
    received.clear();
    wake_reader();
    wake_writer();
  }

  std::string machine_name;
  std::string peer_machine_name;
  std::weak_ptr<Socket> peer;
  // Keeps an aborted peer alive, so that it can answer with a reset.
  SocketPointer dropped_peer;
  bool is_stalled = false;
  // The segments on their way to this socket, in order.
  std::deque<Segment> in_flight;
  std::deque<Buffer> received;
  // The bytes in `in_flight` and `received`.
  uint64_t buffered_size = 0;
  // The bytes of this socket that have reached the peer.
  uint64_t delivered_size = 0;
  bool is_closed = false;
  bool has_sent_close = false;
  bool has_peer_closed = false;
  bool is_delivery_pending = false;
  // Null unless a stream owns the socket.
  Condition* readable = nullptr;
  Condition* writable = nullptr;
};

class SimulatedNetwork::SocketStream final : public Stream {
 public:
  SocketStream(SimulatedNetwork& network, SimulatedProcess& process,
               SocketPointer socket)
      : network_(network),
        socket_(std::move(socket)),
        readable_(process),
        writable_(process) {
    socket_->readable = &readable_;
    socket_->writable = &writable_;
  }
  ~SocketStream() override {
    socket_->readable = socket_->writable = nullptr;
    if (!socket_->is_closed) network_.close_socket(socket_);
  }

  Task<Result<size_t>> read_some(MutableByteSpan destination) override {
    std::deque<Buffer>& received = socket_->received;
    while (received.empty()) {
      if (!socket_->is_writable()) co_return make_closed_error();
      co_await readable_.wait();
    }
    size_t size = 0;
    while (!received.empty() && size < destination.size()) {
      Buffer& data = received.front();
      const size_t length = std::min(data.size(), destination.size() - size);
      std::memcpy(destination.data() + size, data.data(), length);
      size += length;
      if (length == data.size()) {
        received.pop_front();
      } else {
        data = data.get_slice(length, data.size() - length);
      }
    }
    socket_->buffered_size -= size;
    if (const SocketPointer peer = socket_->peer.lock()) peer->wake_writer();
    co_return size;
  }

  Task<Result<void>> write_all(const BufferList& buffers) override {
    Buffer data = Buffer::allocate(get_total_size(buffers));
    std::byte* position = data.data();
    for (const Buffer& buffer : buffers) {
      position = std::copy_n(buffer.data(), buffer.size(), position);
    }
    while (!data.empty()) {
      if (!socket_->is_writable()) co_return make_closed_error();
      const SocketPointer peer = socket_->peer.lock();
      // The peer's close is still in flight.
      if (peer == nullptr) break;
      const uint64_t capacity = network_.options_.buffer_size;
      if (peer->buffered_size >= capacity) {
        co_await writable_.wait();
        continue;
      }
      uint64_t length = std::min(data.size(), capacity - peer->buffered_size);
      if (network_.random_.get_bool(network_.options_.fragment_probability)) {
        length = network_.random_.get_between(1, length);
      }
      network_.send_data(peer, data.get_slice(0, length));
      data = data.get_slice(length, data.size() - length);
    }
    co_return Result<void>();
  }

  uint64_t get_delivered_size() override { return socket_->delivered_size; }

  void close() override {
    if (!socket_->is_closed) network_.close_socket(socket_);
  }

 private:
  SimulatedNetwork& network_;
  SocketPointer socket_;
  Condition readable_;
  Condition writable_;
};

class SimulatedNetwork::SocketListener final : public Listener {
 public:
  SocketListener(SimulatedNetwork& network, SimulatedProcess& process,
                 std::string address)
      : network_(network),
        process_(process),
        address_(std::move(address)),
        connected_(process) {
    network_.listeners_[address_] = this;
  }
  ~SocketListener() override { network_.listeners_.erase(address_); }

  Task<Result<std::unique_ptr<Stream>>> accept() override {
    while (backlog_.empty()) co_await connected_.wait();
    std::unique_ptr<Stream> stream = std::move(backlog_.front());
    backlog_.pop_front();
    co_return std::move(stream);
  }

  const std::string& get_machine_name() const {
    return process_.get_machine_name();
  }
  void add_connection(SocketPointer socket) {
    backlog_.push_back(
        std::make_unique<SocketStream>(network_, process_, std::move(socket)));
    connected_.notify_one();
  }

 private:
  SimulatedNetwork& network_;
  SimulatedProcess& process_;
  std::string address_;
  Condition connected_;
  std::deque<std::unique_ptr<Stream>> backlog_;
};

class SimulatedNetwork::Endpoint final : public Network {
 public:
  Endpoint(SimulatedNetwork& network, SimulatedProcess& process)
      : network_(network), process_(process) {}

  Task<Result<std::unique_ptr<Stream>>> connect(std::string address,
                                                TimePoint deadline) override {
    const std::string& source = process_.get_machine_name();
    Duration delay = network_.draw_latency();
    while (true) {
      co_await process_.sleep_until(
          std::min(deadline, process_.get_time() + delay));
      if (process_.get_time() >= deadline) {
        co_return make_error(ErrorCode::kUnavailable,
                             "connection to address={} timed out", address);
      }
      delay = kConnectRetryInterval;
      const auto iterator = network_.listeners_.find(address);
      const bool is_listening = iterator != network_.listeners_.end();
      const std::string target = is_listening
                                     ? iterator->second->get_machine_name()
                                     : address.substr(0, address.rfind(':'));
      if (network_.is_blocked(source, target) ||
          network_.is_blocked(target, source)) {
        continue;
      }
      if (!is_listening) {
        co_return make_error(ErrorCode::kUnavailable,
                             "connection to address={} refused", address);
      }
      auto sockets = network_.create_connection(source, target);
      iterator->second->add_connection(sockets.second);
      co_return std::make_unique<SocketStream>(network_, process_,
                                               sockets.first);
    }
  }

  Result<std::unique_ptr<Listener>> listen(
      const std::string& address) override {
    if (network_.listeners_.contains(address)) {
      return make_error(ErrorCode::kBusy, "address={} is in use", address);
    }
    return std::make_unique<SocketListener>(network_, process_, address);
  }

  Result<std::unique_ptr<StreamSet>> make_stream_set() override {
    return make_simulated_stream_set(process_);
  }

 private:
  SimulatedNetwork& network_;
  SimulatedProcess& process_;
};

std::unique_ptr<Network> SimulatedNetwork::create_endpoint(
    SimulatedProcess& process) {
  return std::make_unique<Endpoint>(*this, process);
}

std::pair<SimulatedNetwork::SocketPointer, SimulatedNetwork::SocketPointer>
SimulatedNetwork::create_connection(const std::string& client_machine,
                                    const std::string& server_machine) {
  const auto client = std::make_shared<Socket>();
  const auto server = std::make_shared<Socket>();
  client->machine_name = server->peer_machine_name = client_machine;
  server->machine_name = client->peer_machine_name = server_machine;
  client->peer = server;
  server->peer = client;
  sockets_.push_back(client);
  sockets_.push_back(server);
  return {client, server};
}

Duration SimulatedNetwork::draw_latency() {
  Duration latency =
      random_.get_between(options_.min_latency, options_.max_latency);
  if (random_.get_bool(options_.delay_probability)) {
    COUNT_EVENT("simulation.segment_delayed");
    latency += random_.get_between(0s, options_.max_delay);
  }
  return latency;
}

void SimulatedNetwork::send_data(const SocketPointer& receiver, Buffer data) {
  events_.add_to_trace(compute_checksum(data.get_span()));
  if (random_.get_bool(options_.reset_probability)) {
    COUNT_EVENT("simulation.connection_reset");
    close_socket(receiver->peer.lock());
    return;
  }
  if (random_.get_bool(options_.bit_flip_probability)) {
    COUNT_EVENT("simulation.segment_corrupted");
    const uint64_t bit_index = random_.get_below(data.size() * 8);
    data.data()[bit_index / 8] ^= std::byte{1} << (bit_index % 8);
  }
  receiver->buffered_size += data.size();
  send_segment(receiver, {std::move(data)});
}

void SimulatedNetwork::send_segment(const SocketPointer& receiver,
                                    Segment segment) {
  segment.arrival_time = events_.get_time() + draw_latency();
  for (const auto& [machine_name, latency] : extra_latencies_) {
    if (machine_name == receiver->machine_name ||
        machine_name == receiver->peer_machine_name) {
      segment.arrival_time += latency;
    }
  }
  receiver->in_flight.push_back(std::move(segment));
  if (!receiver->is_delivery_pending) deliver_segments(receiver);
}

void SimulatedNetwork::limit_bandwidth(const std::string& machine_name,
                                       uint64_t bytes_per_second) {
  links_[machine_name].ingress.set_rate(bytes_per_second);
  links_[machine_name].egress.set_rate(bytes_per_second);
}

void SimulatedNetwork::transmit_packet(Socket& receiver) {
  constexpr uint64_t kPacketSize = 64 * kKiB;
  BandwidthLimit& ingress = links_[receiver.machine_name].ingress;
  BandwidthLimit& egress = links_[receiver.peer_machine_name].egress;
  Segment& segment = receiver.in_flight.front();
  if (segment.is_transmitted || (!ingress.is_limited() && !egress.is_limited()))
    return;
  const uint64_t size = std::min(segment.data.size(), kPacketSize);
  if (size == 0) return;
  const Duration now = events_.get_time();
  Segment packet{segment.data.get_slice(0, size),
                 std::max(segment.arrival_time,
                          now + std::max(ingress.add_transfer(now, size),
                                         egress.add_transfer(now, size))),
                 /*is_transmitted=*/true};
  segment.data = segment.data.get_slice(size, segment.data.size() - size);
  if (segment.data.empty()) receiver.in_flight.pop_front();
  receiver.in_flight.push_front(std::move(packet));
}

void SimulatedNetwork::deliver_segments(const SocketPointer& receiver) {
  receiver->is_delivery_pending = true;
  while (!receiver->in_flight.empty()) {
    if (!links_.empty()) transmit_packet(*receiver);
    const Duration arrival_time = receiver->in_flight.front().arrival_time;
    if (arrival_time > events_.get_time()) {
      events_.schedule_at(arrival_time,
                          [this, receiver] { deliver_segments(receiver); });
      return;
    }
    if (receiver->is_stalled ||
        is_blocked(receiver->peer_machine_name, receiver->machine_name)) {
      COUNT_EVENT("simulation.segment_held");
      held_sockets_.push_back(receiver);
      return;
    }
    Buffer data = std::move(receiver->in_flight.front().data);
    receiver->in_flight.pop_front();
    if (receiver->is_closed) {
      close_socket(receiver);
    } else if (data.empty()) {
      receiver->has_peer_closed = true;
      receiver->wake_writer();
    } else {
      if (const SocketPointer sender = receiver->peer.lock())
        sender->delivered_size += data.size();
      receiver->received.push_back(std::move(data));
    }
    receiver->wake_reader();
  }
  receiver->is_delivery_pending = false;
}

void SimulatedNetwork::close_socket(const SocketPointer& socket) {
  socket->abort();
  socket->dropped_peer = nullptr;
  if (std::exchange(socket->has_sent_close, true)) return;
  if (const SocketPointer peer = socket->peer.lock()) send_segment(peer, {});
}

std::vector<SimulatedNetwork::SocketPointer> SimulatedNetwork::get_sockets(
    const std::string& machine_name) {
  sockets_.remove_if([](const auto& socket) { return socket.expired(); });
  std::vector<SocketPointer> sockets;
  for (const auto& socket : sockets_) {
    if (socket.lock()->machine_name == machine_name) {
      sockets.push_back(socket.lock());
    }
  }
  return sockets;
}

void SimulatedNetwork::stall_connections(const std::string& machine_name) {
  for (const SocketPointer& socket : get_sockets(machine_name)) {
    if (const SocketPointer peer = socket->peer.lock()) peer->is_stalled = true;
  }
}

void SimulatedNetwork::resume_connections(const std::string& machine_name) {
  for (const auto& entry : sockets_) {
    const SocketPointer socket = entry.lock();
    if (socket != nullptr && socket->peer_machine_name == machine_name)
      socket->is_stalled = false;
  }
  deliver_held_segments();
}

void SimulatedNetwork::reset_connections(const std::string& machine_name) {
  for (const SocketPointer& socket : get_sockets(machine_name)) {
    if (const SocketPointer peer = socket->peer.lock()) {
      std::erase_if(peer->in_flight, [](const Segment& segment) {
        return !segment.data.empty();
      });
    }
    close_socket(socket);
  }
}

void SimulatedNetwork::drop_connections(const std::string& machine_name) {
  for (const SocketPointer& socket : get_sockets(machine_name)) {
    if (socket->is_closed) continue;
    socket->abort();
    socket->dropped_peer = nullptr;
    const SocketPointer peer = socket->peer.lock();
    if (peer == nullptr || peer->is_closed) continue;
    peer->dropped_peer = socket;
    // A writer that waits for buffer space probes the window.
    socket->buffered_size = 0;
    peer->wake_writer();
  }
}

bool SimulatedNetwork::is_blocked(const std::string& source,
                                  const std::string& target) const {
  if (blocked_links_.empty() && isolated_machines_.empty()) return false;
  return source != target && (isolated_machines_.contains(source) ||
                              isolated_machines_.contains(target) ||
                              blocked_links_.contains({source, target}));
}

void SimulatedNetwork::deliver_held_segments() {
  for (const SocketPointer& receiver : std::exchange(held_sockets_, {})) {
    events_.schedule_after(draw_latency(),
                           [this, receiver] { deliver_segments(receiver); });
  }
}

void SimulatedNetwork::block_link(const std::string& source,
                                  const std::string& target) {
  blocked_links_.emplace(source, target);
}

void SimulatedNetwork::unblock_link(const std::string& source,
                                    const std::string& target) {
  blocked_links_.erase({source, target});
  deliver_held_segments();
}

void SimulatedNetwork::partition(const std::string& first,
                                 const std::string& second) {
  block_link(first, second);
  block_link(second, first);
}

void SimulatedNetwork::isolate_machine(const std::string& machine_name) {
  isolated_machines_.insert(machine_name);
}

void SimulatedNetwork::reconnect_machine(const std::string& machine_name) {
  isolated_machines_.erase(machine_name);
  deliver_held_segments();
}

void SimulatedNetwork::heal() {
  blocked_links_.clear();
  isolated_machines_.clear();
  deliver_held_segments();
}

}  // namespace arenafs
