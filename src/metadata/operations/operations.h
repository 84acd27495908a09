// One function per command. Each validates completely before it changes any
// table. mutation.proto and command.proto state the contracts.
#pragma once

#include <cstddef>
#include <cstdint>

#include "base/result.h"
#include "metadata/command.pb.h"
#include "metadata/context.h"
#include "metadata/directory_totals.h"

namespace arenafs::metadata {

// A further mutation is kUnavailable, unless it is the sender's first pending
// one or a Leave.
inline constexpr uint64_t kMaxRetryRecordsPerMember = 16384;
inline constexpr size_t kMaxGrantsPerMember = 1024;
// The number of rows after which a Reclaim stops.
inline constexpr size_t kReclaimRowLimit = 4096;
// For the names of members and servers, and the addresses of servers.
inline constexpr size_t kMaxPrincipalLength = 1024;

using MutationOutcome = Result<proto::MutationResult>;

// Checks the sender, applies the operation at most once and records its result.
MutationOutcome apply_mutation(Context& context,
                               const proto::Mutation& mutation);

// The operations of a mutation. They require `context.sender`.
MutationOutcome apply_create(Context& context, const proto::Create& request);
MutationOutcome apply_link(Context& context, const proto::Link& request);
MutationOutcome apply_remove(Context& context, const proto::Remove& request);
MutationOutcome apply_rename(Context& context, const proto::Rename& request);
MutationOutcome apply_set_attributes(Context& context,
                                     const proto::SetAttributes& request);
MutationOutcome apply_set_extended_attribute(
    Context& context, const proto::SetExtendedAttribute& request);
MutationOutcome apply_acquire_write_lease(
    Context& context, const proto::AcquireWriteLease& request);
MutationOutcome apply_commit(Context& context, const proto::Commit& request);
MutationOutcome apply_copy_range(Context& context,
                                 const proto::CopyRange& request);
MutationOutcome apply_acquire_grant(Context& context,
                                    const proto::AcquireGrant& request);
MutationOutcome apply_release_grant(Context& context,
                                    const proto::ReleaseGrant& request);
MutationOutcome apply_set_lock(Context& context,
                               const proto::FileLock& request);
MutationOutcome apply_report_failed_close(
    Context& context, const proto::ReportFailedClose& request);
MutationOutcome apply_report_data_loss(Context& context,
                                       const proto::ReportDataLoss& request);
MutationOutcome apply_report_damage(Context& context,
                                    const proto::ReportDamage& request);
MutationOutcome apply_scrub_mutation(Context& context,
                                     const proto::ScrubMutation& request);
MutationOutcome apply_record_verification(
    Context& context, const proto::ScrubMutation::RecordVerification& request);
MutationOutcome apply_claim_orphans(
    Context& context, const proto::ScrubMutation::ClaimOrphans& request);

// kFailedPrecondition unless `expected_id` is zero or the inode of `slot`.
Result<void> check_expected_inode(const EntrySlot& slot, uint64_t expected_id);
// The steps of a link that the trash shares. kTooManyLinks, and the effect of
// a `transfer` of plan_link() that the quotas allow.
Result<void> check_link_count(InodeId inode_id, const InodeRow& inode);
void link_entry(Context& context, const EntrySlot& slot,
                const Transfer& transfer);
// Erases up to `max_slice_count` slices of an inode without links, and the
// inode if none remain. Returns the number of erased rows.
size_t erase_inode_rows(Context& context, InodeId inode_id,
                        size_t max_slice_count);

// The leader's commands.
Result<Generation> apply_join(Context& context,
                              const proto::JoinMember& request);
void apply_fence(Context& context, const proto::Fence& request);
Result<void> apply_retire_member(Context& context, const std::string& name);
Result<void> apply_allow_member(Context& context, const std::string& name);
Result<void> apply_release_member(Context& context,
                                  const proto::ReleaseMember& request);
void apply_revoke_write_lease(Context& context,
                              const proto::RevokeWriteLease& request);
Result<void> apply_reclaim(Context& context, const proto::Reclaim& request);
// Returns the error that `request` would get if it were applied at `log_index`.
Result<void> check_registration(const State& state, uint64_t log_index,
                                const proto::RegisterLun& request);
Result<proto::Lun> apply_register_lun(Context& context,
                                      const proto::RegisterLun& request);
Result<void> apply_confirm_lun(Context& context,
                               const proto::ConfirmLun& request);
Result<void> apply_release_lun(Context& context,
                               const proto::ReleaseLun& request);
Result<void> apply_move_lun(Context& context, const proto::MoveLun& request);
Result<void> apply_change_lun_route(Context& context,
                                    const proto::ChangeLunRoute& request);
// Ends the LUN's part of the current pass.
void erase_scrub_cursor(Context& context, LunId lun_id);
void apply_control_scrub(Context& context, const proto::ControlScrub& request);
Result<proto::QuotaList> apply_set_quota(Context& context,
                                         const proto::SetQuota& request);
Result<proto::DirectorySnapshotResponse> apply_directory_snapshot(
    Context& context, const proto::DirectorySnapshotCommand& request);

Result<proto::TrashResponse> apply_trash_command(
    Context& context, const proto::TrashCommand& request);

// Applied by a restore.
Result<void> apply_begin_store_epoch(Context& context);

}  // namespace arenafs::metadata
