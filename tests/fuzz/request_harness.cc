// Sends requests from authenticated callers to a leader and a block server.
#include <absl/strings/str_cat.h>

#include <map>

#include "fuzz_inputs.pb.h"
#include "protocol/extent_format.h"
#include "tests/fuzz/harness.h"
#include "tests/fuzz/servers.h"

namespace arenafs::fuzz {
namespace {

using Field = google::protobuf::FieldDescriptor;
using google::protobuf::Message;

constexpr uint64_t kPlaceholderValue = 1;
constexpr uint64_t kPayloadSizeLimit = 256 * kKiB;

// Maps the name of a request's field to the name of the response's field that
// replaces its placeholder. These values are log indexes, which shift whenever
// a mutation adds or removes a step.
const std::map<std::string, std::string>& get_placeholder_sources() {
  static const std::map<std::string, std::string> sources = {
      {"after_index", "log_index"},
      {"epoch", "epoch"},
      {"generation", "generation"},
      {"grant_epoch", "epoch"},
      {"incarnation", "incarnation"},
      {"lease_epoch", "lease_epoch"},
      {"log_index", "log_index"},
      {"read_witness_uuid", "uuid"},
      {"uuid", "uuid"},
      {"sequence", "next_sequence"}};
  return sources;
}

// Visits the singular uint64 fields that are set, outside repeated fields.
void visit_integers(
    Message& message,
    absl::FunctionRef<void(const std::string& name, uint64_t& value)> visit) {
  const auto& reflection = *message.GetReflection();
  std::vector<const Field*> fields;
  reflection.ListFields(message, &fields);
  for (const Field* field : fields) {
    if (field->is_repeated()) continue;
    if (field->cpp_type() == Field::CPPTYPE_MESSAGE) {
      visit_integers(*reflection.MutableMessage(&message, field), visit);
    } else if (field->cpp_type() == Field::CPPTYPE_UINT64) {
      uint64_t value = reflection.GetUInt64(message, field);
      visit(field->name(), value);
      reflection.SetUInt64(&message, field, value);
    }
  }
}

class Caller {
 public:
  Caller(Servers& servers, const Principal& principal)
      : servers_(servers),
        metadata_channel_(servers.open_channel(principal, kReplicaAddress)),
        block_channel_(servers.open_channel(principal, kBlockServerAddress)) {}

  bool run_step(RequestInput::Step step) {
    ++latest_values_["next_sequence"];
    visit_integers(step, [this](const std::string& name, uint64_t& value) {
      const auto source = get_placeholder_sources().find(name);
      if (value == kPlaceholderValue &&
          source != get_placeholder_sources().end()) {
        value = latest_values_[source->second];
      }
    });
    if (step.metadata().has_mutation()) {
      add_padding(*step.mutable_metadata()->mutable_mutation(),
                  step.padding_mib());
    }
    if (!step.has_block()) {
      return record_reply(servers_.send_request<proto::MetadataResponse>(
          metadata_channel_, ServiceId::kMetadata, step.metadata()));
    }
    const Buffer payload =
        Buffer::allocate_zeroed(step.payload_size() % kPayloadSizeLimit);
    if (step.block().has_write() && step.block().write().checksums().empty()) {
      const ChecksumTable table = compute_block_checksums(payload.get_span());
      step.mutable_block()->mutable_write()->mutable_checksums()->Add(
          table.begin(), table.end());
    }
    return record_reply(servers_.send_request<proto::BlockResponse>(
        block_channel_, ServiceId::kBlock, step.block(), {payload}));
  }

 private:
  // A request that waits for an event counts as accepted.
  template <typename Response>
  bool record_reply(Result<Reply<Response>> reply) {
    if (reply.has_error()) return reply.has_error(ErrorCode::kTimeout);
    const auto record_value = [this](const std::string& name, uint64_t value) {
      latest_values_[name] = value;
    };
    visit_integers(reply.get_value().message, record_value);
    if constexpr (std::is_same_v<Response, proto::BlockResponse>) {
      for (const proto::WitnessState& witness :
           reply.get_value().message.witnesses())
        record_value("uuid", witness.uuid());
    }
    return true;
  }

