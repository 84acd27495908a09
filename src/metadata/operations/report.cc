#include "metadata/data_loss.h"
#include "metadata/events.h"
#include "metadata/extent_map.h"
#include "metadata/inodes.h"
#include "metadata/operations/operations.h"
#include "protocol/file_ranges.h"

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
  if (request.dropped_ranges_size() > kMaxLostRangeCount) {
    return make_error(ErrorCode::kInvalidArgument, "range count={} exceeds {}",
                      request.dropped_ranges_size(), kMaxLostRangeCount);
  }
  for (const proto::Range& range : request.dropped_ranges())
    RETURN_IF_ERROR(check_file_range(range.address(), range.length()));
  record_lease_report(context, request);
  if (!request.is_intact()) record_data_loss(context, request);
  // Only the sender knows whether it has acquired this lease after the report.
  proto::MutationResult result;
  const WriteLeaseRow* lease = context.state.write_leases.find_row(inode_id);
  if (lease != nullptr && lease->generation == context.sender &&
      Generation{request.holder_generation()} == context.sender) {
    result.set_lease_epoch(to_integer(lease->epoch));
  }
  return result;
}

}  // namespace arenafs::metadata
