#include <absl/strings/ascii.h>
#include <absl/strings/match.h>
#include <arpa/inet.h>

#include <CLI/CLI.hpp>
#include <csignal>
#include <memory>

#include "cli/commands.h"
#include "cli/status_page/assets.h"
#include "cli/status_page/cluster_poller.h"
#include "monitoring/http_server.h"

namespace arenafs {
namespace {

struct PageOptions {
  std::string address = "127.0.0.1:7480";
  std::vector<std::string> allowed_hosts = {};
};

// Another site can make its own name resolve to this address, and then read the
// page as its own origin. The browser still sends that name, so only addresses
// and known names are served.
bool is_host_allowed(const std::string& host,
                     const std::vector<std::string>& allowed_hosts) {
  in_addr address{};
  return host.starts_with('[') ||
         inet_pton(AF_INET, host.c_str(), &address) == 1 ||
         std::ranges::any_of(allowed_hosts, [&](const std::string& allowed) {
           return absl::EqualsIgnoreCase(host, allowed);
         });
}

HttpResponse serve_request(ClusterPoller& poller,
                           const std::vector<std::string>& allowed_hosts,
                           const HttpRequest& request) {
  if (!is_host_allowed(request.host, allowed_hosts)) {
    return {403,
            "unknown Host header: use an IP address, or start 'arenafs "
            "status-page' with --allow-host NAME\n"};
  }
  for (const PageAsset& asset : kPageAssets) {
    if (request.path == asset.path) {
      return {200, std::string(asset.contents), asset.content_type};
    }
  }
  std::optional<std::string> document = poller.find_document(request.path);
  if (!document) return {404, "not found\n"};
  return {200, std::move(*document), "application/json"};
}

Result<void> run_status_page(AdminClient& client, const PageOptions& options) {
  // Every later thread inherits the mask.
  sigset_t stop_signals;
  sigemptyset(&stop_signals);
  sigaddset(&stop_signals, SIGTERM);
  sigaddset(&stop_signals, SIGINT);
  pthread_sigmask(SIG_BLOCK, &stop_signals, nullptr);

  ASSIGN_OR_RETURN(const Endpoint endpoint,
                   parse_address(options.address, /*min_port=*/0));
  std::vector<std::string> allowed_hosts = options.allowed_hosts;
  allowed_hosts.insert(allowed_hosts.end(), {"localhost", endpoint.host});
  ClusterPoller poller(client);
  HttpServer server([&](const HttpRequest& request) {
    return serve_request(poller, allowed_hosts, request);
  });
  ASSIGN_OR_RETURN(const uint16_t port, server.listen(endpoint));
  fmt::print("http://{}:{}/\n", endpoint.host, port);
  std::fflush(stdout);

  const timespec interval{.tv_sec = ClusterPoller::kPollInterval / 1s};
  do {
    poller.poll_cluster();
  } while (sigtimedwait(&stop_signals, nullptr, &interval) < 0);
  return {};
}

}  // namespace

void add_status_page_command(CLI::App& app) {
  const auto options = std::make_shared<PageOptions>();
  CLI::App& command =
      *app.add_subcommand("status-page", "Serve a read-only status page");
  set_admin_action(command, [options](AdminClient& client) {
    return run_status_page(client, *options);
  });
  command
      .add_option("--listen", options->address,
                  "Default: 127.0.0.1:7480. Port 0 selects a free port. The "
                  "page has no authentication")
      ->type_name("HOST:PORT")
      ->check(make_validator([](std::string& text) -> Result<void> {
        RETURN_IF_ERROR(parse_address(text, /*min_port=*/0));
        return {};
      }));
  command
      .add_option(
          "--allow-host", options->allowed_hosts,
          "A host name by which browsers reach the page. May be repeated")
      ->type_name("NAME")
      ->check(make_validator(validate_host));
}

}  // namespace arenafs
