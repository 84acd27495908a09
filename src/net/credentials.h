#pragma once

#include <array>
#include <string>

#include "base/result.h"

namespace arenafs {

// The values are part of the wire format.
enum class Role : uint32_t {
  kMetadataServer = 1,
  kBlockServer = 2,
  kAdministrator = 3,
  kMount = 4,
  kScrubber = 5,
};

// The authenticated identity of the process that opened a connection.
struct Principal {
  Role role;
  std::string name;
};

using Key = std::array<unsigned char, 32>;

// What a process needs to open connections.
struct Credentials {
  std::string volume_id;
  Principal principal;
  Key key;
};

// Returns the credentials of `principal`. Its key is derived one way from
// `cluster_key`, which only servers and administrators hold, so a node can act
// under no other role or name.
Credentials derive_credentials(const Key& cluster_key, std::string volume_id,
                               Principal principal);

}  // namespace arenafs
