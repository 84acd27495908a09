// Feeds a replica through its Raft service, its log and its snapshot.
#include <absl/strings/escaping.h>
#include <absl/strings/str_cat.h>

#include "base/checksum.h"
#include "metadata/tables/snapshot.h"
#include "raft/storage/directory.h"
#include "raft/storage/record.h"
#include "tests/fuzz/damage.h"
#include "tests/fuzz/harness.h"
#include "tests/fuzz/servers.h"

namespace arenafs::fuzz {
namespace {

// The seeds hold the commands of get_commands() in term 1, from index 2 on.
constexpr uint64_t kFirstCommandIndex = 2;

void inherit_position(raft::wire::SnapshotChunk& chunk,
                      raft::wire::Position& latest_position) {
  if (chunk.has_position()) latest_position = chunk.position();
  *chunk.mutable_position() = latest_position;
}

raft::wire::Request make_raft_request(RaftRequestInput::Step step) {
  if (!step.has_batch()) return step.request();
  auto& entries = *step.mutable_batch()->mutable_entries();
  if (!entries.empty()) {
    add_padding(*entries.rbegin()->mutable_command(), step.padding_mib());
  }
  step.mutable_request()->mutable_append()->MergeFromString(
      step.batch().SerializeAsString());
  return step.request();
}

// Returns the format version of `chunk`, if no replica must be able to load it.
std::optional<uint32_t> find_unsupported_version(const std::string& chunk) {
  // Not the loader's constant, so that a change of that is a defect.
  constexpr uint32_t kOldestSupportedVersion = 3;
  static const uint32_t current_version = [] {
    proto::StateChunk written;
    CHECK(written.ParseFromString(
        *metadata::SnapshotReader(metadata::StateMachine()).read_chunk()));
    return written.version();
  }();
  proto::StateChunk parsed;
  if (!parsed.ParseFromString(chunk) ||
      (parsed.version() >= kOldestSupportedVersion &&
       parsed.version() <= current_version)) {
    return std::nullopt;
  }
  return parsed.version();
}

bool run_raft_requests(const RaftRequestInput& input) {
  Servers servers(/*replica_count=*/3);
  CHECK(servers.start_replica());
  const std::array channels = {
      &servers.open_channel({Role::kMetadataServer, "meta1"}, kReplicaAddress),
      &servers.open_channel({Role::kMetadataServer, "meta2"}, kReplicaAddress),
      &servers.open_channel({Role::kMetadataServer, "meta0"}, kReplicaAddress)};
  bool is_accepted = true;
  raft::wire::Position position;
  std::vector<uint32_t> unsupported_versions;
  for (const RaftRequestInput::Step& step : input.steps()) {
    raft::wire::Request request = make_raft_request(step);
    if (request.has_snapshot()) {
      inherit_position(*request.mutable_snapshot(), position);
      if (auto version = find_unsupported_version(request.snapshot().data()))
        unsupported_versions.push_back(*version);
    }
    const auto reply = servers.send_request<raft::wire::Response>(
        *channels[step.sender_index() % channels.size()], ServiceId::kRaft,
        request);
    is_accepted &= !reply.has_error() && reply.get_value().message.outcome() ==
                                             raft::wire::Response::ACCEPTED;
    servers.advance_clock(step.delay_ms());
  }
  servers.advance_clock(/*delay_ms=*/60);
  servers.restart_replica(unsupported_versions);
  return is_accepted;
}

// Appends records to the files of a stopped replica.
class DirectoryWriter {
 public:
  explicit DirectoryWriter(Servers& servers)
      : simulation_(servers.get_simulation()),
        process_(simulation_.start_process("meta0")),
        directory_(process_.get_storage(),
                   {.volume_id = kVolumeId, .directory = "/raft"}) {}

