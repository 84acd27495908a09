#include "monitoring/monitor.h"

#include <spdlog/spdlog.h>

#include <climits>

#include "monitoring/activity.h"
#include "monitoring/http_server.h"
#include "monitoring/mechanism_errors.h"
#include "monitoring/process_metrics.h"
#include "monitoring/read_failure_tracker.h"
#include "monitoring/state_mailbox.h"

namespace arenafs {
namespace {

// Returns the name under which other machines reach a listener on `host`.
std::string get_reachable_host(const std::string& host) {
  if (host != "0.0.0.0" && host != "[::]") return host;
  std::array<char, HOST_NAME_MAX + 1> name{};
  gethostname(name.data(), name.size() - 1);
  return name.data();
}

std::function<RoleState()> add_process_errors(
    Runtime& runtime, Role role, std::function<RoleState()> describe_state) {
  return [tracker = ReadFailureTracker(runtime, role),
          describe_state = std::move(describe_state)] {
    RoleState state = describe_state();
    if (state.problem.empty()) state.problem = tracker.get_health_error();
    if (state.problem.empty()) state.problem = describe_mechanism_errors();
    return state;
  };
}

class HttpMonitor final : public Monitor {
 public:
  HttpMonitor(SystemRuntime& runtime, const Config& config,
              const Principal& principal,
              std::function<RoleState()> describe_state)
      : role_(principal.role),
        labels_{{"volume", config.volume_id},
                {"role", get_role_name(principal.role)},
                {"name", principal.name}},
        start_time_ns_(runtime.get_wall_time_ns()),
        mailbox_(runtime, add_process_errors(runtime, principal.role,
                                             std::move(describe_state))),
        server_(std::bind_front(&HttpMonitor::serve_request, this)) {}
  ~HttpMonitor() override { mailbox_.close_mailbox(); }

  Result<void> listen(const Endpoint& endpoint) {
    Result<uint16_t> port = server_.listen(endpoint);
    if (port.has_error(ErrorCode::kBusy)) {
      spdlog::warn("{}; serving metrics on a free port",
                   port.get_error().message);
      port = server_.listen({endpoint.host, 0});
    }
    if (port.has_error()) {
      return make_error(port.get_error().code,
                        "cannot serve metrics as [monitoring] says: {}",
                        port.get_error().message);
    }
    process_metrics.address = fmt::format(
        "{}:{}", get_reachable_host(endpoint.host), port.get_value());
    spdlog::info("serving http://{}/metrics and /health",
                 process_metrics.address);
    return {};
  }

 private:
  HttpResponse serve_request(const HttpRequest& request) {
    if (request.path != "/metrics" && request.path != "/health") {
      return {404, "not found: the paths are /metrics and /health\n"};
    }
    RoleState state = mailbox_.fetch_state();
    if (request.path == "/health") {
      if (state.problem.empty()) return {200, "ok\n"};
      return {503, state.problem + "\n"};
    }
    MetricSet& metrics = state.metrics;
    metrics.add_gauge("arenafs_is_healthy", "1 if /health succeeds.",
                      state.problem.empty());
    add_process_metrics(role_, metrics);
    metrics.add_gauge("process_start_time_seconds", "Unix time of the start.",
                      to_seconds(Duration(start_time_ns_)));
    return {200, metrics.format_text(labels_),
            "text/plain; version=0.0.4; charset=utf-8"};
  }

  const Role role_;
  const MetricSet::Labels labels_;
  const int64_t start_time_ns_;
  StateMailbox mailbox_;
  HttpServer server_;
};

Result<std::unique_ptr<Monitor>> serve_role(
    SystemRuntime& runtime, const Config& config, const Principal& principal,
    uint16_t port, std::function<RoleState()> describe_state) {
  if (!config.monitoring.is_enabled) return std::make_unique<Monitor>();
  auto monitor = std::make_unique<HttpMonitor>(runtime, config, principal,
                                               std::move(describe_state));
  RETURN_IF_ERROR(monitor->listen({config.monitoring.host, port}));
  return monitor;
}

}  // namespace

Result<std::unique_ptr<Monitor>> start_monitor(SystemRuntime& runtime,
                                               const Config& config,
                                               const std::string& name,
                                               const MetadataServer& server) {
  return serve_role(runtime, config, {Role::kMetadataServer, name},
                    config.monitoring.metadata_server_port,
                    [&server] { return describe_role(server); });
}

Result<std::unique_ptr<Monitor>> start_monitor(SystemRuntime& runtime,
                                               const Config& config,
                                               const std::string& name,
                                               const BlockServer& server) {
  return serve_role(runtime, config, {Role::kBlockServer, name},
                    config.monitoring.block_server_port,
                    [&server] { return describe_role(server); });
}

Result<std::unique_ptr<Monitor>> start_monitor(SystemRuntime& runtime,
                                               const Config& config,
                                               const Principal& principal,
                                               Membership& membership) {
  membership.set_activity_source(
      [&runtime, meter = ActivityMeter(runtime.get_time())]() mutable {
        return meter.get_report(runtime.get_time());
      });
  const MonitoringConfig& ports = config.monitoring;
  return serve_role(
      runtime, config, principal,
      principal.role == Role::kMount ? ports.mount_port : ports.scrubber_port,
      [&runtime, &membership] {
        return describe_role(membership, runtime.get_time());
      });
}

}  // namespace arenafs
