// Drives a state machine with commands in the Protobuf text format.
#pragma once

#include <absl/strings/escaping.h>
#include <fmt/core.h>
#include <gmock/gmock.h>
#include <google/protobuf/text_format.h>
#include <gtest/gtest.h>
#include <sys/stat.h>

#include <map>
#include <random>
#include <string>
#include <vector>

#include "metadata/state.h"
#include "metadata/state_machine.h"
#include "metadata/tables/snapshot.h"
#include "protocol/extent_format.h"
#include "protocol/limits.h"

namespace arenafs::metadata {

using ::testing::ElementsAre;
using ::testing::IsEmpty;
using ::testing::UnorderedElementsAre;

inline constexpr uint64_t kRoot = to_integer(kRootInodeId);
inline constexpr uint64_t kArenaSize = 64 * kMiB;
inline constexpr uint64_t kUnknownId = 999'999'999;
inline constexpr ErrorCode kSuccess{};

template <typename Value>
ErrorCode get_code(const Result<Value>& result) {
  return result.has_error() ? result.get_error().code : kSuccess;
}

// Parses the text format, with each "$" replaced by the next argument.
template <typename Message, typename... Arguments>
Message parse_message(std::string text, const Arguments&... arguments) {
  size_t position = 0;
  for (const std::string& value :
       std::vector<std::string>{fmt::format("{}", arguments)...}) {
    position = text.find('$', position);
    const std::string escaped = absl::CEscape(value);
    text.replace(position, 1, escaped);
    position += escaped.size();
  }
  Message message;
  CHECK(google::protobuf::TextFormat::ParseFromString(text, &message), "{}",
        text);
  return message;
}

inline CacheKey make_key(uint64_t inode_id, std::string name = "") {
  return {InodeId{inode_id}, std::move(name)};
}

inline std::vector<std::string> read_chunks(SnapshotReader& reader) {
  std::vector<std::string> chunks;
  while (auto chunk = reader.read_chunk()) chunks.push_back(std::move(*chunk));
  return chunks;
}

inline Result<StateMachine> load_chunks(
    const std::vector<std::string>& chunks) {
  SnapshotLoader loader;
  for (const std::string& chunk : chunks) {
    RETURN_IF_ERROR(loader.add_chunk(chunk));
  }
  return loader.finish_loading();
}

struct LeasedFile {
  uint64_t inode_id = 0;
  uint64_t lease_epoch = 0;
};

// Starts with LUN 0 of two arenas, and two members. The wall time in seconds
// equals the log index. Checks the invariants at the end of each test.
class StateTest : public ::testing::Test {
 public:
  StateTest() {
    register_lun(0, 2);
    first_member = join_member("first");
    second_member = join_member("second");
    sender = first_member;
  }
  ~StateTest() override { EXPECT_THAT(machine.check_invariants(), IsEmpty()); }

  State& get_state() { return const_cast<State&>(*machine.get_state()); }
  uint64_t get_index() const { return machine.get_applied_index(); }