  // `segment_number` is zero for the snapshot.
  void append_record(uint64_t segment_number, const Input& message,
                     const Damage& damage) {
    constexpr uint64_t kSectorSize = SimulatedFile::kSectorSize;
    const std::string name =
        segment_number == 0
            ? std::string(raft::kSnapshotName)
            : fmt::format("{}{:012}", raft::kSegmentPrefix, segment_number);
    if (std::exchange(name_, name) != name) {
      simulation_.run_task(process_, directory_.create_file(name)).get_value();
    }
    SimulatedFile& file =
        *simulation_.get_disk("meta0").find_file(directory_.get_path(name));
    const uint64_t salt = directory_.get_salt(segment_number, file.get_size());
    const Buffer record = raft::encode_record(
        message, salt, segment_number == 0 ? 1 : kSectorSize);
    file.write(file.get_size(),
               apply_damage(damage, record, [salt](MutableByteSpan bytes) {
                 recompute_checksum(bytes, salt);
               }));
  }

 private:
  static void recompute_checksum(MutableByteSpan record, uint64_t salt) {
    const uint64_t size = raft::get_declared_size(record);
    if (size == 0 || size > record.size()) return;
    const uint64_t checksum =
        compute_checksum(record.first(size).subspan(sizeof(checksum)), salt);
    std::memcpy(record.data(), &checksum, sizeof(checksum));
  }

  Simulation& simulation_;
  SimulatedProcess& process_;
  raft::Directory directory_;
  std::string name_;
};

// The replica is the only one, so it elects itself and applies what it reads.
bool run_directory(const DirectoryInput& input) {
  Servers servers;
  DirectoryWriter writer(servers);
  raft::wire::Position position;
  for (DirectoryInput::StoredChunk stored : input.snapshot()) {
    inherit_position(*stored.mutable_chunk(), position);
    writer.append_record(0, stored.chunk(), stored.damage());
  }
  uint64_t segment_number = 1;
  for (const DirectoryInput::StoredLogRecord& stored : input.log()) {
    if (stored.starts_segment()) ++segment_number;
    writer.append_record(segment_number, stored.record(), stored.damage());
  }
  CHECK(servers.start_block_server());
  if (!servers.start_replica()) return false;
  const bool is_accepted = servers.wait_until_lun_open();
  servers.restart_replica();
  return is_accepted;
}

bool run_state_snapshot(const StateSnapshotInput& input) {
  metadata::SnapshotLoader loader;
  uint64_t checksum = 0;
  for (proto::StateChunk chunk : input.chunks()) {
    if (chunk.prefix_checksum() == 0) chunk.set_prefix_checksum(checksum);
    const std::string serialized = chunk.SerializeAsString();
    if (loader.add_chunk(serialized).has_error()) return false;
    checksum = compute_checksum(to_bytes(serialized), checksum);
  }
  const Result<metadata::StateMachine> state = loader.finish_loading();
  return !state.has_error() && state.get_value().check_invariants().empty();
}

// Returns commands in the text format that put rows in every table.
std::vector<std::string> get_commands() {
  std::vector<std::string> commands = {
      "entropy: '0123456789abcdef' join <name: 'first' join <join_id: 1>>",
      "register_lun <lun <lun_id: 1 uuid: 1 first_arena_offset: 0x200000"
      "  arena_size: 0x100000 arena_count: 2 server_name: 'other'>>"};
  const std::string extent =
      fmt::format("extent <address: {} data_length: 100>",
                  make_address(LunId{1}, 2 * kMiB));
  for (const std::string& operation : std::vector<std::string>{
           R"(create <parent_id: 1 name: 'a' mode: 0100644
                      acquire_write_lease: true>)",
           "acquire_grant <>",
           "commit <inode_id: 2 lease_epoch: 4 minimum_size: 100"
           "        slices <length: 100 " +
               extent + ">>",
           "create <parent_id: 1 name: 'b' mode: 040755>",
           "create <parent_id: 3 name: 'c' mode: 0120777 symlink_target: 'a'>",
           "set_extended_attribute <inode_id: 2 name: 'user.a' value: 'b'>",
           "set_lock <inode_id: 2 type: SHARED last_offset: 9>",
           "report_damage <length: 100 " + extent + ">",
           "report_failed_close <inode_id: 2>"}) {
    commands.push_back(fmt::format("mutation <generation: {} sequence: {} {}>",
                                   kFirstCommandIndex, commands.size(),
                                   operation));
  }
  return commands;
}

// Returns the chunks of the state after get_commands().
std::vector<std::string> make_state_chunks() {
  metadata::StateMachine state;
  uint64_t log_index = kFirstCommandIndex;
  for (const std::string& text : get_commands()) {
    state.apply_command(log_index++, parse_text<proto::Command>(text))
        .result.get_value();
  }
  metadata::SnapshotReader reader(state);
  std::vector<std::string> chunks;
  while (auto chunk = reader.read_chunk()) chunks.push_back(*chunk);
  return chunks;
}

std::string make_state_seed() {
  StateSnapshotInput input;
  for (const std::string& chunk : make_state_chunks()) {
    CHECK(input.add_chunks()->ParseFromString(chunk));
    input.mutable_chunks()->rbegin()->clear_prefix_checksum();
  }
  return input.DebugString();
}

// The texts of the messages from which the seeds are composed.
struct SeedParts {
  SeedParts() {
    for (const std::string& command : get_commands()) {
      absl::StrAppend(&first_batch, "entries <term: 1 command <", command,
                      ">>");
    }
  }

