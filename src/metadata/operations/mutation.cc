#include <google/protobuf/arena.h>

#include <algorithm>
#include <array>
#include <string>

#include "base/counter.h"
#include "metadata/lun_removal.h"
#include "metadata/members.h"
#include "metadata/open_writers.h"
#include "metadata/operations/operations.h"
#include "metadata/quotas.h"
#include "metadata/size_limit.h"
#include "metadata/storage.pb.h"

namespace arenafs::metadata {
namespace {

MutationOutcome apply_commit_with_update(Context& context,
                                         const proto::Commit& commit) {
  if (!commit.has_attribute_update()) return apply_commit(context, commit);
  const proto::SetAttributes& update = commit.attribute_update();
  if (update.inode_id() != commit.inode_id() || update.has_size()) {
    return make_error(ErrorCode::kInvalidArgument,
                      "attribute_update has a size, or not inode_id={}",
                      commit.inode_id());
  }
  ASSIGN_OR_RETURN(proto::MutationResult result, apply_commit(context, commit));
  if (result.is_partial()) return result;
  MutationOutcome updated = apply_set_attributes(context, update);
  if (updated.has_error()) return result;
  result.mutable_attributes()->Swap(updated.get_value().mutable_attributes());
  result.set_has_applied_update(true);
  return result;
}

MutationOutcome apply_operation(Context& context,
                                const proto::Mutation& mutation) {
  RETURN_IF_ERROR(check_state_size(context, mutation));
  if (context.rules_version >= 4 && mutation.has_page_conflict()) {
    return make_error(ErrorCode::kWouldBlock,
                      "another member holds a shared page lease");
  }
  if (mutation.has_silent_writer()) {
    return make_error(ErrorCode::kWouldBlock,
                      "the holder of the write lease has not answered");
  }
  switch (mutation.operation_case()) {
    case proto::Mutation::kCreate:
      return apply_create(context, mutation.create());
    case proto::Mutation::kLink:
      return apply_link(context, mutation.link());
    case proto::Mutation::kRemove:
      return apply_remove(context, mutation.remove());
    case proto::Mutation::kRename:
      return apply_rename(context, mutation.rename());
    case proto::Mutation::kSetAttributes:
      return apply_set_attributes(context, mutation.set_attributes());
    case proto::Mutation::kSetExtendedAttribute:
      return apply_set_extended_attribute(context,
                                          mutation.set_extended_attribute());
    case proto::Mutation::kAcquireWriteLease:
      return apply_acquire_write_lease(context, mutation.acquire_write_lease());
    case proto::Mutation::kCommit:
      return apply_commit_with_update(context, mutation.commit());
    case proto::Mutation::kCopyRange:
      return apply_copy_range(context, mutation.copy_range());
    case proto::Mutation::kMoveExtent:
      return apply_move_extent(context, mutation.move_extent());
    case proto::Mutation::kAcquireGrant:
      return apply_acquire_grant(context, mutation.acquire_grant());
    case proto::Mutation::kReleaseGrant:
      return apply_release_grant(context, mutation.release_grant());
    case proto::Mutation::kSetLock:
      return apply_set_lock(context, mutation.set_lock());
    case proto::Mutation::kReportFailedClose:
      return apply_report_failed_close(context, mutation.report_failed_close());
    case proto::Mutation::kReportDataLoss:
      return apply_report_data_loss(context, mutation.report_data_loss());
    case proto::Mutation::kReportDamage:
      return apply_report_damage(context, mutation.report_damage());
    case proto::Mutation::kScrub:
      return apply_scrub_mutation(context, mutation.scrub());
    case proto::Mutation::kBarrier:
      context.state.members.edit_row(context.sender).barrier_sequence =
          mutation.sequence();
      return proto::MutationResult();
    case proto::Mutation::kLeave:
      remove_member(context, context.sender);
      return proto::MutationResult();
    case proto::Mutation::OPERATION_NOT_SET:
      break;
  }
  return make_error(ErrorCode::kNotSupported, "unknown mutation");
}

// Tells the holder of a write lease how much the file may grow.
void store_remaining_bytes(const Context& context,
                           proto::MutationResult& result) {
  const State& state = context.state;
  const InodeId inode_id{result.attributes().inode_id()};
  if (state.quotas.get_rows().empty() ||
      state.write_leases.find_row(inode_id) == nullptr) {
    return;
  }
  if (const auto remaining_bytes =
          find_remaining_bytes(state, inode_id, context.rules_version)) {
    result.set_quota_remaining_bytes(*remaining_bytes);
  }
}

std::string serialize_outcome(MutationOutcome& outcome,
                              const Effects& effects) {
  using google::protobuf::Arena;
  // Holds a typical record, so that only long names are allocated.
  alignas(std::max_align_t) std::array<char, 2048> block;
  Arena arena(block.data(), block.size());
  auto& record = *Arena::CreateMessage<proto::RetryRecord>(&arena);
  for (const CacheKeyList* keys : {&effects.changed_keys, &effects.read_keys}) {
    for (const CacheKey& key : *keys) {
      proto::CacheKey& stored_key = *record.add_keys();
      stored_key.set_inode_id(to_integer(key.inode_id));
      if (!key.name.empty()) stored_key.set_name(key.name);
    }
  }
  if (outcome.has_error()) {
    record.set_error_code(to_integer(outcome.get_error().code));
    record.set_error_message(outcome.get_error().message);
    return record.SerializeAsString();
  }
  // A message in an arena never frees its fields, so this only borrows.
  record.unsafe_arena_set_allocated_result(&outcome.get_value());
  return record.SerializeAsString();
}

MutationOutcome replay_outcome(const std::string& serialized,
                               Effects& effects) {
  COUNT_EVENT("metadata.retry_replayed");
  proto::RetryRecord record;
  CHECK(record.ParseFromString(serialized));
  effects.is_retry = true;
  for (const proto::CacheKey& key : record.keys()) {
    effects.read_keys.push_back({InodeId{key.inode_id()}, key.name()});
  }
  if (record.error_code() != 0) {
    return Error{ErrorCode{record.error_code()}, record.error_message()};
  }
  return std::move(*record.mutable_result());
}

// Decides whether a mutation without a retry record may be applied.
Result<void> check_sequence(const MemberRow& member,
                            const proto::Mutation& mutation) {
  const uint64_t sequence = mutation.sequence();
  if (sequence < member.first_pending_sequence ||
      sequence < member.barrier_sequence) {
    COUNT_EVENT("metadata.sequence_aborted");
    return make_error(ErrorCode::kAborted, "sequence={} is obsolete", sequence);
  }
  if (member.retry_record_count >= kMaxRetryRecordsPerMember &&
      sequence != member.first_pending_sequence && !mutation.has_leave()) {
    COUNT_EVENT("metadata.retry_records_full");
    return make_error(ErrorCode::kUnavailable,
                      "too many results follow first_pending_sequence={}",
                      member.first_pending_sequence);
  }
  return {};
}

}  // namespace

MutationOutcome apply_mutation(Context& context,
                               const proto::Mutation& mutation) {
  State& state = context.state;
  const Generation sender{mutation.generation()};
  const MemberRow* known_member = state.members.find_row(sender);
  if (known_member == nullptr || known_member->fence_index != 0) {
    if (known_member != nullptr && known_member->has_left &&
        mutation.has_leave()) {
      context.effects.is_retry = true;
      return proto::MutationResult();
    }
    COUNT_EVENT("metadata.fenced_mutation_rejected");
    return make_error(ErrorCode::kFenced, "generation={} is not live", sender);
  }
  const uint64_t first_pending = mutation.first_pending_sequence();
  if (mutation.sequence() == 0 || first_pending > mutation.sequence()) {
    return make_error(ErrorCode::kInvalidArgument,
                      "sequence={} is zero or below first_pending_sequence={}",
                      mutation.sequence(), first_pending);
  }

  MemberRow& member = state.members.edit_row(sender);
  if (first_pending > member.first_pending_sequence) {
    member.first_pending_sequence = first_pending;
    member.retry_record_count -= state.retry_records.erase_range(
        {sender, 0}, {sender, first_pending - 1});
  }
  const RetryKey key{sender, mutation.sequence()};
  if (const std::string* record = state.retry_records.find_row(key)) {
    return replay_outcome(*record, context.effects);
  }
  RETURN_IF_ERROR(check_sequence(member, mutation));

  context.sender = sender;
  for (const proto::CloseReport& report : mutation.close_reports()) {
    apply_close_report(context, InodeId{report.inode_id()},
                       LeaseEpoch{report.lease_epoch()});
  }
  MutationOutcome outcome = apply_operation(context, mutation);
  if (!outcome.has_error() && context.sparse_start < context.sparse_end) {
    proto::Range& range = *outcome.get_value().mutable_sparse_range();
    range.set_address(context.sparse_start);
    range.set_length(context.sparse_end - context.sparse_start);
  }
  if (!outcome.has_error()) store_remaining_bytes(context, outcome.get_value());
  deduplicate_keys(context.effects);
  // Only Leave erases member rows, and a fenced member has no retry records.
  if (!mutation.has_leave()) {
    ++member.retry_record_count;
    state.retry_records.put_row(key,
                                serialize_outcome(outcome, context.effects));
  }
  return outcome;
}

}  // namespace arenafs::metadata
