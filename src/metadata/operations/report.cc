#include <algorithm>

#include "metadata/events.h"
#include "metadata/operations/operations.h"

namespace arenafs::metadata {

MutationOutcome apply_report_failed_close(
    Context& context, const proto::ReportFailedClose& request) {
  record_failed_close(context, context.sender, InodeId{request.inode_id()},
                      request.cause());
  return proto::MutationResult();
}

MutationOutcome apply_report_damage(Context& context,
                                    const proto::ReportDamage& request) {
  State& state = context.state;
  const proto::Extent& reported = request.extent();
  const ExtentRow* extent = state.extents.find_row(reported.address());
  if (extent == nullptr || extent->nonce != reported.nonce() ||
      extent->root_checksum != reported.root_checksum()) {
    return proto::MutationResult();
  }
  if (request.length() == 0 ||
      uint64_t{request.extent_offset()} + request.length() >
          extent->data_length) {
    return make_error(
        ErrorCode::kInvalidArgument,
        "extent_offset={} length={} is empty or exceeds data_length={}",
        request.extent_offset(), request.length(), extent->data_length);
  }

  const FindingKey key{reported.address(), request.extent_offset()};
  if (state.findings.find_row(key) != nullptr) {
    FindingRow& finding = state.findings.edit_row(key);
    finding.length = std::max(finding.length, request.length());
  } else if (state.findings.get_rows().size() < kMaxFindingCount) {
    state.findings.put_row(key, {request.length(), context.time});
  } else {
    return make_error(ErrorCode::kNoSpace, "{} findings are already open",
                      kMaxFindingCount);
  }
  return proto::MutationResult();
}

}  // namespace arenafs::metadata