  // Returns each SnapshotChunk between `prefix` and `suffix`.
  std::string make_snapshot(std::string_view prefix,
                            std::string_view suffix) const {
    std::string text;
    const std::vector<std::string> chunks = make_state_chunks();
    for (size_t index = 0; index <= chunks.size(); ++index) {
      const std::string data =
          index < chunks.size() ? "data: '" + absl::CEscape(chunks[index]) + "'"
                                : "";
      text += fmt::format("{} {} chunk_index: {} {} {}", prefix,
                          index == 0 ? "position " + position : "", index, data,
                          suffix);
    }
    return text;
  }

  const uint64_t last_index = kFirstCommandIndex + get_commands().size() - 1;
  const std::string position = fmt::format("<term: 1 index: {}>", last_index);
  std::string first_batch = "entries <term: 1>";
  const std::string second_batch = "previous " + position + R"(
      entries <term: 2>
      entries <term: 2 command <fence <generation: 2>>>
      entries <term: 2 command <revoke_write_lease <inode_id: 2 lease_epoch: 4>>>
      entries <term: 2 command <release_member <generation: 2>>>
      entries <term: 2 command <reclaim <inode_ids: 2>>>
      entries <term: 2 command <confirm_lun <lun_id: 1 incarnation: 3
                                             log_index: 14>>>)";
};

}  // namespace

std::vector<Harness> make_replica_harnesses() {
  const SeedParts parts;
  const std::string first_append =
      "steps <request <term: 1 commit_index: 3> batch <" + parts.first_batch +
      ">>";
  const std::string second_term = fmt::format(
      "steps <sender_index: 1 request <term: 2"
      "       vote <last {} candidate_incarnation: 1>>>"
      "steps <sender_index: 1 request <term: 2> batch <{}>>"
      "steps <sender_index: 1 request <term: 2 commit_index: 99 heartbeat <>>>",
      parts.position, parts.second_batch);
  const std::string transfer =
      parts.make_snapshot("steps <request <term: 1 snapshot <", ">>>");
  const std::string first_record =
      "log <damage <edits <>> record <term: 1 batch <" + parts.first_batch +
      ">>>";
  const std::string second_record =
      "log <starts_segment: true record <term: 2 batch <" + parts.second_batch +
      ">>>";
  const std::string snapshot = parts.make_snapshot("snapshot <chunk <", ">>");
  return {
      make_harness("raft_requests", run_raft_requests,
                   {first_append + second_term, transfer + second_term,
                    first_append + transfer}),
      make_harness("raft_log", run_directory,
                   {first_record, first_record + second_record}),
      make_harness("raft_snapshot", run_directory,
                   {snapshot + second_record, snapshot + first_record}),
      make_harness("state_snapshot", run_state_snapshot, {make_state_seed()})};
}

}  // namespace arenafs::fuzz
