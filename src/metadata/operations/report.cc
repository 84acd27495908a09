#include "metadata/events.h"
#include "metadata/operations/operations.h"

namespace arenafs::metadata {

MutationOutcome apply_report_failed_close(
    Context& context, const proto::ReportFailedClose& request) {
  record_failed_close(context, context.sender, InodeId{request.inode_id()},
                      request.cause());
  return proto::MutationResult();
}

}  // namespace arenafs::metadata
