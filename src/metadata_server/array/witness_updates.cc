#include "metadata_server/array/witness_updates.h"

#include <absl/strings/str_split.h>
#include <spdlog/spdlog.h>

#include "metadata/state.h"
#include "metadata_server/array/array_watermark_store.h"
#include "metadata_server/leader_term.h"

namespace arenafs::metadata_server {
namespace {

constexpr size_t kMaxWitnessCount = 3;
constexpr Duration kWitnessUpdateInterval = 50ms;
// A LUN becomes a witness only while it works, and stays one through a restart.
constexpr Duration kCandidateTimeout = 1s;
constexpr Duration kWitnessTimeout = 10s;

const metadata::LunRow* find_lun_row(const metadata::State& state,
                                     const raft::WitnessId& id) {
  const metadata::LunRow* row = state.luns.find_row(LunId{id.lun_id});
  return row != nullptr && row->uuid == id.uuid ? row : nullptr;
}

std::set<std::string> list_paths(const LeaderTerm& term,
                                 const raft::WitnessId& id, Duration max_age) {
  std::set<std::string> names;
  const auto& luns = term.watermark_store.get_listed_luns();
  if (!luns.contains(id)) return names;
  for (const auto& [name, time] : luns.at(id).writable_times) {
    if (time + max_age > term.runtime.get_time()) names.insert(name);
  }
  return names;
}

std::vector<WitnessCandidate> list_candidates(const LeaderTerm& term) {
  using Status = WitnessCandidate::Status;
  const std::shared_ptr<const metadata::State> state = term.state.get_state();
  const std::vector<raft::WitnessId> witnesses =
      raft::decode_witnesses(term.replica.get_configuration().witnesses());
  std::vector<WitnessCandidate> candidates;
  std::set<uint64_t> other_uuids;
  for (const auto& [id, lun] : term.watermark_store.get_listed_luns()) {
    std::set<std::string> paths = list_paths(term, id, kCandidateTimeout);
    const metadata::LunRow* row = find_lun_row(*state, id);
    if (paths.empty() || row == nullptr || row->is_draining ||
        std::ranges::count(witnesses, id) > 0) {
      continue;
    }
    candidates.push_back({id, Status::kWorkingLun, std::move(paths)});
    other_uuids.insert(id.uuid);
  }
  std::vector<WitnessCandidate> draining;
  const bool is_term_new =
      term.runtime.get_time() < term.start_time + kWitnessTimeout;
  for (const raft::WitnessId& id : witnesses) {
    const metadata::LunRow* row = find_lun_row(*state, id);
    if (row != nullptr && row->is_draining) {
      draining.push_back({id, Status::kFailedWitness, {row->server_name}});
      continue;
    }
    WitnessCandidate witness{id, Status::kWorkingWitness,
                             list_paths(term, id, kCandidateTimeout)};
    if (witness.server_names.empty()) {
      if (term.watermark_store.is_attested_lost(id.uuid)) continue;
      if (!other_uuids.contains(id.uuid))
        witness.server_names = list_paths(term, id, kWitnessTimeout);
    }
    if (witness.server_names.empty()) {
      witness.server_names = {row != nullptr ? row->server_name : ""};
      if (!is_term_new || other_uuids.contains(id.uuid))
        witness.status = Status::kFailedWitness;
    }
    candidates.push_back(std::move(witness));
  }
  return candidates.empty() ? draining : candidates;
}

// No read has validated the election of a group without witnesses. Returns the
// watermark of its LUNs if that shows a rollback or a later store epoch.
std::optional<raft::Watermark> find_refuting_watermark(const LeaderTerm& term) {
  if (!term.replica.get_configuration().witnesses().empty())
    return std::nullopt;
  raft::Watermark highest;
  for (const auto& [id, lun] : term.watermark_store.get_listed_luns()) {
    if (find_lun_row(*term.state.get_state(), id) == nullptr) continue;
    highest = raft::merge_watermarks(highest, lun.watermark);
  }
  if (term.replica.has_entry(highest.position)) return std::nullopt;
  return highest;
}

// Whether a LUN belongs to a server that reaches the leader, and has listed
// none yet.
bool has_unlisted_lun(const LeaderTerm& term) {
  std::set<std::string> listing_names;
  for (const auto& [id, lun] : term.watermark_store.get_listed_luns()) {
    for (const auto& [name, time] : lun.writable_times)
      listing_names.insert(name);
  }
  const std::shared_ptr<const metadata::State> state = term.state.get_state();
  bool is_unlisted = false;
  for (const auto& [lun_id, lun] : state->luns.get_rows()) {
    is_unlisted |= term.block_server_request_times.contains(lun.server_name) &&
                   !listing_names.contains(lun.server_name);
  }
  return is_unlisted;
}

raft::ChangeStep plan_witness_update(const LeaderTerm& term) {
  return raft::plan_witness_change(term.replica.get_configuration(),
                                   choose_witnesses(list_candidates(term)));
}

void record_registration(const metadata::LunRow& lun,
                         BlockServerDirectory& directory) {
  directory.record_registration(
      lun.server_name, lun.server_address,
      absl::StrSplit(lun.former_addresses, '\n', absl::SkipEmpty()));
}

void record_registered_addresses(LeaderTerm& term) {
  const std::shared_ptr<const metadata::State> state = term.state.get_state();
  std::multimap<uint64_t, const metadata::LunRow*> rows_by_incarnation;
  for (const auto& [lun_id, lun] : state->luns.get_rows()) {
    rows_by_incarnation.emplace(lun.incarnation, &lun);
  }
  for (const auto& [incarnation, lun] : rows_by_incarnation)
    record_registration(*lun, term.watermark_store.get_directory());
}

}  // namespace

void record_announcement(const metadata::State& state, const std::string& name,
                         const std::string& address,
                         BlockServerDirectory& directory) {
  directory.record_announcement(name, address);
  for (const auto& [lun_id, lun] : state.luns.get_rows()) {
    if (lun.server_name == name) record_registration(lun, directory);
  }
}

std::vector<raft::WitnessId> choose_witnesses(
    std::vector<WitnessCandidate> candidates) {
  std::ranges::stable_sort(candidates, {}, &WitnessCandidate::status);
  std::vector<raft::WitnessId> witnesses;
  const auto can_add = [&](const raft::WitnessId& id) {
    return witnesses.size() < kMaxWitnessCount &&
           std::ranges::count(witnesses, id.uuid, &raft::WitnessId::uuid) == 0;
  };
  std::set<std::string> only_paths;
  for (const WitnessCandidate& candidate : candidates) {
    if (can_add(candidate.id) &&
        (candidate.server_names.size() > 1 ||
         only_paths.insert(*candidate.server_names.begin()).second)) {
      witnesses.push_back(candidate.id);
    }
  }
  if (witnesses.size() > 1) return witnesses;
  for (const WitnessCandidate& candidate : candidates) {
    if (can_add(candidate.id)) witnesses.push_back(candidate.id);
  }
  return witnesses;
}

bool are_witnesses_current(const LeaderTerm& term) {
  const raft::ChangeStep step = plan_witness_update(term);
  return !term.replica.get_configuration().witnesses().empty() &&
         !step.has_error() && !step.get_value() &&
         !term.replica.can_start_lag() && !has_unlisted_lun(term);
}

Task<Result<void>> perform_change_step(LeaderTerm& term,
                                       raft::ChangeStep step) {
  CO_ASSIGN_OR_RETURN(std::optional<raft::Configuration> successor,
                      std::move(step));
  if (!successor) co_return {};
  const std::string description = successor->ShortDebugString();
  CO_RETURN_IF_ERROR(
      co_await term.replica.change_configuration(std::move(*successor)));
  spdlog::info("changing the group to {}", description);
  co_return {};
}

Task<void> run_witness_updates(std::shared_ptr<LeaderTerm> term) {
  while (term->is_active() && term->replica.is_leader()) {
    record_registered_addresses(*term);
    if (const auto watermark = find_refuting_watermark(*term)) {
      term->watermark_store.record_watermark(*watermark);
    } else if (term->replica.is_configuration_stable()) {
      // A refused step is repeated, and the topology reports it as pending.
      std::ignore =
          co_await perform_change_step(*term, plan_witness_update(*term));
    }
    co_await term->runtime.sleep_for(kWitnessUpdateInterval);
  }
}

}  // namespace arenafs::metadata_server
