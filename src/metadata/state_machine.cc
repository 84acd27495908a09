// Command dispatch. query.cc and inspection.cc define the read-only methods.
#include "metadata/state_machine.h"

#include <google/protobuf/wire_format_lite.h>
#include <sys/stat.h>

#include <algorithm>
#include <utility>

#include "metadata/backup_arenas.h"
#include "metadata/inodes.h"
#include "metadata/lun_removal.h"
#include "metadata/members.h"
#include "metadata/operations/operations.h"
#include "metadata/quota_preparation.h"

namespace arenafs::metadata {
namespace {

Time convert_wall_time(int64_t wall_time_ns) {
  wall_time_ns = std::max<int64_t>(wall_time_ns, 0);
  return {wall_time_ns / kNanosecondsPerSecond,
          static_cast<uint32_t>(wall_time_ns % kNanosecondsPerSecond)};
}

Result<void> initialize_state(Context& context, const proto::Command& command) {
  if (command.entropy().size() != kEntropySize) {
    return make_error(ErrorCode::kUnavailable,
                      "the first command has entropy length={}, expected {}",
                      command.entropy().size(), kEntropySize);
  }
  context.state.globals.name_hash_key = command.entropy();
  CHECK(insert_inode(context, {.link_count = 2, .mode = S_IFDIR | 0755}) ==
        kRootInodeId);
  context.state.directories.put_row(kRootInodeId, {});
  if (command.trash_keep_seconds() != 0) {
    context.state.trash_policies.put_row(kRootInodeId,
                                         command.trash_keep_seconds());
  }
  return {};
}

Result<proto::MetadataResponse> dispatch_command(
    Context& context, const proto::Command& command) {
  if (context.state.globals.name_hash_key.empty()) {
    RETURN_IF_ERROR(initialize_state(context, command));
  }
  proto::MetadataResponse response;
  switch (command.kind_case()) {
    case proto::Command::kMutation: {
      ASSIGN_OR_RETURN(*response.mutable_mutation_result(),
                       apply_mutation(context, command.mutation()));
      break;
    }
    case proto::Command::kJoin: {
      ASSIGN_OR_RETURN(const Generation generation,
                       apply_join(context, command.join()));
      response.mutable_joined()->set_generation(to_integer(generation));
      break;
    }
    case proto::Command::kFence:
      apply_fence(context, command.fence());
      break;
    case proto::Command::kReleaseMember:
      RETURN_IF_ERROR(apply_release_member(context, command.release_member()));
      break;
    case proto::Command::kRevokeWriteLease:
      apply_revoke_write_lease(context, command.revoke_write_lease());
      break;
    case proto::Command::kReclaim:
      RETURN_IF_ERROR(apply_reclaim(context, command.reclaim()));
      break;
    case proto::Command::kRegisterLun: {
      ASSIGN_OR_RETURN(*response.mutable_lun(),
                       apply_register_lun(context, command.register_lun()));
      break;
    }
    case proto::Command::kConfirmLun:
      RETURN_IF_ERROR(apply_confirm_lun(context, command.confirm_lun()));
      break;
    case proto::Command::kReleaseLun:
      RETURN_IF_ERROR(apply_release_lun(context, command.release_lun()));
      break;
    case proto::Command::kMoveLun:
      RETURN_IF_ERROR(apply_move_lun(context, command.move_lun()));
      break;
    case proto::Command::kChangeLunRoute:
      RETURN_IF_ERROR(
          apply_change_lun_route(context, command.change_lun_route()));
      break;
    case proto::Command::kRemoveLuns:
      RETURN_IF_ERROR(apply_remove_luns(context, command.remove_luns()));
      break;
    case proto::Command::kRetireMember:
      RETURN_IF_ERROR(apply_retire_member(context, command.retire_member()));
      break;
    case proto::Command::kAllowMember:
      RETURN_IF_ERROR(apply_allow_member(context, command.allow_member()));
      break;
    case proto::Command::kControlScrub:
      apply_control_scrub(context, command.control_scrub());
      break;
    case proto::Command::kSetQuota: {
      ASSIGN_OR_RETURN(*response.mutable_quotas(),
                       apply_set_quota(context, command.set_quota()));
      break;
    }
    case proto::Command::kPrepareQuota:
      prepare_quota(context, InodeId{command.prepare_quota()});
      break;
    case proto::Command::kBeginStoreEpoch:
      RETURN_IF_ERROR(apply_begin_store_epoch(context));
      if (command.begin_store_epoch().has_retired_names()) {
        const auto& names = command.begin_store_epoch().retired_names().names();
        replace_retired_names(context, {names.begin(), names.end()});
      }
      break;
    case proto::Command::kRecordBackup:
      apply_record_backup(context, command.record_backup());
      break;
    case proto::Command::kRecordLeaseDurations:
      context.state.globals.membership_lease_ns =
          command.record_lease_durations().membership_lease_ns();
      context.state.globals.cache_lease_ns =
          command.record_lease_durations().cache_lease_ns();
      break;
    case proto::Command::kOpenCheckpoint:
      if (command.open_checkpoint().is_backup()) {
        context.state.globals.event_summary.last_backup_index =
            context.log_index;
      }
      break;
    case proto::Command::kDirectorySnapshot: {
      ASSIGN_OR_RETURN(
          *response.mutable_directory_snapshot(),
          apply_directory_snapshot(context, command.directory_snapshot()));
      release_backup_arenas(context);
      break;
    }
    case proto::Command::kTrash: {
      ASSIGN_OR_RETURN(*response.mutable_trash(),
                       apply_trash_command(context, command.trash()));
      break;
    }
    case proto::Command::KIND_NOT_SET:
      return make_error(ErrorCode::kNotSupported, "unknown command");
  }
  return response;
}

}  // namespace

Result<void> check_rules_version(std::string_view serialized_command) {
  using google::protobuf::internal::WireFormatLite;
  constexpr uint32_t kVersionTag =
      WireFormatLite::MakeTag(proto::CommandHeader::kRulesVersionFieldNumber,
                              WireFormatLite::WIRETYPE_VARINT);
  // A parse would copy every other field.
  google::protobuf::io::CodedInputStream input(
      reinterpret_cast<const uint8_t*>(serialized_command.data()),
      static_cast<int>(serialized_command.size()));
  uint32_t version = 0;
  while (const uint32_t tag = input.ReadTag()) {
    const bool is_valid = tag == kVersionTag
                              ? input.ReadVarint32(&version)
                              : WireFormatLite::SkipField(&input, tag);
    // Every version rejects a malformed command in the same way.
    if (!is_valid) return {};
  }
  if (version <= kRulesVersion || !input.ConsumedEntireMessage()) return {};
  return make_error(ErrorCode::kNotSupported,
                    "the log has a command with rules_version={}, and this "
                    "program supports at most {}: upgrade it",
                    version, kRulesVersion);
}

StateMachine::StateMachine() : state_(std::make_shared<State>()) {}

StateMachine::StateMachine(std::shared_ptr<State> state)
    : state_(std::move(state)) {}

CommandOutcome StateMachine::apply_command(uint64_t log_index,
                                           const proto::Command& command) {
  CHECK(log_index > get_applied_index(), "log_index={} applied_index={}",
        log_index, get_applied_index());
  state_->globals.applied_index = log_index;
  CommandOutcome outcome{.result = proto::MetadataResponse()};
  Context context{*state_,
                  outcome.effects,
                  log_index,
                  convert_wall_time(command.wall_time_ns()),
                  command.rules_version(),
                  command.state_size_limit()};
  outcome.result = dispatch_command(context, command);
  expire_quota_preparations(context);
  replay_verifier_.record_command(*state_, command, outcome);
  return outcome;
}

uint64_t StateMachine::get_applied_index() const {
  return state_->globals.applied_index;
}

bool StateMachine::is_initialized() const {
  return !state_->globals.name_hash_key.empty();
}

}  // namespace arenafs::metadata
