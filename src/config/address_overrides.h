#pragma once

#include <map>
#include <string>

namespace arenafs {

// Chooses between the address of a server in the configuration file and the
// one that the metadata store publishes. If the two differ when they are first
// compared, the file's address applies: this machine reaches the server through
// another network. Otherwise the published one does, also after it changes.
class AddressOverrides {
 public:
  // Each of `servers` has a `name` and an `address`.
  template <typename Servers>
  explicit AddressOverrides(const Servers& servers) {
    for (const auto& server : servers) addresses_[server.name] = server.address;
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

 private:
  std::map<std::string, std::string> addresses_;
};

}  // namespace arenafs
