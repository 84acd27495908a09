// The settings and the progress of scrub passes.
#include <algorithm>

#include "metadata/operations/operations.h"
#include "metadata/scrub_queries.h"
#include "protocol/limits.h"

namespace arenafs::metadata {
namespace {

void restart_rate_estimate(Context& context) {
  ScrubRow& scrub = context.state.globals.scrub;
  scrub.rate_start_time = context.time;
  scrub.rate_start_bytes = scrub.verified_bytes;
}

void reset_stall_timer(Context& context) {
  if (context.rules_version == 0) return;
  ScrubRow& scrub = context.state.globals.scrub;
  scrub.progress_time = context.time;
  scrub.progress_bytes = 0;
}

// The timer runs while the scrubbers use under a quarter of the busy rate.
void record_progress(Context& context, uint64_t verified_bytes) {
  if (context.rules_version == 0) return;
  ScrubRow& scrub = context.state.globals.scrub;
  scrub.progress_bytes += verified_bytes;
  const auto seconds = static_cast<uint64_t>(
      std::max<int64_t>(context.time.seconds - scrub.progress_time.seconds, 1));
  if (scrub.progress_bytes / seconds > get_busy_rate(context.state) / 4) {
    reset_stall_timer(context);
  }
}

void start_pass(Context& context) {
  State& state = context.state;
  ScrubRow& scrub = state.globals.scrub;
  scrub.pass_id = context.log_index;
  scrub.start_time = context.time;
  scrub.total_bytes = state.globals.used_bytes;
  scrub.verified_bytes = 0;
  scrub.is_check_pending = true;
  restart_rate_estimate(context);
  reset_stall_timer(context);
  for (const auto& [lun_id, lun] : state.luns.get_rows()) {
    const ScrubCursorRow* old = state.scrub_cursors.find_row(lun_id);
    const uint64_t origin_offset =
        old == nullptr ? 0 : get_lun_offset(old->origin_offset + old->position);
    state.scrub_cursors.put_row(lun_id, {origin_offset});
  }
}

// The pass keeps its id and its cursors, so a slow batch is not abandoned.
void start_round(Context& context) {
  State& state = context.state;
  ScrubRow& scrub = state.globals.scrub;
  scrub.repetition_index = context.log_index;
  scrub.is_check_pending = true;
  reset_stall_timer(context);
  for (const auto& [lun_id, lun] : state.luns.get_rows()) {
    if (state.scrub_cursors.find_row(lun_id) != nullptr) continue;
    state.scrub_cursors.put_row(lun_id, {.is_repetition = true});
  }
}

void end_pass_if_complete(Context& context) {
  State& state = context.state;
  ScrubRow& scrub = state.globals.scrub;
  if (scrub.is_check_pending || !list_pending_luns(state).empty()) return;
  state.scrub_cursors.erase_range(LunId{0}, LunId{UINT32_MAX});
  scrub.completed_pass_id = scrub.pass_id;
  ++scrub.completed_pass_count;
  scrub.end_time = context.time;
}

void advance_cursor(Context& context,
                    const proto::ScrubMutation::AdvanceCursor& request) {
  State& state = context.state;
  const LunId lun_id{request.lun_id()};
  const ScrubCursorRow* cursor = state.scrub_cursors.find_row(lun_id);
  if (request.pass_id() != state.globals.scrub.pass_id || cursor == nullptr ||
      request.position() != cursor->position ||
      request.next_position() <= cursor->position) {
    return;
  }
  if (!cursor->is_repetition) {
    state.globals.scrub.verified_bytes += request.verified_bytes();
  }
  record_progress(context, request.verified_bytes());
  if (request.next_position() < kLunOffsetLimit) {
    state.scrub_cursors.edit_row(lun_id).position = request.next_position();
    return;
  }
  erase_scrub_cursor(context, lun_id);
}

void finish_check(Context& context,
                  const proto::ScrubMutation::FinishCheck& request) {
  State& state = context.state;
  ScrubRow& scrub = state.globals.scrub;
  if (request.pass_id() != scrub.pass_id || !scrub.is_check_pending) return;
  state.scrub_violations.erase_range(0, kMaxUint64);
  const int count = std::min(request.violations_size(), kMaxViolationCount);
  for (int index = 0; index < count; ++index) {
    state.scrub_violations.put_row(
        index, request.violations(index).substr(0, kMaxViolationLength));
  }
  scrub.reclaimed_bytes += request.reclaimed_bytes();
  scrub.check_time = context.time;
  scrub.is_check_pending = false;
  end_pass_if_complete(context);
}

}  // namespace

void erase_scrub_cursor(Context& context, LunId lun_id) {
  if (context.state.scrub_cursors.erase_row(lun_id))
    end_pass_if_complete(context);
}

void apply_control_scrub(Context& context, const proto::ControlScrub& request) {
  ScrubRow& scrub = context.state.globals.scrub;
  if (request.has_is_paused()) scrub.is_paused = request.is_paused();
  if (request.has_bytes_per_second()) {
    scrub.bytes_per_second = request.bytes_per_second();
  }
  if (request.has_interval_seconds()) {
    scrub.interval_seconds = request.interval_seconds();
  }
  if (request.start_pass()) start_pass(context);
  restart_rate_estimate(context);
}

MutationOutcome apply_scrub_mutation(Context& context,
                                     const proto::ScrubMutation& request) {
  const ScrubRow& scrub = context.state.globals.scrub;
  switch (request.kind_case()) {
    case proto::ScrubMutation::kStartPass:
      if (request.start_pass().previous_pass_id() == scrub.pass_id &&
          scrub.pass_id == scrub.completed_pass_id) {
        start_pass(context);
      }
      break;
    case proto::ScrubMutation::kStartRound:
      if (request.start_round().previous_round_id() == get_round_id(scrub) &&
          scrub.pass_id != scrub.completed_pass_id) {
        start_round(context);
      }
      break;
    case proto::ScrubMutation::kAdvanceCursor:
      advance_cursor(context, request.advance_cursor());
      break;
    case proto::ScrubMutation::kFinishCheck:
      finish_check(context, request.finish_check());
      break;
    case proto::ScrubMutation::kRecordVerification:
      return apply_record_verification(context, request.record_verification());
    case proto::ScrubMutation::kClaimOrphans:
      return apply_claim_orphans(context, request.claim_orphans());
    case proto::ScrubMutation::KIND_NOT_SET:
      return make_error(ErrorCode::kNotSupported, "unknown scrub mutation");
  }
  return proto::MutationResult();
}

}  // namespace arenafs::metadata
