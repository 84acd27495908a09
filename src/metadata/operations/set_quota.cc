#include "metadata/operations/operations.h"
#include "metadata/quota_preparation.h"
#include "metadata/quotas.h"
#include "protocol/quota.h"

namespace arenafs::metadata {

Result<proto::QuotaList> apply_set_quota(Context& context,
                                         const proto::SetQuota& request) {
  State& state = context.state;
  const InodeId inode_id{request.inode_id()};
  ASSIGN_OR_RETURN(const InodeRow* inode, find_directory(state, inode_id));
  if (inode->link_count == 0) {
    return make_error(ErrorCode::kNotFound, "inode_id={} was removed",
                      inode_id);
  }
  const QuotaRow* old_quota = state.quotas.find_row(inode_id);
  QuotaRow quota = old_quota == nullptr ? QuotaRow{kNoQuotaLimit, kNoQuotaLimit}
                                        : *old_quota;
  if (request.has_byte_limit()) quota.byte_limit = request.byte_limit();
  if (request.has_inode_limit()) quota.inode_limit = request.inode_limit();
  if (quota.byte_limit == kNoQuotaLimit && quota.inode_limit == kNoQuotaLimit) {
    if (old_quota != nullptr) erase_quota_links(state.indexes, inode_id);
    state.quotas.erase_row(inode_id);
  } else {
    if (old_quota == nullptr) finish_quota_preparation(state, inode_id);
    state.quotas.put_row(inode_id, quota);
  }
  return list_covering_quotas(state, inode_id);
}

}  // namespace arenafs::metadata
