#include "net/credentials.h"

#include "base/identifiers.h"
#include "net/keyed_hash.h"

namespace arenafs {

Credentials derive_credentials(const Key& cluster_key, std::string volume_id,
                               Principal principal) {
  const Key key = compute_keyed_hash(
      cluster_key,
      {"principal key", volume_id, std::to_string(to_integer(principal.role)),
       principal.name});
  return {std::move(volume_id), std::move(principal), key};
}

}  // namespace arenafs
