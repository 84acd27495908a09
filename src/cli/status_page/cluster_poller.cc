#include "cli/status_page/cluster_poller.h"

#include <absl/strings/escaping.h>

#include <set>

#include "cli/scrub_status.h"

namespace arenafs {
namespace {

constexpr const char* kArenasPath = "/api/arenas";
constexpr size_t kMaxHistoryLength = 1h / ClusterPoller::kPollInterval;
// Of fences, of failed closes and of findings.
constexpr size_t kMaxListLength = 100;
constexpr Duration kFindingsInterval = 10s;
// The time between two listings of the arenas is at least this multiple of the
// duration of one.
constexpr int kArenaIntervalFactor = 20;

constexpr std::array kHistoryFields = {
    "read_bytes_per_second",     "written_bytes_per_second",
    "scrubbed_bytes_per_second", "cache_hits_per_second",
    "queries_per_second",        "mutations_per_second",
    "metadata_p50_seconds",      "metadata_p99_seconds",
    "data_p50_seconds",          "data_p99_seconds"};

Result<Json> fetch_lun_arenas(AdminClient& client, const proto::Lun& lun) {
  std::string used_percentages;
  Json owners = Json::array();
  while (used_percentages.size() < lun.arena_count()) {
    proto::MetadataRequest request;
    proto::InspectRequest::Arenas& arenas =
        *request.mutable_inspect()->mutable_arenas();
    arenas.set_lun_id(lun.lun_id());
    arenas.set_first_index(used_percentages.size());
    ASSIGN_OR_RETURN(const proto::MetadataResponse response,
                     client.call_leader(request));
    const proto::ArenaPage& page = response.inspect().arenas();
    if (page.used_percentages().empty()) break;
    used_percentages += page.used_percentages();
    for (const proto::ArenaPage::Owner& owner : page.owners()) {
      owners.push_back({{"index", owner.arena_index()},
                        {"name", owner.name()},
                        {"is_revoked", owner.is_revoked()}});
    }
  }
  return Json{{"id", lun.lun_id()},
              {"server", lun.server_name()},
              {"arena_size", lun.arena_size()},
              {"arena_count", lun.arena_count()},
              {"used_percentages", absl::Base64Escape(used_percentages)},
              {"owners", std::move(owners)}};
}

}  // namespace

ClusterPoller::ClusterPoller(AdminClient& client)
    : client_(client), status_{{"volume", client.get_config().volume_id}} {
  publish_document("/api/status", status_);
  publish_document(kArenasPath, {{"luns", Json::array()}});
}

void ClusterPoller::poll_cluster() {
  const Result<void> result = poll_leader();
  const int64_t time_ms = client_.get_runtime().get_wall_time_ns() / 1'000'000;
  status_["problem"] = result.has_error() ? result.get_error().message : "";
  if (!result.has_error()) {
    status_["update_time_ms"] = time_ms;
    Json& row = history_.emplace_back(Json::array({time_ms}));
    for (const char* field : kHistoryFields)
      row.push_back(status_["totals"][field]);
    if (history_.size() > kMaxHistoryLength) history_.pop_front();
  }
  status_.update(describe_servers(client_));
  status_["poll_time_ms"] = time_ms;
  status_["history"] = {{"fields", kHistoryFields}, {"rows", history_}};
  publish_document("/api/status", status_);
  publish_targets();
}

std::optional<std::string> ClusterPoller::find_document(
    const std::string& path) {
  if (path == kArenasPath) is_arena_map_requested_ = true;
  const std::scoped_lock lock(mutex_);
  const auto document = documents_.find(path);
  if (document == documents_.end()) return std::nullopt;
  return document->second;
}

Result<void> ClusterPoller::poll_leader() {
  ASSIGN_OR_RETURN(const proto::ClusterStatus status,
                   fetch_cluster_status(client_));
  RETURN_IF_ERROR(client_.update_known_servers());
  RETURN_IF_ERROR(poll_events(status));
  RETURN_IF_ERROR(poll_scrubbing());
  RETURN_IF_ERROR(poll_arenas(status));
  status_.update(describe_store(status));
  status_.update(describe_activity(status));
  status_["membership_lease_seconds"] = status.membership_lease_ns() / 1e9;
  return {};
}

Result<void> ClusterPoller::poll_events(const proto::ClusterStatus& status) {
  const std::pair counts(status.event_count(), status.fence_count());
  if (event_counts_ == counts) return {};
  ASSIGN_OR_RETURN(const EventReport report,
                   fetch_events(client_, kMaxListLength));
  const Json& events = report.events;
  event_counts_ = counts;
  status_["fences"] = Json::array();
  status_["failed_closes"] = Json::array();
  for (auto event = events.rbegin(); event != events.rend(); ++event) {
    if (event->at("kind") == "failed_read") continue;
    Json& list =
        status_[event->at("kind") == "fence" ? "fences" : "failed_closes"];
    if (list.size() < kMaxListLength) list.push_back(*event);
  }
  return {};
}

Result<void> ClusterPoller::poll_scrubbing() {
  proto::MetadataRequest request;
  request.mutable_scrub()->mutable_get_status();
  ASSIGN_OR_RETURN(proto::MetadataResponse response,
                   client_.call_leader(request));
  const Json scrub = describe_scrub_status(response.scrub().status());
  // A rename changes the path of a finding, and not the count.
  if (Clock::now() >= next_findings_time_ ||
      status_["scrub"]["finding_count"] != scrub.at("finding_count")) {
    request.mutable_scrub()->mutable_list_findings();
    ASSIGN_OR_RETURN(response, client_.call_leader(request));
    Json findings = describe_findings(response.scrub().findings());
    findings.erase(findings.begin() + std::min(findings.size(), kMaxListLength),
                   findings.end());
    status_["findings"] = std::move(findings);
    next_findings_time_ = Clock::now() + kFindingsInterval;
  }
  status_["scrub"] = scrub;
  return {};
}

Result<void> ClusterPoller::poll_arenas(const proto::ClusterStatus& status) {
  const Clock::time_point start_time = Clock::now();
  if (start_time < next_arenas_time_ || !is_arena_map_requested_) return {};
  Json luns = Json::array();
  for (const proto::Lun& lun : status.luns()) {
    ASSIGN_OR_RETURN(Json arenas, fetch_lun_arenas(client_, lun));
    luns.push_back(std::move(arenas));
  }
  is_arena_map_requested_ = false;
  const int64_t time_ms = client_.get_runtime().get_wall_time_ns() / 1'000'000;
  publish_document(kArenasPath,
                   {{"time_ms", time_ms}, {"luns", std::move(luns)}});
  status_["arenas_time_ms"] = time_ms;
  next_arenas_time_ =
      start_time + (Clock::now() - start_time) * kArenaIntervalFactor;
  return {};
}

// The format is that of Prometheus's HTTP service discovery.
void ClusterPoller::publish_targets() {
  const auto known_addresses = std::exchange(metrics_addresses_, {});
  std::set<std::string> addresses;
  for (const char* list : {"metadata_servers", "block_servers", "members"}) {
    for (const Json& process : status_.value(list, Json::array())) {
      const std::string key = list + process.at("name").get<std::string>();
      Json address = process.value("metrics_address", Json());
      if (address.is_null() && known_addresses.contains(key))
        address = known_addresses.at(key);
      if (address.is_null() || process.at("state") == "left") continue;
      addresses.insert(metrics_addresses_[key] = address);
    }
  }
  publish_document("/targets", Json::array({Json{{"targets", addresses}}}));
}

void ClusterPoller::publish_document(const std::string& path,
                                     const Json& document) {
  std::string text = document.dump(/*indent=*/-1, ' ', /*ensure_ascii=*/true,
                                   Json::error_handler_t::replace);
  const std::scoped_lock lock(mutex_);
  documents_[path] = std::move(text);
}

}  // namespace arenafs