  Servers& servers_;
  Channel& metadata_channel_;
  Channel& block_channel_;
  std::map<std::string, uint64_t> latest_values_;
};

bool run_requests(const RequestInput& input) {
  Servers servers;
  CHECK(servers.start_block_server() && servers.start_replica() &&
        servers.wait_until_lun_open());
  std::vector<Caller> callers = {{servers, {Role::kMount, "first"}},
                                 {servers, {Role::kMount, "second"}},
                                 {servers, {Role::kAdministrator, "admin"}},
                                 {servers, {Role::kBlockServer, "other"}},
                                 {servers, {Role::kMetadataServer, "meta0"}},
                                 {servers, {Role::kScrubber, "scrubber"}}};
  bool is_accepted = true;
  for (const RequestInput::Step& step : input.steps()) {
    is_accepted &= callers[step.caller_index() % callers.size()].run_step(step);
    servers.advance_clock(step.delay_ms());
  }
  const auto status = servers.send_request<proto::MetadataResponse>(
      servers.open_channel({Role::kAdministrator, "admin"}, kReplicaAddress),
      ServiceId::kMetadata,
      parse_text<proto::MetadataRequest>("get_status <>"));
  CHECK(!status.has_error(), "the leader fails after the input: {}",
        status.get_error().message);
  return is_accepted;
}

std::string make_step(int caller_index, std::string_view request) {
  return fmt::format("steps <caller_index: {} metadata <{}>>", caller_index,
                     request);
}

std::string make_mutation(std::string_view operation, int caller_index = 0) {
  return make_step(
      caller_index,
      fmt::format("mutation <generation: 1 sequence: 1 {}>", operation));
}

std::string make_query(std::string_view query, int caller_index = 0) {
  return make_step(
      caller_index,
      fmt::format("query <generation: 1 session_id: 1 {}>", query));
}

std::string make_join(int caller_index) {
  return absl::StrCat(
      make_step(caller_index, "join <process_id: 1 join_id: 1>"),
      make_step(
          caller_index,
          "start_session <generation: 1 session_id: 1 open_inode_ids: 1>"),
      make_step(caller_index, "renew <generation: 1 session_id: 1>"));
}

// Creates inode 2, and takes its write lease.
std::string make_create() {
  return make_mutation(
      "create <parent_id: 1 name: 'a' mode: 0100644 acquire_write_lease: "
      "true>");
}

std::string make_namespace_seed() {
  return absl::StrCat(
      make_join(0), make_create(),
      make_mutation("create <parent_id: 1 name: 'b' mode: 040755>"),
      make_mutation("create <parent_id: 3 name: 'c' mode: 0120777"
                    "        symlink_target: 'a'>"),
      make_mutation("link <inode_id: 2 parent_id: 3 name: 'd'>"),
      make_mutation("rename <source_parent_id: 3 source_name: 'c'"
                    "        target_parent_id: 1 target_name: 'a'>"),
      make_mutation("set_attributes <inode_id: 2 mode: 0600 size: 5"
                    "                access_time <value <seconds: 1>>>"),
      make_mutation("set_extended_attribute <inode_id: 2 name: 'user.a'"
                    "                        value: 'b'>"),
      make_mutation(R"(set_extended_attribute <inode_id: 3
          name: 'system.posix_acl_default'
          value: '\2\0\0\0\1\0\7\0\0\0\0\0\4\0\5\0\0\0\0\0 \0\5\0\0\0\0\0'>)"),
      make_mutation("remove <parent_id: 3 name: 'd'>"),
      make_query("lookup <parent_id: 1 name: 'a'>"),
      make_query("list_directory <inode_id: 1>"),
      make_query("get_inode <inode_id: 3 with_extended_attributes: true>"));
}

std::string make_data_seed() {
  const std::string extent = "extent <address: 0x200000 data_length: 100>";
  return absl::StrCat(
      make_join(0), make_create(), make_mutation("acquire_grant <>"),
      make_mutation("commit <inode_id: 2 lease_epoch: 1 minimum_size: 100"
                    "        slices <length: 100 " +
                    extent + ">>"),
      make_mutation("copy_range <source_id: 2 target_id: 2 target_offset: 200"
                    "            length: 50 lease_epoch: 1>"),
      make_query("get_inode <inode_id: 2 is_open: true extent_map_offset: 0>"),
      make_mutation("report_damage <length: 100 " + extent + ">"),
      make_mutation("report_failed_close <inode_id: 2 cause: 'cause'>"),
      make_mutation("release_grant <arena_address: 0x200000 epoch: 1>"),
      make_query("get_usage <>"), make_query("list_luns <>"),
      make_step(2, "list_events <>"), make_mutation("leave <>"));
}

std::string make_membership_seed() {
  const std::string lock = "<inode_id: 2 type: EXCLUSIVE last_offset: 9>";
  return absl::StrCat(
      make_join(0), make_join(1), make_create(),
      make_mutation("set_lock " + lock),
      make_query("test_lock <lock " + lock + ">", 1),
      make_query("lookup <parent_id: 1 name: 'b'>"),
      make_mutation("create <parent_id: 1 name: 'c' mode: 0100644>", 1),
      make_mutation("acquire_write_lease <inode_id: 3>", 1),
      make_mutation("barrier <>"),
      make_step(0, "poll <generation: 1 session_id: 1 closed_inode_ids: 2>"),
      make_step(2, "fence_member <name: 'first'>"));
}

std::string make_lun_seed() {
  return absl::StrCat(
      make_step(3,
                "register_lun <lun <lun_id: 1 uuid: 2 arena_count: 2"
                "  first_arena_offset: 0x200000 arena_size: 0x100000"
                "  server_name: 'other' server_address: 'other:1'>>"),
      make_join(0), make_mutation("acquire_grant <preferred_lun_id: 1>"),
      make_step(3, "watch_lun <lun_id: 1 incarnation: 1>"),
      make_mutation("leave <>"),
      make_step(3, "watch_lun <lun_id: 1 incarnation: 1 after_index: 1>"),
      make_step(3, "confirm_lun <lun_id: 1 incarnation: 1 log_index: 1>"));
}

std::string make_block_seed() {
  return make_join(0) + make_mutation("acquire_grant <>") + R"(
      steps <payload_size: 8192
             block <write <generation: 1 grant_epoch: 1 address: 0x200000>>>
      steps <block <flush <generation: 1 incarnation: 1>>>
      steps <block <read <generation: 1 ranges <address: 0x200000 length: 4096>
                                        ranges <address: 0x300000 length: 8192>>>>
      steps <caller_index: 4 block <raise_watermark <term: 1 index: 1>>>
      steps <caller_index: 4
             block <raise_witness <uuid: 1 watermark <term: 1 index: 2>>>>
      steps <caller_index: 4 block <read_witness_uuid: 1>>
      steps <caller_index: 2 block <get_status <>>>)";
}

}  // namespace

std::vector<Harness> make_request_harnesses() {
  return {make_harness("metadata_requests", run_requests,
                       {make_namespace_seed(), make_data_seed(),
                        make_membership_seed(), make_lun_seed()}),
          make_harness("block_requests", run_requests, {make_block_seed()})};
}

}  // namespace arenafs::fuzz
