// What the `quota` commands and `du` share.
#pragma once

#include <vector>

#include "cli/admin_client.h"
#include "protocol/quota.pb.h"

namespace arenafs {

using UsageList = std::vector<proto::DirectoryUsage>;

Result<UsageList> fetch_usages(AdminClient& client,
                               proto::QuotaRequest request);
void print_usage(const UsageList& usages, bool is_json);

}  // namespace arenafs