  ErrorCode apply_command(proto::Command command) {
    command.set_rules_version(rules_version);
    if (state_size_limit != 0) command.set_state_size_limit(state_size_limit);
    command.set_entropy(std::string(kEntropySize, 'k'));
    command.set_wall_time_ns(static_cast<int64_t>(get_index() + 1) *
                             1'000'000'000);
    CommandOutcome outcome = machine.apply_command(get_index() + 1, command);
    effects = std::move(outcome.effects);
    response.Clear();
    if (!outcome.result.has_error()) response = outcome.result.get_value();
    return get_code(outcome.result);
  }

  template <typename... Arguments>
  ErrorCode run_command(const std::string& text,
                        const Arguments&... arguments) {
    return apply_command(parse_message<proto::Command>(text, arguments...));
  }

  // Sends from `sender`, with the next sequence unless the mutation has one.
  ErrorCode apply_mutation(proto::Mutation mutation) {
    mutation.set_generation(sender);
    if (mutation.sequence() == 0) {
      mutation.set_sequence(++last_sequence);
      mutation.set_first_pending_sequence(last_sequence);
    }
    proto::Command command;
    *command.mutable_mutation() = std::move(mutation);
    return apply_command(std::move(command));
  }

  template <typename... Arguments>
  ErrorCode run_mutation(const std::string& text,
                         const Arguments&... arguments) {
    return apply_mutation(parse_message<proto::Mutation>(text, arguments...));
  }

  // Requires success.
  template <typename... Arguments>
  proto::MutationResult get_result(const std::string& text,
                                   const Arguments&... arguments) {
    const ErrorCode code = run_mutation(text, arguments...);
    CHECK(code == kSuccess, "code={} for {}", code, text);
    return response.mutation_result();
  }

  template <typename... Arguments>
  QueryOutcome run_query(const std::string& text,
                         const Arguments&... arguments) const {
    return machine.run_query(parse_message<proto::Query>(text, arguments...));
  }

  ErrorCode register_lun(uint32_t lun_id, uint64_t arena_count,
                         uint64_t uuid = 0) {
    return run_command(
        "register_lun {lun {lun_id: $ first_arena_offset: 4096 arena_size: $ "
        "arena_count: $ server_name: 'array' uuid: $}}",
        lun_id, kArenaSize, arena_count, uuid);
  }

  ErrorCode confirm_lun(uint32_t lun_id) {
    return run_command("confirm_lun {lun_id: $ incarnation: $ log_index: $}",
                       lun_id, machine.find_lun(LunId{lun_id})->incarnation(),
                       get_index());
  }

  // Joins as a new process.
  uint64_t join_member(const std::string& name) {
    run_command("join {name: '$' join {process_id: $ join_id: 1}}", name,
                get_index());
    return response.joined().generation();
  }

  ErrorCode fence_member(uint64_t generation) {
    return run_command("fence {generation: $ cause: 'silent'}", generation);
  }

  ErrorCode try_create(uint64_t parent_id, const std::string& name,
                       uint32_t mode = S_IFREG | 0644) {
    return run_mutation("create {parent_id: $ name: '$' mode: $}", parent_id,
                        name, mode);
  }

  uint64_t create_inode(uint64_t parent_id, const std::string& name,
                        uint32_t mode = S_IFREG | 0644) {
    CHECK(try_create(parent_id, name, mode) == kSuccess);
    return response.mutation_result().attributes().inode_id();
  }

  uint64_t create_directory(uint64_t parent_id, const std::string& name) {
    return create_inode(parent_id, name, S_IFDIR | 0755);
  }

  LeasedFile create_leased_file(const std::string& name) {
    const proto::MutationResult result = get_result(
        "create {parent_id: 1 name: '$' mode: 0100644 acquire_write_lease: "
        "true}",
        name);
    return {result.attributes().inode_id(), result.lease_epoch()};
  }

  ErrorCode link_inode(uint64_t inode_id, uint64_t parent_id,
                       const std::string& name) {
    return run_mutation("link {inode_id: $ parent_id: $ name: '$'}", inode_id,
                        parent_id, name);
  }

  ErrorCode remove_name(uint64_t parent_id, const std::string& name,
                        bool is_directory = false) {
    return run_mutation("remove {parent_id: $ name: '$' is_directory: $}",
                        parent_id, name, is_directory);
  }

  ErrorCode rename_entry(uint64_t source_parent_id, const std::string& source,
                         uint64_t target_parent_id, const std::string& target,
                         const std::string& options = "") {
    return run_mutation(
        "rename {source_parent_id: $ source_name: '$' target_parent_id: $ "
        "target_name: '$' $}",
        source_parent_id, source, target_parent_id, target, options);
  }

  ErrorCode reclaim_inode(uint64_t inode_id) {
    return run_command("reclaim {inode_ids: $}", inode_id);
  }

  proto::Grant acquire_grant() {
    return get_result("acquire_grant {}").grant();
  }

  ErrorCode release_grant(const proto::Grant& grant) {
    return run_mutation("release_grant {arena_address: $ epoch: $}",
                        grant.arena_address(), grant.epoch());
  }

  // A slice of a whole extent, whose nonce is the log index of the next
  // command.
  proto::Slice make_slice(uint64_t file_offset, uint64_t length,
                          uint64_t address) const {
    return parse_message<proto::Slice>(
        "file_offset: $ length: $ extent {address: $ data_length: $ nonce: $}",
        file_offset, length, address, length, get_index() + 1);
  }

  ErrorCode commit_slices(LeasedFile file, uint64_t minimum_size,
                          const std::vector<proto::Slice>& slices) {
    auto mutation = parse_message<proto::Mutation>(
        "commit {inode_id: $ lease_epoch: $ minimum_size: $}", file.inode_id,
        file.lease_epoch, minimum_size);
    mutation.mutable_commit()->mutable_slices()->Add(slices.begin(),
                                                     slices.end());
    return apply_mutation(std::move(mutation));
  }

  ErrorCode write_extent(LeasedFile file, uint64_t file_offset, uint64_t length,
                         uint64_t address) {
    return commit_slices(file, file_offset + length,
                         {make_slice(file_offset, length, address)});
  }

  // Returns zero for an absent name.
  uint64_t look_up_name(uint64_t parent_id, const std::string& name) const {
    return run_query("lookup {parent_id: $ name: '$'}", parent_id, name)
        .result.get_value()
        .attributes()
        .inode_id();
  }

  proto::QueryResult get_inode(uint64_t inode_id) const {
    return run_query(
               "get_inode {inode_id: $ with_extended_attributes: true "
               "extent_map_offset: 0}",
               inode_id)
        .result.get_value();
  }

  proto::Attributes get_attributes(uint64_t inode_id) const {
    return get_inode(inode_id).attributes();
  }

  proto::DirectoryUsage get_directory_usage(uint64_t inode_id) const {
    return run_query("get_directory_usage {} usage_inode_id: $", inode_id)
        .result.get_value()
        .directory_usage();
  }

  uint64_t get_used_bytes() const {
    const proto::Usage usage =
        run_query("get_usage {}").result.get_value().usage();
    return usage.capacity_bytes() - usage.free_bytes();
  }

  StateMachine machine;
  // Zero applies commands as a log of release 0.1.0 does.
  uint32_t rules_version = kRulesVersion;
  uint64_t state_size_limit = 0;
  uint64_t first_member = 0;
  uint64_t second_member = 0;
  uint64_t sender = 0;
  uint64_t last_sequence = 0;
  // Of the last command.
  proto::MetadataResponse response;
  Effects effects;
};

// The parameter is the seed.
class SeededStateTest : public StateTest,
                        public testing::WithParamInterface<int> {
 public:
  uint64_t draw_integer(uint64_t bound) { return random() % bound; }

  std::mt19937_64 random{static_cast<uint64_t>(GetParam())};
};

}  // namespace arenafs::metadata
