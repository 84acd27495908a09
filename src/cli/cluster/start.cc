#include "cli/cluster/start.h"

#include <cstring>
#include <map>
#include <nlohmann/json.hpp>
#include <thread>

#include "cli/cluster/create.h"
#include "cli/cluster/mount_table.h"
#include "cli/cluster/ports.h"
#include "cli/cluster/process.h"
#include "cli/cluster/server_storage.h"
#include "cli/key_file.h"
#include "config/local_file.h"

namespace arenafs {
namespace {

namespace fs = std::filesystem;

// Applies to the servers and to the members separately.
constexpr Duration kStartTimeout = 60s;
constexpr Duration kPollInterval = 10ms;

// A killed server can release its lock before its address.
constexpr Duration kAddressReleaseTimeout = 3s;

Error make_address_error(const ProcessSpec& spec) {
  return make_error(ErrorCode::kBusy,
                    "cannot start {}: another process uses its address {}",
                    spec.name, spec.address);
}

// The server of a copied directory has the same address, name and key, but does
// not lock this cluster's storage.
Result<void> check_address_owner(const ProcessSpec& spec) {
  const Clock::time_point deadline = Clock::now() + kAddressReleaseTimeout;
  while (is_address_in_use(spec.address) && !is_file_locked(spec.lock_path)) {
    if (Clock::now() >= deadline) return make_address_error(spec);
    std::this_thread::sleep_for(kPollInterval);
  }
  return {};
}

// One process and what is known about it.
struct Slot {
  ProcessSpec spec;
  // Absent if it is not running or has no pid file.
  std::optional<Process> process;
  // Whether this command started it. If so, its exit is an error.
  bool is_child = false;
  // Why it does not work yet. Empty once it does.
  std::string pending_reason = "it was not checked";
  std::future<int> mount_probe;
  // Scrubbers only: the generation that was live when the process started.
  uint64_t replaced_generation = 0;
};

// Brings a group of processes up. It polls, because a process that was killed
// just before the command can appear to run at first.
class Launcher {
 public:
  Launcher(const ClusterLayout& layout, std::vector<ProcessSpec> specs)
      : layout_(layout) {
    for (ProcessSpec& spec : specs) {
      std::optional<Process> process = find_process(layout, spec.name);
      slots_.push_back({std::move(spec), std::move(process)});
    }
  }

  Result<void> start_servers() {
    return run_until_ready(&Launcher::poll_servers);
  }
  Result<void> start_members() {
    return run_until_ready(&Launcher::poll_members);
  }

 private:
  Result<void> run_until_ready(Result<void> (Launcher::*poll)()) {
    const Clock::time_point deadline = Clock::now() + kStartTimeout;
    while (true) {
      RETURN_IF_ERROR(collect_exits());
      RETURN_IF_ERROR((this->*poll)());
      const auto pending =
          std::find_if(slots_.begin(), slots_.end(), [](const Slot& slot) {
            return !slot.pending_reason.empty() && !is_paused(slot);
          });
      if (pending == slots_.end()) break;
      if (Clock::now() >= deadline) {
        return make_failure(
            *pending, fmt::format("is not ready after {} s: {}",
                                  kStartTimeout / 1s, pending->pending_reason));
      }
      std::this_thread::sleep_for(kPollInterval);
    }
    for (const Slot& slot : slots_) {
      if (!is_paused(slot)) continue;
      fmt::print(stderr,
                 "arenafs: {} is paused: resume it with kill -CONT {}\n",
                 slot.spec.name, slot.process->get_pid());
    }
    return {};
  }

  // A tracer can stop a child for a moment, even one that is about to fail.
  static bool is_paused(const Slot& slot) {
    return !slot.is_child && slot.process.has_value() &&
           slot.process->is_paused();
  }

  Result<void> collect_exits() {
    for (Slot& slot : slots_) {
      if (!slot.process.has_value() || !slot.process->has_exited()) continue;
      if (slot.is_child) return make_failure(slot, "exited while starting");
      slot = {.spec = slot.spec};
    }
    return {};
  }

  Result<void> launch(Slot& slot) {
    ASSIGN_OR_RETURN(slot.process, start_process(layout_, slot.spec));
    slot.is_child = true;
    return {};
  }

  Result<std::string> fetch_status() const {
    return run_subcommand(
        layout_, {"status", "--config", layout_.get_config_path(), "--json"});
  }

