// The endpoints /metrics and /health of a role. See docs/monitoring.md.
#pragma once

#include <memory>
#include <string>

#include "config/config.h"
#include "net/credentials.h"
#include "system/system_runtime.h"

namespace arenafs {

class BlockServer;
class Membership;
class MetadataServer;

// Serves until its destruction, which must follow SystemRuntime::run() and
// precede that of the runtime.
class Monitor {
 public:
  virtual ~Monitor() = default;
};

// Each starts a thread, and listens as `config.monitoring` says. If the port is
// in use, it logs a warning and takes a free one. Call it before
// SystemRuntime::run().
Result<std::unique_ptr<Monitor>> start_monitor(SystemRuntime& runtime,
                                               const Config& config,
                                               const std::string& name,
                                               const MetadataServer& server);
Result<std::unique_ptr<Monitor>> start_monitor(SystemRuntime& runtime,
                                               const Config& config,
                                               const std::string& name,
                                               const BlockServer& server);
// Also adds the member's activity to its renewals.
Result<std::unique_ptr<Monitor>> start_monitor(SystemRuntime& runtime,
                                               const Config& config,
                                               const Principal& principal,
                                               Membership& membership);

}  // namespace arenafs
