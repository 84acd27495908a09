// Lets a command join the cluster as a mount while it runs.
#pragma once

#include <functional>
#include <string_view>

#include "cli/admin_client.h"
#include "client/client.h"

namespace arenafs {

using MemberTask = std::function<Task<Result<void>>(SystemRuntime&, Client&)>;

// The member is named `name_prefix`-N, with the first N that is not in use.
Result<void> run_as_member(AdminClient& client, std::string_view name_prefix,
                           const MemberTask& task);

}  // namespace arenafs
