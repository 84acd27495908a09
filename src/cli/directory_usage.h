// What the `quota` commands and `du` share.
#pragma once

#include <map>
#include <string>
#include <vector>

#include "cli/admin_client.h"
#include "protocol/quota.pb.h"

namespace arenafs {

using UsageList = std::vector<proto::DirectoryUsage>;

Result<UsageList> fetch_usages(AdminClient& client,
                               proto::QuotaRequest request);
// `trash_bytes` is empty, or has the path of each usage.
void print_usage(const UsageList& usages, bool is_json,
                 const std::map<std::string, uint64_t>& trash_bytes = {});

}  // namespace arenafs
