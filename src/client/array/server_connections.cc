#include "client/array/server_connections.h"

#include <algorithm>

#include "base/counter.h"

namespace arenafs {
namespace {

// Per MiB. Linux's default send buffer sustains this up to a round trip of
// about 12 ms.
constexpr Duration kFastPathTransferDuration = 4ms;
constexpr Duration kBusyLatency = 150ms;
constexpr Duration kCongestedLatency = 1s;
constexpr Duration kObservationLifetime = 3s;

}  // namespace

ServerConnections::Transfer::Transfer(
    std::shared_ptr<ServerConnections> connections, uint64_t size)
    : connections_(std::move(connections)),
      connection_(connections_->select_connection(size)),
      size_(size),
      start_time_(connections_->runtime_.get_time()),
      initial_transferred_size_(connections_->transferred_size_) {
  ++connection_.call_count;
}

void ServerConnections::Transfer::record_reply() {
  const TimePoint now = connections_->runtime_.get_time();
  connection_.last_reply_time = now;
  if (size_ < kBulkTransferSize) return;
  connections_->transferred_size_ += size_;
  const auto concurrent_size = static_cast<int64_t>(
      connections_->transferred_size_ - initial_transferred_size_);
  const Duration latency = now - start_time_;
  if (latency > kCongestedLatency) {
    connections_->congestion_expiry_ = now + kObservationLifetime;
  } else if (latency > kBusyLatency || latency < kFastPathTransferDuration *
                                                     concurrent_size /
                                                     int64_t{kMiB}) {
    connections_->parallelism_expiry_ = now + kObservationLifetime;
  }
}

void ServerConnections::disconnect() {
  for (Connection& connection : connections_) {
    if (connection.channel) connection.channel->disconnect();
  }
}

TimePoint ServerConnections::get_receive_time() const {
  TimePoint time = TimePoint::min();
  for (const Connection& connection : connections_) {
    if (connection.channel)
      time = std::max(time, connection.channel->get_receive_time());
  }
  return time;
}

ServerConnections::Connection& ServerConnections::select_connection(
    uint64_t size) {
  auto candidates =
      std::span(connections_).subspan(size < kBulkTransferSize ? 0 : 1);
  const TimePoint now = runtime_.get_time();
  if (size < kBulkTransferSize || now >= parallelism_expiry_ ||
      now < congestion_expiry_) {
    candidates = candidates.first(1);
  }
  Connection& connection =
      *std::ranges::min_element(candidates, {}, &Connection::call_count);
  if (!connection.channel) {
    COUNT_EVENT("client.array_channel_created");
    connection.channel =
        std::make_unique<Channel>(runtime_, credentials_, address_);
  }
  return connection;
}

}  // namespace arenafs
