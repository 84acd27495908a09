#include <algorithm>
#include <vector>

#include "metadata/findings.h"
#include "metadata/scrub_queries.h"
#include "metadata_server/requests/requests.h"
#include "metadata_server/scrub_assignment.h"

namespace arenafs::metadata_server {
namespace {

using Request = proto::ScrubRequest;

constexpr Duration kBusyDuration = 1s;

// Returns the scrubbers that hold a membership lease, in ascending order.
std::vector<Generation> list_scrubbers(const LeaderTerm& term) {
  std::vector<Generation> generations;
  for (const auto& [generation, owner] : term.member_principals) {
    if (owner.role == Role::kScrubber &&
        !term.fences.is_expired(generation, term.runtime.get_time())) {
      generations.push_back(generation);
    }
  }
  std::sort(generations.begin(), generations.end());
  return generations;
}

proto::ScrubStatus get_status(const LeaderTerm& term) {
  proto::ScrubStatus status = metadata::get_scrub_status(
      *term.state.get_state(), term.runtime.get_wall_time_ns());
  for (const Generation generation : list_scrubbers(term)) {
    status.add_scrubber_names(*term.state.find_live_member_name(generation));
  }
  return status;
}

// `scrubbers` must not be empty.
ScrubAssignment assign_work(LeaderTerm& term,
                            const std::vector<Generation>& scrubbers) {
  std::erase_if(term.unreachable_luns, [&](const auto& entry) {
    return !std::ranges::binary_search(scrubbers, entry.first);
  });
  std::vector<LunSet> unreachable_luns;
  unreachable_luns.reserve(scrubbers.size());
  for (const Generation generation : scrubbers) {
    unreachable_luns.push_back(term.unreachable_luns[generation]);
  }
  std::vector<LunId> lun_ids;
  for (const auto& [lun_id, cursor] :
       term.state.get_state()->scrub_cursors.get_rows()) {
    lun_ids.push_back(lun_id);
  }
  return assign_scrub_work(lun_ids, unreachable_luns);
}

proto::ScrubPlan make_plan(LeaderTerm& term, const Request::GetPlan& request) {
  const metadata::State& state = *term.state.get_state();
  const metadata::ScrubRow& scrub = state.globals.scrub;
  proto::ScrubPlan plan;
  plan.set_pass_id(scrub.pass_id);
  plan.set_round_id(metadata::get_round_id(scrub));
  plan.set_completed_pass_id(scrub.completed_pass_id);
  plan.set_is_paused(scrub.is_paused);
  plan.set_is_volume_busy(term.new_extents.get_last_commit_time() >
                          term.runtime.get_time() - kBusyDuration);
  const auto set_rates = [&](uint64_t share_count) {
    if (scrub.bytes_per_second == 0) return;
    const auto get_share = [&](uint64_t rate) {
      return rate / share_count + (rate % share_count > 0 ? 1 : 0);
    };
    plan.set_bytes_per_second(get_share(scrub.bytes_per_second));
    plan.set_busy_bytes_per_second(get_share(metadata::get_busy_rate(state)));
  };
  set_rates(1);

  const Generation generation{request.generation()};
  const std::vector<Generation> scrubbers = list_scrubbers(term);
  const size_t index =
      std::ranges::find(scrubbers, generation) - scrubbers.begin();
  if (index == scrubbers.size()) {
    // A lapse of the lease must not discard a repair that is in progress.
    plan.set_is_coordinator(true);
    return plan;
  }
  LunSet& unreachable_luns = term.unreachable_luns[generation] = {};
  for (const uint32_t lun_id : request.unreachable_lun_ids()) {
    if (state.luns.find_row(LunId{lun_id}) != nullptr) {
      unreachable_luns.insert(LunId{lun_id});
    }
  }
  const ScrubAssignment assignment = assign_work(term, scrubbers);
  set_rates(std::ranges::count(assignment.is_active, true));
  if (!assignment.is_active[index]) return plan;
  for (const LunId lun_id : assignment.lun_ids[index]) {
    plan.add_lun_ids(to_integer(lun_id));
  }
  plan.set_should_verify_new_extents(!term.new_extents.empty());
  if (index != assignment.coordinator_index) return plan;
  const int64_t wall_time_ns = term.runtime.get_wall_time_ns();
  plan.set_is_coordinator(true);
  plan.set_should_check_metadata(scrub.is_check_pending);
  plan.set_should_start_pass(metadata::is_pass_due(state, wall_time_ns));
  plan.set_should_start_round(metadata::is_round_due(state, wall_time_ns));
  return plan;
}

Result<proto::ScrubResponse> run_scrub_query(LeaderTerm& term,
                                             const Request& request) {
  const metadata::State& state = *term.state.get_state();
  proto::ScrubResponse response;
  switch (request.kind_case()) {
    case Request::kGetStatus:
      *response.mutable_status() = get_status(term);
      return response;
    case Request::kListFindings:
      *response.mutable_findings() =
          metadata::list_findings(state, request.list_findings());
      return response;
    case Request::kGetPlan:
      *response.mutable_plan() = make_plan(term, request.get_plan());
      return response;
    case Request::kListPassExtents:
      *response.mutable_batch() =
          metadata::list_pass_extents(state, request.list_pass_extents());
      return response;
    case Request::kTakeNewExtents:
      *response.mutable_batch() = term.new_extents.take_extents(
          state, request.take_new_extents().max_bytes());
      return response;
    case Request::kFindExtent:
      if (metadata::find_referenced_extent(state, request.find_extent()) !=
          nullptr) {
        metadata::append_extent(state, request.find_extent().address(),
                                *response.mutable_batch());
      }
      return response;
    default:
      return make_error(ErrorCode::kInvalidArgument, "unknown scrub request");
  }
}

Task<Result<proto::ScrubResponse>> run_scrub_command(LeaderTerm& term,
                                                     const Request& request) {
  proto::Command command;
  if (request.has_control()) {
    *command.mutable_control_scrub() = request.control();
  } else {
    *command.mutable_open_checkpoint() = request.open_checkpoint();
  }
  CO_ASSIGN_OR_RETURN(
      const AppliedCommand applied,
      co_await term.proposer.execute_command(std::move(command)));
  if (!term.is_active()) co_return make_not_leader_error();
  proto::ScrubResponse response;
  if (request.has_control()) {
    *response.mutable_status() = get_status(term);
  } else {
    response.set_checkpoint_index(applied.log_index);
  }
  co_return std::move(response);
}

// The state cannot tell a deleted file that is open, whose damage counts, from
// one that is about to be reclaimed.
Task<Result<void>> wait_for_pending_reclaims(LeaderTerm& term,
                                             const Request& request) {
  constexpr Duration kTimeout = 1s;
  constexpr Duration kPollInterval = 20ms;
  const bool counts_findings = request.has_get_status() ||
                               request.has_list_findings() ||
                               request.has_open_checkpoint();
  if (!request.has_find_extent() &&
      (!counts_findings ||
       term.state.get_state()->findings.get_rows().empty())) {
    co_return {};
  }
  const TimePoint start_time = term.runtime.get_time();
  while (term.reclaim.has_pending_inode(start_time) &&
         term.runtime.get_time() < start_time + kTimeout) {
    co_await term.runtime.sleep_for(kPollInterval);
    if (!term.is_active()) co_return make_not_leader_error();
  }
  co_return {};
}

}  // namespace

Task<Response> serve_scrub_request(LeaderTerm& term, const Request& request) {
  CO_RETURN_IF_ERROR(co_await wait_for_pending_reclaims(term, request));
  proto::MetadataResponse response;
  if (request.has_control() || request.has_open_checkpoint()) {
    CO_ASSIGN_OR_RETURN(*response.mutable_scrub(),
                        co_await run_scrub_command(term, request));
  } else {
    CO_RETURN_IF_ERROR(co_await term.wait_for_read_index());
    CO_ASSIGN_OR_RETURN(*response.mutable_scrub(),
                        run_scrub_query(term, request));
  }
  co_return std::move(response);
}

}  // namespace arenafs::metadata_server
