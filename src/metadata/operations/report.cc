#include "metadata/events.h"
#include "metadata/operations/operations.h"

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

}  // namespace arenafs::metadata
