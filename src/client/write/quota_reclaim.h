#pragma once

#include "client/session/metadata_client.h"

namespace arenafs {

// Waits until the files that were unlinked before the call take no room in the
// quotas that cover `inode_id`, except for those that are still open. Returns
// the bytes by which the file may grow then.
Task<Result<uint64_t>> wait_for_quota_reclaim(Runtime& runtime,
                                              MetadataClient& metadata,
                                              Operation operation,
                                              InodeId inode_id);

}  // namespace arenafs
