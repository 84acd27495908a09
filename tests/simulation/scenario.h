// A simulated cluster with the steps that scripted tests share.
#pragma once

#include <gtest/gtest.h>

#include "tests/simulation/final_checks.h"
#include "tests/simulation/recorded_client.h"

namespace arenafs {

inline constexpr uint64_t kFrameLength = 96 * kKiB;

inline Task<Result<OpenFile>> create_and_write(RecordedClient& client,
                                               std::string name,
                                               uint64_t length) {
  const EntryName entry{.name = std::move(name)};
  CO_ASSIGN_OR_RETURN(OpenFile file, co_await client.create_file(entry));
  const Result<void> written = co_await client.write(file, 0, length);
  if (!written.has_error()) co_return file;
  std::ignore = co_await client.close_file(file);
  co_return written.get_error();
}

inline Task<Result<void>> publish_file(RecordedClient& client, std::string name,
                                       uint64_t length) {
  CO_ASSIGN_OR_RETURN(const OpenFile file,
                      co_await create_and_write(client, name, length));
  co_return co_await client.close_file(file);
}

inline Task<Result<Content>> read_file(RecordedClient& client,
                                       std::string name) {
  const EntryName entry{.name = std::move(name)};
  CO_ASSIGN_OR_RETURN(const proto::Attributes attributes,
                      co_await client.look_up(entry));
  const OpenMode mode;
  CO_ASSIGN_OR_RETURN(OpenFile file, co_await client.open_file(
                                         InodeId{attributes.inode_id()}, mode));
  Result<Content> data = co_await client.read(file, 0, attributes.size());
  CO_RETURN_IF_ERROR(co_await client.close_file(file));
  co_return std::move(data);
}

class Scenario {
 public:
  explicit Scenario(ClusterOptions options) : cluster(std::move(options)) {
    EXPECT_TRUE(cluster.wait_until_clients_live(30s));
  }

  Result<void> publish(Node& node, const std::string& name,
                       uint64_t length = kFrameLength) {
    return cluster.run_task(node, publish_file(*node.client, name, length));
  }
  // Publishes a file of one extent, and returns the extent's address.
  uint64_t publish_extent(const std::string& name) {
    const auto old_extents = checkers.array.get_referenced_extents();
    EXPECT_FALSE(publish(*clients[0], name).has_error());
    auto extents = checkers.array.get_referenced_extents();
    for (const auto& [address, length] : old_extents) extents.erase(address);
    CHECK(extents.size() == 1, "extent_count={}", extents.size());
    return extents.begin()->first;
  }
  Result<Content> read(Node& node, const std::string& name) {
    return cluster.run_task(node, read_file(*node.client, name));
  }
  Result<proto::Attributes> look_up(Node& node, const std::string& name) {
    return cluster.run_task(node, node.client->look_up({.name = name}));
  }
  // Leaves accepted, uncommitted data in a new file.
  OpenFile start_frame(Node& node, uint64_t length = kFrameLength) {
    return cluster
        .run_task(node, create_and_write(*node.client, node.name, length))
        .get_value();
  }
  Result<void> close_file(Node& node, const OpenFile& file) {
    return cluster.run_task(node, node.client->close_file(file));
  }
  void block_links(const Node& source, const std::vector<Node*>& targets) {
    for (const Node* target : targets) {
      simulation.get_network().block_link(source.name, target->name);
    }
  }
  uint64_t get_confirmed_fence_count() const {
    return checkers.log.get_reference_state().get_status().fence_count();
  }
  // Returns the first violation, or an empty string.
  std::string finish_run() {
    run_final_checks(cluster);
    return checkers.violations.get_first_message();
  }

  Cluster cluster;
  Simulation& simulation = cluster.get_simulation();
  Checkers& checkers = cluster.get_checkers();
  std::vector<Node*> replicas = cluster.get_nodes(Role::kMetadataServer);
  std::vector<Node*> block_servers = cluster.get_nodes(Role::kBlockServer);
  std::vector<Node*> clients = cluster.get_nodes(Role::kMount);
};

}  // namespace arenafs
