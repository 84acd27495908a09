#pragma once

#include <algorithm>
#include <map>
#include <string>

namespace arenafs {

// Chooses between the address of a server in the configuration file and the
// one that the metadata store publishes. If the two differ when they are first
// compared, the file's address applies: this machine reaches the server through
// another network. Otherwise the published one does, also after it changes. It
// also does if the file has an address that the server has left.
class AddressOverrides {
 public:
  // Each of `servers` has a `name` and an `address`.
  template <typename Servers>
  explicit AddressOverrides(const Servers& servers) {
    for (const auto& server : servers) addresses_[server.name] = server.address;
  }

  // Call it before resolve_address() with the server's earlier addresses.
  template <typename Addresses>
  void forget_addresses(const std::string& name,
                        const Addresses& former_addresses) {
    const auto entry = addresses_.find(name);
    if (entry != addresses_.end() &&
        std::find(former_addresses.begin(), former_addresses.end(),
                  entry->second) != former_addresses.end()) {
      addresses_.erase(entry);
    }
  }

  // The result is valid until the next call, and while `published_address` is.
  const std::string& resolve_address(const std::string& name,
                                     const std::string& published_address) {
    const auto entry = addresses_.find(name);
    if (entry == addresses_.end()) return published_address;
    if (entry->second != published_address) return entry->second;
    addresses_.erase(entry);
    return published_address;
  }

  // Both steps, for a replica of the group's configuration.
  template <typename Replica>
  const std::string& resolve_replica_address(const Replica& replica) {
    forget_addresses(replica.name(), replica.former_addresses());
    return resolve_address(replica.name(), replica.address());
  }

 private:
  std::map<std::string, std::string> addresses_;
};

}  // namespace arenafs