  Result<void> poll_servers() {
    for (const Slot& slot : slots_) {
      if (!slot.process.has_value())
        RETURN_IF_ERROR(check_address_owner(slot.spec));
    }
    for (Slot& slot : slots_) {
      if (!slot.process.has_value() && !is_address_in_use(slot.spec.address)) {
        RETURN_IF_ERROR(launch(slot));
      }
    }
    const Result<std::string> output = fetch_status();
    if (output.has_error()) {
      for (Slot& slot : slots_)
        slot.pending_reason = output.get_error().message;
      return {};
    }
    const auto status = nlohmann::json::parse(output.get_value());
    std::map<std::string, nlohmann::json> servers;
    for (const char* list_name : {"metadata_servers", "block_servers"}) {
      for (const auto& server : status.at(list_name)) {
        servers[server.at("name")] = server;
      }
    }
    for (Slot& slot : slots_) {
      const nlohmann::json& server = servers.at(slot.spec.name);
      slot.pending_reason = server.at("problem");
      if (!slot.process.has_value() && server.at("state") == "unreachable" &&
          is_address_in_use(slot.spec.address)) {
        return make_address_error(slot.spec);
      }
    }
    if (std::ranges::all_of(slots_, is_ready))
      slots_.front().pending_reason = get_witness_problem();
    return {};
  }

  static bool is_ready(const Slot& slot) {
    return slot.pending_reason.empty() && !is_paused(slot);
  }

  // The first witnesses can all be on the block server that started first.
  std::string get_witness_problem() const {
    const Result<std::string> output = run_subcommand(
        layout_,
        {"replica", "list", "--config", layout_.get_config_path(), "--json"});
    if (output.has_error()) return output.get_error().message;
    return nlohmann::json::parse(output.get_value()).at("are_witnesses_current")
               ? ""
               : "the LUNs that store the watermark have yet to change";
  }

  Result<void> poll_members() {
    ASSIGN_OR_RETURN(const std::multiset<fs::path> mount_points,
                     list_fuse_mounts(layout_.get_mount_directory()));
    for (Slot& slot : slots_) {
      if (slot.pending_reason.empty()) continue;
      if (slot.spec.mount_point.empty()) {
        RETURN_IF_ERROR(poll_scrubber(slot));
        continue;
      }
      if (mount_points.contains(slot.spec.mount_point)) {
        RETURN_IF_ERROR(poll_mount(slot));
        continue;
      }
      slot.pending_reason = "it has not mounted the file system";
      if (slot.process.has_value()) continue;
      RETURN_IF_ERROR(create_local_directory(slot.spec.mount_point));
      RETURN_IF_ERROR(launch(slot));
    }
    return {};
  }

  // A new process is ready once its generation has replaced the previous one.
  Result<void> poll_scrubber(Slot& slot) {
    const Result<std::string> output = fetch_status();
    if (output.has_error()) {
      slot.pending_reason = output.get_error().message;
      return {};
    }
    const auto status = nlohmann::json::parse(output.get_value());
    uint64_t live_generation = 0;
    for (const auto& member : status.at("members")) {
      if (member.at("name") == slot.spec.name && member.at("state") == "live") {
        live_generation = member.at("generation");
      }
    }
    slot.pending_reason = "it has not joined the cluster";
    if (!slot.process.has_value()) {
      slot.replaced_generation = live_generation;
      return launch(slot);
    }
    if (live_generation > slot.replaced_generation) slot.pending_reason.clear();
    return {};
  }

  // Advances the probe of a mounted file system, and detaches a dead one.
  static Result<void> poll_mount(Slot& slot) {
    if (is_paused(slot)) return {};
    if (!slot.mount_probe.valid()) {
      slot.mount_probe = probe_mount(slot.spec.mount_point);
      slot.pending_reason = "it does not answer statfs";
    }
    if (slot.mount_probe.wait_for(0s) != std::future_status::ready) return {};
    const int error_number = slot.mount_probe.get();
    slot.pending_reason = error_number == 0 ? "" : std::strerror(error_number);
    if (error_number == ENOTCONN && !slot.process.has_value()) {
      return detach_mount(slot.spec.mount_point);
    }
    return {};
  }

  Error make_failure(const Slot& slot, const std::string& description) const {
    return make_error(ErrorCode::kUnavailable, "{} {}\n{}", slot.spec.name,
                      description, format_log_tail(layout_, slot.spec.name));
  }

  const ClusterLayout& layout_;
  std::vector<Slot> slots_;
};

}  // namespace

Result<void> start_cluster(const ClusterLayout& layout, const Config& config,
                           uint32_t mount_count) {
  std::vector<ProcessSpec> members = layout.list_members(mount_count);
  RETURN_IF_ERROR(load_cluster_key(config));
  RETURN_IF_ERROR(claim_storage(layout, config));
  RETURN_IF_ERROR(
      create_member_keys(layout, layout.get_config_path(), config, members));
  RETURN_IF_ERROR(create_local_directory(layout.get_run_directory()));
  RETURN_IF_ERROR(create_local_directory(layout.get_log_directory()));
  RETURN_IF_ERROR(Launcher(layout, list_servers(config)).start_servers());
  return Launcher(layout, std::move(members)).start_members();
}

}  // namespace arenafs
