#include <algorithm>
#include <vector>

#include "metadata/findings.h"
#include "metadata/scrub_queries.h"
#include "metadata_server/requests.h"

namespace arenafs::metadata_server {
namespace {

using Request = proto::ScrubRequest;

// On a busy array a pass ends within a week, although new extents take half of
// the rate. See journal/scrubber.md.
constexpr std::chrono::seconds kBusyPassDuration = std::chrono::days(3);
constexpr uint64_t kMinBusyRate = 32 * kMiB;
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

// Divides the unfinished LUNs and the cap among the scrubbers. Nothing records
// the division: if two scrubbers verify one batch, the cursor advances once.
proto::ScrubPlan make_plan(const LeaderTerm& term, Generation generation) {
  const metadata::State& state = *term.state.get_state();
  const metadata::ScrubRow& scrub = state.globals.scrub;
  const auto& cursors = state.scrub_cursors.get_rows();
  const std::vector<Generation> scrubbers = list_scrubbers(term);
  const size_t index =
      std::ranges::find(scrubbers, generation) - scrubbers.begin();
  const size_t active_count =
      std::max<size_t>(std::min(cursors.size(), scrubbers.size()), 1);

  proto::ScrubPlan plan;
  plan.set_pass_id(scrub.pass_id);
  plan.set_completed_pass_id(scrub.completed_pass_id);
  plan.set_is_paused(scrub.is_paused);
  const auto get_share = [&](uint64_t rate) {
    return rate / active_count + (rate % active_count > 0 ? 1 : 0);
  };
  plan.set_bytes_per_second(get_share(scrub.bytes_per_second));
  const uint64_t busy_rate = std::max<uint64_t>(
      kMinBusyRate, state.globals.used_bytes / kBusyPassDuration.count());
  plan.set_busy_bytes_per_second(
      get_share(std::min(scrub.bytes_per_second, busy_rate)));
  plan.set_is_volume_busy(term.new_extents.get_last_commit_time() >
                          term.runtime.get_time() - kBusyDuration);
  if (index == scrubbers.size() || index >= active_count) return plan;
  size_t lun_index = 0;
  for (const auto& [lun_id, cursor] : cursors) {
    if (lun_index++ % active_count == index) {
      plan.add_lun_ids(to_integer(lun_id));
    }
  }
  plan.set_should_verify_new_extents(!term.new_extents.empty());
  plan.set_should_check_metadata(index == 0 && scrub.is_check_pending);
  plan.set_should_start_pass(
      index == 0 &&
      metadata::is_pass_due(state, term.runtime.get_wall_time_ns()));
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
    case Request::kGetPlanOfGeneration:
      *response.mutable_plan() =
          make_plan(term, Generation{request.get_plan_of_generation()});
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
    command.mutable_open_checkpoint();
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

}  // namespace

Task<Response> serve_scrub_request(LeaderTerm& term, const Request& request) {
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
