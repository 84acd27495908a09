// The mark of a file that lacks data which a member had accepted. It keeps
// every member from publishing the file until that is repaired: by a
// truncation, by an append, by writes to all dropped ranges, or by any write
// after the writers of all affected mounts were notified. See "Dropped data" in
// docs/promises.md.
//
// A report can arrive after other members' writes, so the store tracks the
// writes to a file from the moment at which it takes a lease away. Until the
// holder of a write lease reports, any part of the file can be missing.
#pragma once

#include "base/result.h"
#include "metadata/context.h"
#include "protocol/mutation.pb.h"

namespace arenafs::metadata {

// Each follows its change of the regular file `inode`, sets the write version,
// and clears the mark if the change repairs the file.
void record_resize(Context& context, InodeId inode_id, InodeRow& inode);
void record_commit(Context& context, const proto::Commit& commit,
                   uint64_t previous_size, InodeRow& inode);
void record_copy(Context& context, const proto::CopyRange& copy,
                 uint64_t copied_length, InodeRow& inode);

// Follows the end of an exclusive page lease, or of the write lease
// `unreported_lease`, whose holder may have uncommitted data.
void track_later_writes(Context& context, InodeId inode_id,
                        const WriteLeaseRow* unreported_lease = nullptr);
// Ends the file's write lease, whose holder may have uncommitted data.
void revoke_write_lease(Context& context, InodeId inode_id);
// The sender has ended the write lease of `report`, and reports what it has
// dropped. Releases that lease.
void record_lease_report(Context& context, const proto::ReportDataLoss& report);

// Requires a regular file, and valid `report.dropped_ranges`.
void record_data_loss(Context& context, const proto::ReportDataLoss& report);

// Checks a row of State::data_losses.
bool is_valid_loss_record(const std::string& row);

// Fails with the cause of the loss, kNoSpace or else kStaleWriteLease, if the
// inode must not get a new name. Before a report, and once its writer is
// notified, that applies only if it `replaces_file`.
Result<void> check_publication(Context& context, InodeId inode_id,
                               bool replaces_file);

}  // namespace arenafs::metadata
