#pragma once

#include <array>
#include <memory>
#include <string>

#include "net/channel.h"

namespace arenafs {

// A mount's connections to one block server, for either its writes or its other
// requests. The first carries the small requests, so that they never queue
// behind bulk data. The second carries the bulk transfers: a new or rarely used
// connection costs round trips. The others are used while one connection's
// thread or TCP window is the limit, or its share of a busy link. In a
// congestion they would only lengthen that link's queue. See
// journal/write-path.md.
class ServerConnections {
 public:
  static constexpr uint64_t kBulkTransferSize = 256 * kKiB;

  struct Connection {
    std::unique_ptr<Channel> channel;
    TimePoint last_reply_time = TimePoint::min();
    uint64_t call_count = 0;
  };

  // Occupies the best connection for a transfer of `size` bytes.
  class Transfer {
   public:
    Transfer(std::shared_ptr<ServerConnections> connections, uint64_t size);
    Transfer(const Transfer&) = delete;
    ~Transfer() { --connection_.call_count; }

    Connection& get_connection() const { return connection_; }
    void record_reply();

   private:
    // Shared, because a stopping process destroys its tasks in any order.
    const std::shared_ptr<ServerConnections> connections_;
    Connection& connection_;
    const uint64_t size_;
    const TimePoint start_time_;
    const uint64_t initial_transferred_size_;
  };

  // `credentials` must outlive the object.
  ServerConnections(Runtime& runtime, const Credentials& credentials,
                    std::string address)
      : runtime_(runtime),
        credentials_(credentials),
        address_(std::move(address)) {}

  // Starts to open the connection that a transfer of `size` bytes would use.
  void connect(uint64_t size) { select_connection(size).channel->connect(); }
  // Fails the calls in progress.
  void disconnect();
  // Returns when any connection last received bytes.
  TimePoint get_receive_time() const;

 private:
  Connection& select_connection(uint64_t size);

  Runtime& runtime_;
  const Credentials& credentials_;
  const std::string address_;
  std::array<Connection, 5> connections_;
  // Of all answered transfers.
  uint64_t transferred_size_ = 0;
  // Until when all connections are useful, and until when they are harmful.
  TimePoint parallelism_expiry_ = TimePoint::min();
  TimePoint congestion_expiry_ = TimePoint::min();
};

}  // namespace arenafs
