#pragma once

#include <string>

#include "base/result.h"
#include "protocol/types.pb.h"

namespace arenafs {

// Whether a user who could not search `deleted` may be able to search
// `present`. Attributes have no ACLs, so any extended attribute can stand for
// one.
bool admits_more_users(const proto::Attributes& present,
                       const proto::Attributes& deleted);

// Refuses to restore the contents of the directory `deleted` to `present`,
// which has taken its `path`, if that can expose them: kAccessDenied.
Result<void> check_directory_privacy(const std::string& path,
                                     const proto::Attributes& present,
                                     const proto::Attributes& deleted);

}  // namespace arenafs
