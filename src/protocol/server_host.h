#pragma once

#include <cstdint>

#include "protocol/types.pb.h"

namespace arenafs {

// What a block server that has locked a LUN knows about an earlier one.
enum class Succession : uint8_t {
  // The lock excludes the earlier server, and the two share a page cache.
  kSameLock,
  // The machine has rebooted since.
  kReboot,
  // The earlier server can still write.
  kOtherHost,
};

// If either host is not identified, only the addresses can tell them apart.
inline Succession get_succession(const proto::ServerHost& earlier,
                                 const proto::ServerHost& later) {
  if (earlier.boot_id() == 0 || later.boot_id() == 0) {
    return Succession::kSameLock;
  }
  if (earlier.boot_id() == later.boot_id()) {
    return earlier.lock_id() == later.lock_id() ? Succession::kSameLock
                                                : Succession::kOtherHost;
  }
  return earlier.machine_id() == later.machine_id() ? Succession::kReboot
                                                    : Succession::kOtherHost;
}

// Whether `later` is the block server `earlier`, or a restart of it. Each has a
// server_name, a server_address and a host.
template <typename Earlier, typename Later>
bool is_same_server(const Earlier& earlier, const Later& later) {
  return earlier.server_name() == later.server_name() &&
         earlier.server_address() == later.server_address() &&
         get_succession(earlier.host(), later.host()) != Succession::kOtherHost;
}

}  // namespace arenafs
