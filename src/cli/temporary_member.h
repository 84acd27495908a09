// Lets a command join the cluster as a mount while it runs.
#pragma once

#include <functional>
#include <string_view>

#include "cli/admin_client.h"
#include "client/client.h"

namespace arenafs {

using MemberTask = std::function<Task<Result<void>>(SystemRuntime&, Client&)>;

// The member's name is `name_prefix` with a suffix that is unique to this
// thread. It must satisfy is_temporary_member_name().
Result<void> run_as_member(AdminClient& client, std::string_view name_prefix,
                           const MemberTask& task);

}  // namespace arenafs
