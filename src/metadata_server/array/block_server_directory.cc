#include "metadata_server/array/block_server_directory.h"

#include <algorithm>

namespace arenafs::metadata_server {

BlockServerDirectory::BlockServerDirectory(
    const std::vector<BlockServerConfig>& servers) {
  for (const BlockServerConfig& server : servers) {
    servers_[server.name].configured = server.address;
  }
}

const std::string& BlockServerDirectory::Addresses::get_own() const {
  return announced.empty() ? registered : announced;
}

const std::string& BlockServerDirectory::Addresses::get_current() const {
  const std::string& own = get_own().empty() ? reported : get_own();
  return own.empty() || !(configured.empty() || has_configured_failed)
             ? configured
             : own;
}

void BlockServerDirectory::record_announcement(const std::string& name,
                                               const std::string& address) {
  Addresses& server = servers_[name];
  server.announced = address;
  names_by_address_[address] = name;
  if (server.configured == address) server.configured.clear();
}

void BlockServerDirectory::record_registration(
    const std::string& name, const std::string& address,
    const std::vector<std::string>& former_addresses) {
  Addresses& server = servers_[name];
  server.registered = address;
  if (std::ranges::count(former_addresses, server.configured) > 0)
    server.configured.clear();
}

void BlockServerDirectory::record_report(const std::string& name,
                                         const std::string& address) {
  servers_[name].reported = address;
}

void BlockServerDirectory::record_connection_failure(
    const std::string& name, const std::string& address) {
  Addresses& server = servers_.at(name);
  server.has_configured_failed = address == server.configured;
}

std::map<std::string, std::string> BlockServerDirectory::list_addresses()
    const {
  std::map<std::string, std::string> addresses;
  for (const auto& [name, server] : servers_) {
    const auto announcer = names_by_address_.find(server.get_current());
    if (announcer == names_by_address_.end() || announcer->second == name)
      addresses[name] = server.get_current();
  }
  return addresses;
}

std::map<std::string, std::string> BlockServerDirectory::list_own_addresses()
    const {
  std::map<std::string, std::string> addresses;
  for (const auto& [name, current_address] : list_addresses()) {
    const std::string& address = servers_.at(name).get_own();
    if (!address.empty()) addresses[name] = address;
  }
  return addresses;
}

}  // namespace arenafs::metadata_server
