#include "metadata/events.h"
#include "metadata/file_flags.h"
#include "metadata/inodes.h"
#include "metadata/operations/operations.h"
#include "metadata/write_leases.h"

namespace arenafs::metadata {

MutationOutcome apply_report_failed_close(
    Context& context, const proto::ReportFailedClose& request) {
  EventClass event_class = EventClass::kLostWrite;
  if (request.kind() == proto::ReportFailedClose::REFUSED_WRITE) {
    event_class = EventClass::kRefusedWrite;
  } else if (request.kind() == proto::ReportFailedClose::FAILED_READ) {
    event_class = EventClass::kFailedRead;
  }
  record_failed_close(context, context.sender, InodeId{request.inode_id()},
                      request.cause(), event_class);
  return proto::MutationResult();
}

MutationOutcome apply_report_data_loss(Context& context,
                                       const proto::ReportDataLoss& request) {
  const InodeId inode_id{request.inode_id()};
  RETURN_IF_ERROR(read_regular_file(context, inode_id));
  if (!check_lease_held(context, inode_id, LeaseEpoch{request.lease_epoch()})
           .has_error()) {
    release_write_lease(context, inode_id);
  }
  // No cached result or snapshot shows the flags. A report cannot be refused,
  // so it must not save the inode beyond the state's size limit.
  auto& inodes = context.state.inodes;
  InodeRow& inode = context.rules_version >= 6
                        ? inodes.edit_unobserved_row(inode_id)
                        : inodes.edit_row(inode_id);
  if (get_write_version(inode) > request.write_version())
    return proto::MutationResult();
  // A later notification must not restore a mark that a truncation has cleared.
  if (!request.is_writer_notified())
    set_file_flag(inode, FileFlag::kDataLoss, true);
  set_file_flag(inode, FileFlag::kWriterNotified, request.is_writer_notified());
  set_file_flag(inode, FileFlag::kLackedSpace, request.lacked_space());
  return proto::MutationResult();
}

}  // namespace arenafs::metadata
