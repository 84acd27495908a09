#pragma once

#include <list>
#include <map>
#include <memory>
#include <set>
#include <string>

#include "runtime/network.h"
#include "simulation/bandwidth_limit.h"
#include "simulation/event_queue.h"
#include "simulation/random.h"

namespace arenafs {

class SimulatedProcess;

struct NetworkOptions {
  // The one-way latency of a segment.
  Duration min_latency = 20us;
  Duration max_latency = 200us;
  // The bytes in flight and unread, per direction, at which a write waits.
  uint64_t buffer_size = 1 * kMiB;
  // Probabilities per segment.
  double fragment_probability = 0.05;
  double delay_probability = 0;
  double reset_probability = 0;
  double bit_flip_probability = 0;
  Duration max_delay = 500ms;
};

// TCP between machines. The host of an address should be the name of the
// listener's machine, but need not be.
class SimulatedNetwork {
 public:
  SimulatedNetwork(NetworkOptions options, uint64_t seed, EventQueue& events)
      : options_(options), random_(seed), events_(events) {}

  // Changes take effect at once.
  NetworkOptions& get_options() { return options_; }

  // Limits each direction of the machine's link. Its connections take turns.
  void limit_bandwidth(const std::string& machine_name,
                       uint64_t bytes_per_second);

  // Adds `latency` to each segment that the machine sends or receives.
  void set_extra_latency(const std::string& machine_name, Duration latency) {
    extra_latencies_[machine_name] = latency;
  }

  // Holds every segment from machine `source` to machine `target`. They arrive
  // after the link is unblocked, even if their sender has crashed.
  void block_link(const std::string& source, const std::string& target);
  void unblock_link(const std::string& source, const std::string& target);
  // Blocks both directions.
  void partition(const std::string& first, const std::string& second);
  // Blocks both directions between `machine_name` and every other machine.
  void isolate_machine(const std::string& machine_name);
  void reconnect_machine(const std::string& machine_name);
  // Unblocks every link and reconnects every machine.
  void heal();

  // Holds what the machine sends on its existing connections, while new ones
  // work, as if one link of a bond had failed.
  void stall_connections(const std::string& machine_name);
  void resume_connections(const std::string& machine_name);

  // Fails every connection of the machine and drops its segments in flight.
  void reset_connections(const std::string& machine_name);
  // Drops the machine's connections silently, as a power loss does. A peer
  // receives a reset only in reply to a later segment.
  void drop_connections(const std::string& machine_name);

  // Returns the view of `process`.
  std::unique_ptr<Network> create_endpoint(SimulatedProcess& process);

 private:
  struct Socket;
  struct Segment;
  struct Link {
    BandwidthLimit ingress;
    BandwidthLimit egress;
  };
  class SocketStream;
  class SocketListener;
  class Endpoint;
  using SocketPointer = std::shared_ptr<Socket>;

  bool is_blocked(const std::string& source, const std::string& target) const;
  Duration draw_latency();
  std::pair<SocketPointer, SocketPointer> create_connection(
      const std::string& client_machine, const std::string& server_machine);
  void send_data(const SocketPointer& receiver, Buffer data);
  void send_segment(const SocketPointer& receiver, Segment segment);
  void deliver_segments(const SocketPointer& receiver);
  // Queues the first packet of the next segment of `receiver` on the links.
  void transmit_packet(Socket& receiver);
  void deliver_held_segments();
  void close_socket(const SocketPointer& socket);
  std::vector<SocketPointer> get_sockets(const std::string& machine_name);

  NetworkOptions options_;
  Random random_;
  EventQueue& events_;
  std::set<std::pair<std::string, std::string>> blocked_links_;
  std::map<std::string, Link> links_;
  std::map<std::string, Duration> extra_latencies_;
  std::set<std::string> isolated_machines_;
  std::map<std::string, SocketListener*> listeners_;
  std::list<std::weak_ptr<Socket>> sockets_;
  // The receivers whose next segment is due but blocked.
  std::vector<SocketPointer> held_sockets_;
};

}  // namespace arenafs
