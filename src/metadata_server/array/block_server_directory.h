#pragma once

#include <map>
#include <string>
#include <vector>

#include "config/config.h"

namespace arenafs::metadata_server {

// The addresses at which one replica calls the block servers.
//
// The address in the replica's configuration file has priority, because it can
// belong to another network. It gives way to the server's own address once the
// server has had it, and while connections to it fail.
class BlockServerDirectory {
 public:
  explicit BlockServerDirectory(const std::vector<BlockServerConfig>& servers);

  void record_announcement(const std::string& name, const std::string& address);
  // For the row of a LUN, which can be older than an announcement.
  void record_registration(const std::string& name, const std::string& address,
                           const std::vector<std::string>& former_addresses);
  // For an entry of another replica's list_own_addresses(). It has the lowest
  // priority.
  void record_report(const std::string& name, const std::string& address);
  void record_connection_failure(const std::string& name,
                                 const std::string& address);

  // By server name.
  std::map<std::string, std::string> list_addresses() const;
  // Only announced and registered addresses, so that a report is never passed
  // on.
  std::map<std::string, std::string> list_own_addresses() const;

 private:
  struct Addresses {
    const std::string& get_own() const;
    const std::string& get_current() const;

    std::string configured;
    std::string announced;
    std::string registered;
    std::string reported;
    bool has_configured_failed = false;
  };

  std::map<std::string, Addresses> servers_;
  // The last announcer of each address, which replaces any other server there.
  std::map<std::string, std::string> names_by_address_;
};

}  // namespace arenafs::metadata_server
