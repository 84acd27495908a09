#pragma once

#include <fmt/core.h>
#include <gmock/gmock.h>
#include <google/protobuf/text_format.h>
#include <gtest/gtest.h>

#include <array>

#include "metadata_server/metadata_server.h"
#include "metadata_server/testing/test_member.h"
#include "metadata_server/testing/watermark_server.h"
#include "simulation/simulation.h"

namespace arenafs::metadata_server {

// Parses a formatted message in the Protobuf text format. Its fields use angle
// brackets, so that braces remain placeholders.
template <typename Message, typename... Arguments>
Message parse_text(fmt::format_string<Arguments...> format,
                   Arguments&&... arguments) {
  Message message;
  CHECK(google::protobuf::TextFormat::ParseFromString(
      fmt::format(format, std::forward<Arguments>(arguments)...), &message));
  return message;
}

MATCHER_P(HasErrorCode, code, "") {
  *result_listener << (arg.has_error() ? arg.get_error().message : "success");
  return arg.has_error(code);
}

// Three simulated metadata servers and one watermark server.
class ClusterFixture : public testing::Test {
 protected:
  static constexpr size_t kReplicaCount = 3;

  ClusterFixture() {
    config_.volume_id = "volume";
    config_.block_servers.push_back({.name = "block", .address = "block:1"});
    for (size_t index = 0; index < kReplicaCount; ++index) {
      const std::string name = fmt::format("meta{}", index);
      config_.metadata_servers.push_back({name, name + ":1", "/log"});
    }
    SimulatedProcess& block = simulation_.start_process("block");
    watermark_server_ =
        &block.create_object<WatermarkServer>(block, key_, "volume", "block:1");
    for (size_t index = 0; index < kReplicaCount; ++index) {
      start_replica(index);
    }
    administrator_ = &add_caller<TestCaller>(Role::kAdministrator, "admin");
  }

  template <typename Caller>
  Caller& add_caller(Role role, const std::string& name) {
    SimulatedProcess& process = simulation_.start_process(name);
    return process.create_object<Caller>(
        process, config_,
        derive_credentials(key_, config_.volume_id, {role, name}));
  }

  // Returns a member that holds a cache lease.
  TestMember& add_member(const std::string& name) {
    auto& member = add_caller<TestMember>(Role::kMount, name);
    const TestResponse response =
        call(member, "join <process_id: {} join_id: 1>", ++last_process_id_);
    member.start_tasks(response.get_value().joined().generation());
    CHECK(simulation_.wait_until(
        [&] { return member.cache_expiry > member.process.get_time(); }, 10s));
    return member;
  }

  template <typename... Arguments>
  TestResponse call(TestCaller& caller, fmt::format_string<Arguments...> format,
                    Arguments&&... arguments) {
    return simulation_.run_task(
        caller.process, caller.send_request(parse_text<proto::MetadataRequest>(
                            format, std::forward<Arguments>(arguments)...)));
  }

  template <typename... Arguments>
  TestResponse run_query(TestMember& member,
                         fmt::format_string<Arguments...> format,
                         Arguments&&... arguments) {
    return simulation_.run_task(
        member.process, member.send_query(parse_text<proto::Query>(
                            format, std::forward<Arguments>(arguments)...)));
  }

  // Returns a slot that receives the response.
  template <typename... Arguments>
  auto start_mutation(TestMember& member,
                      fmt::format_string<Arguments...> format,
                      Arguments&&... arguments) {
    return simulation_.start_task(
        member.process, member.send_mutation(parse_text<proto::Mutation>(
                            format, std::forward<Arguments>(arguments)...)));
  }

  template <typename... Arguments>
  TestResponse run_mutation(TestMember& member,
                            fmt::format_string<Arguments...> format,
                            Arguments&&... arguments) {
    return wait_for_response(
        start_mutation(member, format, std::forward<Arguments>(arguments)...));
  }

  TestResponse wait_for_response(
      const std::shared_ptr<std::optional<TestResponse>>& slot) {
    CHECK(simulation_.wait_until([&] { return slot->has_value(); }, 200s));
    return **slot;
  }

  // Creates a regular file in the root directory, with its write lease.
  proto::MutationResult create_file(TestMember& member, std::string_view name) {
    return run_mutation(member,
                        "create <parent_id: 1 name: '{}' mode: 0100644 "
                        "acquire_write_lease: true>",
                        name)
        .get_value()
        .mutation_result();
  }

  void remove_file(TestMember& member, std::string_view name) {
    ASSERT_FALSE(run_mutation(member, "remove <parent_id: 1 name: '{}'>", name)
                     .has_error());
  }

  proto::QueryResult look_up_name(TestMember& member, std::string_view name) {
    return run_query(member, "lookup <parent_id: 1 name: '{}'>", name)
        .get_value()
        .query_result();
  }

  proto::ClusterStatus get_status() {
    return call(*administrator_, "get_status <>").get_value().status();
  }

  size_t count_members(proto::MemberStatus::State state) {
    const proto::ClusterStatus status = get_status();
    return std::count_if(
        status.members().begin(), status.members().end(),
        [state](const auto& member) { return member.state() == state; });
  }

  SimulatedProcess& get_leader() {
    const std::string name = get_status().leader();
    return **std::find_if(replicas_.begin(), replicas_.end(),
                          [&name](const SimulatedProcess* process) {
                            return process->get_machine_name() == name;
                          });
  }

  void restart_replicas(const TimerConfig& timers) {
    config_.timers = timers;
    for (SimulatedProcess* process : replicas_) process->crash();
    for (size_t index = 0; index < kReplicaCount; ++index) start_replica(index);
    get_status();
  }

  Config config_;
  const Key key_{1, 2, 3};
  Simulation simulation_{{.seed = get_test_seeds(1).front()}};
  std::array<SimulatedProcess*, kReplicaCount> replicas_{};
  TestCaller* administrator_ = nullptr;
  WatermarkServer* watermark_server_ = nullptr;

 private:
  void start_replica(size_t index) {
    const std::string& name = config_.metadata_servers[index].name;
    SimulatedProcess& process = simulation_.start_process(name);
    if (std::exchange(replicas_[index], &process) == nullptr) {
      simulation_
          .run_task(process, format_metadata_server(process, config_, name))
          .get_value();
    } else {
      // The lock of the crashed process lasts until its disk calls end.
      simulation_.advance_clock(50ms);
    }
    auto& server = process.create_object<MetadataServer>(
        process, config_, name, key_,
        MetadataServerOptions{.witnesses = {{.uuid = 1}}});
    simulation_.run_task(process, server.start()).get_value();
  }

  uint64_t last_process_id_ = 0;
};

}  // namespace arenafs::metadata_server
