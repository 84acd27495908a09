// The rows that each kind of request may visit, and the bytes that it may add.
#include <absl/strings/str_replace.h>
#include <gtest/gtest-spi.h>

#include <set>

#include "metadata/child_usage.h"
#include "metadata/directories.h"
#include "metadata/directory_snapshots/catalog.h"
#include "metadata/findings.h"
#include "metadata/operator_queries.h"
#include "metadata/quota_links.h"
#include "metadata/quotas.h"
#include "metadata/recent_extents.h"
#include "metadata/row_budget.h"
#include "metadata/scrub_queries.h"
#include "metadata/size_limit.h"
#include "metadata/tests/extreme_state.h"
#include "metadata/trash/listing.h"

namespace arenafs::metadata {
namespace {

using google::protobuf::Descriptor;
using google::protobuf::FieldDescriptor;

// The units of the budgets. A search or an iterator's step is one row.
constexpr uint64_t kPoint = 128;
constexpr uint64_t kPage = 4096;
constexpr uint64_t kWalk = kMaxDirectoryDepth;
// The walks to the root of one change, with quotas, snapshots and the trash.
constexpr uint64_t kWalks = 24 * kWalk;
constexpr uint64_t kLinks = kMaxLinkCount;
constexpr uint64_t kLocks = kMaxLocksPerInode;
constexpr uint64_t kStep = kStepRowCount;
// One step that erases slices, however many snapshots save them.
constexpr uint64_t kErasure = 40 * kMaxErasedSliceCount;
constexpr uint64_t kErasureGrowth = 256 * kMaxErasedSliceCount;
// These two have no limit. See journal/request-budgets.md.
constexpr uint64_t kRootCount = ExtremeStateTest::kRootCount;
constexpr uint64_t kOpenFiles = ExtremeStateTest::kFileCount;

struct Budget {
  // In the text format, with the placeholders of ExtremeStateTest::ids.
  std::string request;
  uint64_t max_row_count = kPoint;
  uint64_t max_growth = 4 * kKiB;
};

// The lists run in this order on one state. Every request must succeed.
std::vector<Budget> list_file_budgets() {
  return {
      {"mutation {create {parent_id: $bottom name: 'new' mode: 040755}}",
       kWalks},
      {"mutation {link {inode_id: $linked parent_id: $outside name: 'a'}}",
       kRootCount * kLinks + 2 * kWalks, kRootCount * kMiB},
      {"mutation {rename {source_parent_id: $outside source_name: 'a' "
       "target_parent_id: $bottom target_name: 'a'}}",
       2 * kWalks, 8 * kKiB},
      {"mutation {remove {parent_id: $bottom name: 'a'}}", 2 * kWalks,
       8 * kKiB},
      {"mutation {remove {parent_id: $bottom name: 'deleted'}}", 2 * kWalks,
       8 * kKiB},
      {"mutation {rename {source_parent_id: $bottom source_name: 'new' "
       "target_parent_id: $outside target_name: 'new'}}",
       2 * kWalks, 8 * kKiB},
      {"mutation {rename {source_parent_id: $bottom source_name: 'files' "
       "target_parent_id: $outside target_name: 'files'}}",
       kMaxRenameRowCount, 8 * kKiB},
      {"mutation {rename {source_parent_id: $outside source_name: 'files' "
       "target_parent_id: $bottom target_name: 'files'}}",
       kMaxRenameRowCount, 8 * kKiB},
      {"mutation {set_attributes {inode_id: $linked mode: 0600}}", kWalks},
      {"mutation {set_extended_attribute {inode_id: $linked name: 'user.a' "
       "value: 'a'}}",
       kWalks},
      {"mutation {set_lock {inode_id: $linked type: SHARED}}", 8 * kLocks},
      {"mutation {copy_range {source_id: $linked target_id: $small length: 512 "
       "lease_epoch: $epoch_small}}",
       kWalks + 16 * kPage, kMiB},
      {"mutation {set_attributes {inode_id: $small size: 1000000}}", kWalks},
      {"mutation {copy_range {source_id: $small source_offset: 200000 "
       "target_id: $fragmented length: 131072 lease_epoch: $epoch_fragmented}}",
       kErasure, kErasureGrowth},
      {"mutation {commit {inode_id: $fragmented lease_epoch: $epoch_fragmented "
       "slices {length: 131072 extent {address: $free_address data_length: "
       "131072}}}}",
       kErasure, kErasureGrowth},
      {"mutation {acquire_write_lease {inode_id: $fragmented}}", kWalks},
      {"mutation {commit {inode_id: $linked lease_epoch: $epoch_linked slices "
       "{file_offset: 122880 length: 8192}}}",
       kErasure, kErasureGrowth},
      {"mutation {set_attributes {inode_id: $linked size: 200000}}",
       2 * kWalks},
      {"mutation {set_attributes {inode_id: $linked size: 0}}", kErasure,
       kErasureGrowth},
      {"revoke_write_lease {inode_id: $linked}", kErasure, kErasureGrowth},
      {"revoke_write_lease {inode_id: $linked lease_epoch: $epoch_linked}",
       3 * kWalk, 8 * kKiB},
      {"mutation {report_failed_close {inode_id: $linked}}", 3 * kWalk,
       8 * kKiB},
      {"mutation {report_data_loss {inode_id: $linked}}"},
      {"mutation {report_damage {extent {address: $address_deleted nonce: "
       "$nonce_deleted data_length: 1} length: 1}}"},
      {"mutation {barrier {}}"},
  };
}

std::vector<Budget> list_space_budgets() {
  return {
      {"control_scrub {start_pass: true}"},
      {"mutation {scrub {start_pass {}}}"},
      {"mutation {scrub {start_round {}}}"},
      {"mutation {scrub {advance_cursor {pass_id: $pass next_position: "
       "4096}}}"},
      {"mutation {scrub {record_verification {extent {address: "
       "$address_deleted nonce: $nonce_deleted data_length: 1} log_index: "
       "$index damages {length: 1}}}}"},
      {"mutation {scrub {finish_check {pass_id: $pass violations: 'a'}}}"},
      {"register_lun {lun {lun_id: 1 uuid: 1 first_arena_offset: 4096 "
       "arena_size: 67108864 arena_count: 100000 server_name: 'array'}}"},
      {"mutation {acquire_grant {excluded_lun_ids: 0}}"},
      {"remove_luns {step: DRAIN lun_ids: 0}"},
      {"mutation {move_extent {source {address: $address_fragmented nonce: "
       "$nonce_fragmented data_length: 1} target {address: $grant_address "
       "data_length: 1}}}",
       2 * kPage},
      {"remove_luns {step: CANCEL lun_ids: 0}"},
      {"mutation {release_grant {arena_address: $grant_address epoch: "
       "$grant_epoch}}"},
      {"mutation {scrub {claim_orphans {ranges {address: $unused_arena length: "
       "4096}}}}"},
      {"mutation {remove {parent_id: $bottom name: 'scratch' is_directory: "
       "true}}",
       2 * kWalks, 8 * kKiB},
      {"reclaim {$unlinked}", 3 * kStep},
      {"reclaim {inode_ids: $deleted}", 3 * kStep},
      {"trash {set_policy {directory_id: $files keep_seconds: 1}}"},
      {"trash {restore {id: $trash_id inode_id: $trash_inode parent_id: $files "
       "name: 'restored'}}",
       2 * kWalks, 8 * kKiB},
      {"trash {purge {$trash_entries}}", 8 * kPage},
  };
}

std::vector<Budget> list_administration_budgets() {
  return {
      {"directory_snapshot {create {root_id: $top name: 'new'}}", kWalks},
      {"directory_snapshot {set_schedule {root_id: $top period_seconds: 60 "
       "keep_count: 1}}"},
      {"directory_snapshot {run_schedule {root_id: $top period_seconds: 60}}",
       kWalks},
      {"directory_snapshot {delete_id: $inner_snapshot}", kWalks},
      {"directory_snapshot {prune {}}", 8 * kPage},
      {"prepare_quota: $files", 2 * kStep},
      {"prepare_quota: $files", 2 * kStep},
      {"prepare_quota: $files", 2 * kStep},
      {"prepare_quota: $files", 2 * kStep},
      {"set_quota {inode_id: $files byte_limit: 1}", kWalks},
      {"set_quota {inode_id: $files byte_limit: 18446744073709551615}", kWalks},
      {"open_checkpoint {is_backup: true}"},
      {"record_backup {log_index: $index}"},
      {"record_lease_durations {membership_lease_ns: 1}"},
      {"join {name: 'third' join {process_id: 1 join_id: 1}}"},
      {"retire_member: 'third'"},
      {"allow_member: 'third'"},
      {"fence {generation: $second}", 8 * kOpenFiles + 2 * kWalk,
       kOpenFiles * (kMaxListedPathLength + 256)},
      {"release_member {generation: $second}", 2 * kStep, kMiB},
      {"mutation {leave {}}"},
      {"confirm_lun {incarnation: $incarnation log_index: $index}"},
      {"register_lun {lun {lun_id: 2 uuid: 2 first_arena_offset: 4096 "
       "arena_size: 67108864 arena_count: 1 server_name: 'array' paths "
       "{server_name: 'array' identity: 'a'}}}"},
      {"change_lun_route {lun_id: 2 new_owner: 'array'}"},
      {"change_lun_route {lun_id: 2 new_preferred_owner: 'array'}"},
      {"change_lun_route {lun_id: 2 removed_standby: 'other'}"},
      {"change_lun_route {lun_id: 2 attested_off: 'other'}"},
      {"change_lun_route {lun_id: 2 fences_unregistered_writers: false}"},
      {"release_lun {incarnation: $incarnation}"},
      {"move_lun {server_name: 'other' server_address: 'other:1'}"},
  };
}

std::vector<Budget> list_read_budgets() {
  return {
      {"query {lookup {parent_id: $bottom name: 'linked'}}"},
      {"query {lookup {parent_id: $bottom name: 'linked'} snapshot_id: "
       "$old_snapshot}",
       2 * kPage},
      {"query {get_inode {inode_id: $fragmented extent_map_offset: 1}}",
       2 * kPage},
      {"query {get_inode {inode_id: $linked extent_map_offset: 1 "
       "with_extended_attributes: true} snapshot_id: $old_snapshot}",
       2 * kPage},
      {"query {list_directory {inode_id: $files}}", 2 * kPage},
      {"query {list_directory {inode_id: $files} snapshot_id: $old_snapshot}",
       2 * kPage},
      {"query {test_lock {lock {inode_id: $linked type: SHARED}}}", 6 * kLocks},
      {"query {plan_compaction {inode_id: $fragmented}}"},
      {"query {get_usage {} usage_inode_id: $linked}", kWalks},
      {"query {get_directory_usage {} usage_inode_id: $top}", 2 * kPage},
      {"query {list_luns {}}"},
      {"query {list_extents_address: 0}"},
      {"get_status {}"},
      {"list_events {}", 2 * kPage},
      {"list_recent_extents {}"},
      {"watch_lun {}"},
      {"quota {show_inode_id: $bottom}", kWalks},
      {"quota {list_after_inode_id: 0}", 2 * kStep},
      {"quota {list_children {inode_id: $files with_users: true}}", 2 * kPage},
      {"inspect {path {path: '$bottom_path/linked'}}", kWalks},
      {"inspect {arenas {lun_id: 1}}"},
      {"directory_snapshot {list {}}", 2 * kStep},
      {"directory_snapshot {diff {old_id: $old_snapshot new_id: "
       "$newest_snapshot}}",
       2 * kStep},
      {"trash {list {directory_ids: $files}}", 5 * kPage},
      {"trash {policy_path: '/'}", kWalks},
      {"scrub {get_status {}}", 5 * kPage},
      {"scrub {list_findings {}}", 2 * kStep},
      {"scrub {list_pass_extents {pass_id: $pass max_bytes: 1000000000}}"},
  };
}

// The kinds without a budget, and everything below them.
std::set<std::string> list_exempt_kinds() {
  return {
      // It visits the whole state, in a restore while no server runs.
      "Command.begin_store_epoch",
      // These propose the commands above.
      "MetadataRequest.join", "MetadataRequest.mutation",
      "MetadataRequest.register_lun", "MetadataRequest.confirm_lun",
      "MetadataRequest.release_lun", "MetadataRequest.fence_member",
      "MetadataRequest.record_backup", "MetadataRequest.maintenance",
      "MetadataRequest.quota.set", "MetadataRequest.trash.command",
      "MetadataRequest.directory_snapshot.command",
      "MetadataRequest.scrub.control", "MetadataRequest.scrub.open_checkpoint",
      // The leader answers these from its own state, and from the rows of the
      // members, LUNs or extents that they name.
      "MetadataRequest.get_replica_status", "MetadataRequest.start_session",
      "MetadataRequest.renew", "MetadataRequest.poll",
      "MetadataRequest.update_page_leases",
      "MetadataRequest.report_unreachable_servers",
      "MetadataRequest.watch_paths", "MetadataRequest.read_members",
      "MetadataRequest.relay_block_request", "MetadataRequest.scrub.get_plan",
      "MetadataRequest.scrub.take_new_extents",
      "MetadataRequest.scrub.find_extent",
      // One chunk of a snapshot. See snapshot_test.cc.
      "MetadataRequest.read_checkpoint"};
}

// A kind is a path of fields in nested oneofs.
void add_kinds(const Descriptor* type, const std::string& path,
               std::set<std::string>& kinds) {
  if (list_exempt_kinds().contains(path)) return;
  if (type == nullptr || type->real_oneof_decl_count() == 0) {
    kinds.insert(path);
    return;
  }
  for (int index = 0; index < type->field_count(); ++index) {
    const FieldDescriptor& field = *type->field(index);
    if (field.real_containing_oneof() != nullptr)
      add_kinds(field.message_type(), path + "." + field.name(), kinds);
  }
}

std::string get_kind(const google::protobuf::Message& message) {
  const Descriptor& type = *message.GetDescriptor();
  if (type.real_oneof_decl_count() == 0) return "";
  const auto& reflection = *message.GetReflection();
  const FieldDescriptor& field =
      *reflection.GetOneofFieldDescriptor(message, type.oneof_decl(0));
  return "." + field.name() +
         (field.message_type() == nullptr
              ? ""
              : get_kind(reflection.GetMessage(message, &field)));
}

class BudgetTest : public ExtremeStateTest {
 public:
  template <typename Request>
  void expect_budgets(const std::vector<std::vector<Budget>>& lists) {
    const std::string& name = Request::descriptor()->name();
    std::set<std::string> untested_kinds;
    add_kinds(Request::descriptor(), name, untested_kinds);
    std::vector<Budget> budgets;
    for (const auto& list : lists)
      budgets.insert(budgets.end(), list.begin(), list.end());
    for (const Budget& budget : budgets) {
      SCOPED_TRACE(budget.request);
      const auto request = parse_message<Request>(expand_text(budget.request));
      untested_kinds.erase(name + get_kind(request));
      const uint64_t initial_size = compute_state_size(get_state());
      const uint64_t initial_count = visited_row_count;
      EXPECT_EQ(run_request(request), kSuccess);
      EXPECT_LE(visited_row_count - initial_count, budget.max_row_count);
      EXPECT_LE(compute_state_size(get_state()),
                initial_size + budget.max_growth);
    }
    EXPECT_THAT(untested_kinds, IsEmpty());
  }

 private:
  std::string expand_text(const std::string& text) {
    const State& state = get_state();
    ids["$index"] = get_index();
    ids["$pass"] = state.globals.scrub.pass_id;
    ids["$incarnation"] = state.luns.get_row(LunId{0}).incarnation;
    ids["$free_address"] = next_address;
    ids["$unused_arena"] = make_address(LunId{1}, kBlockSize + kArenaSize);
    ids["$newest_snapshot"] = to_integer(
        find_newest_snapshot(state, InodeId{ids["$top"]}, kMaxSnapshotId));
    ids["$inner_snapshot"] = to_integer(
        find_newest_snapshot(state, InodeId{ids["$bottom"]}, kMaxSnapshotId));
    if (response.mutation_result().has_grant()) {
      ids["$grant_address"] =
          response.mutation_result().grant().arena_address();
      ids["$grant_epoch"] = response.mutation_result().grant().epoch();
    }
    std::map<std::string, std::string> values{
        {"$bottom_path", *machine.find_path(InodeId{ids["$bottom"]})},
        {"$unlinked",
         fmt::format("inode_ids: [{}]", fmt::join(unlinked_ids, ","))}};
    for (const auto& [expiry, id] : state.indexes.trash_expiries)
      values["$trash_entries"] += fmt::format("ids: {} ", to_integer(id));
    for (const auto& [placeholder, id] : ids)
      values[placeholder] = std::to_string(id);
    return absl::StrReplaceAll(text, values);
  }

  ErrorCode run_request(const proto::Command& command) {
    return command.has_mutation() ? apply_mutation(command.mutation())
                                  : apply_command(command);
  }

  // Calls what the leader calls.
  ErrorCode run_request(const proto::MetadataRequest& request) {
    const State& state = get_state();
    const proto::QuotaRequest& quota = request.quota();
    const proto::DirectorySnapshotRequest& snapshot =
        request.directory_snapshot();
    std::vector<CacheKey> keys;
    if (request.has_query())
      return get_code(machine.run_query(request.query()).result);
    if (quota.has_show_inode_id())
      return get_code(
          list_covering_quotas(state, InodeId{quota.show_inode_id()}));
    if (quota.has_list_children())
      return get_code(list_child_usage(state, quota.list_children()));
    if (request.inspect().has_path())
      return get_code(inspect_path(machine, request.inspect().path(), keys));
    if (request.inspect().has_arenas())
      return get_code(list_arenas(machine, request.inspect().arenas()));
    if (snapshot.has_diff())
      return get_code(compare_snapshots(state, snapshot.diff()));
    return read_state(request).empty() ? ErrorCode::kNotFound : kSuccess;
  }

  // For the requests that cannot fail. Returns the serialized response.
  std::string read_state(const proto::MetadataRequest& request) {
    const State& state = get_state();
    const proto::TrashRequest& trash = request.trash();
    const proto::ScrubRequest& scrub = request.scrub();
    if (request.has_get_status())
      return machine.get_status().SerializeAsString();
    if (request.has_list_events())
      return machine.list_events().SerializeAsString();
    if (request.has_list_recent_extents())
      return list_recent_extents(state, request.list_recent_extents())
          .SerializeAsString();
    if (request.has_watch_lun())
      return machine.get_lun_state({}).SerializeAsString();
    if (request.quota().has_list_after_inode_id())
      return list_quotas(state, {}).SerializeAsString();
    if (request.directory_snapshot().has_list())
      return list_snapshots(state, {}).SerializeAsString();
    if (trash.has_list())
      return list_trash(state, trash.list()).SerializeAsString();
    if (trash.has_policy_path())
      return list_trash_policies(state, trash.policy_path())
          .SerializeAsString();
    if (scrub.has_get_status())
      return get_scrub_status(state, 0).SerializeAsString();
    if (scrub.has_list_findings())
      return list_findings(state, {}).SerializeAsString();
    if (scrub.has_list_pass_extents())
      return list_pass_extents(state, scrub.list_pass_extents())
          .SerializeAsString();
    return "";
  }
};

TEST_F(BudgetTest, EveryKindOfRequestStaysWithinItsBudget) {
  // Each start of a replica checks the invariants.
  uint64_t row_count = 0;
  for_each_table(get_state(), [&](const auto& table) {
    row_count += table.get_rows().size();
  });
  const uint64_t initial_count = visited_row_count;
  EXPECT_THAT(machine.check_invariants(), IsEmpty());
  EXPECT_LE(visited_row_count - initial_count, 16 * row_count);

  expect_budgets<proto::Command>({list_file_budgets(), list_space_budgets(),
                                  list_administration_budgets()});
  expect_budgets<proto::MetadataRequest>({list_read_budgets()});
}

// Each expects the failure of its assertion, while N395 is open.
class BudgetLimitTest : public DirectorySnapshotTest {
 public:
  template <typename Function>
  void expect_excess(uint64_t max_row_count, Function run_request) {
    const uint64_t initial_count = visited_row_count;
    ASSERT_EQ(run_request(), kSuccess);
    const uint64_t row_count = visited_row_count - initial_count;
    EXPECT_NONFATAL_FAILURE(EXPECT_LE(row_count, max_row_count), "row_count");
  }
};

TEST_F(BudgetLimitTest, ChangeVisitsTheAncestorsOfEveryLink) {
  const uint64_t inode_id = create_inode(kRoot, "file");
  for (int chain = 0; chain < 1024; ++chain) {
    uint64_t parent_id = kRoot;
    for (int depth = 0; depth < 48; ++depth)
      parent_id = create_directory(parent_id, std::to_string(chain));
    ASSERT_EQ(link_inode(inode_id, parent_id, "link"), kSuccess);
  }
  create_snapshot(kRoot, "daily");
  expect_excess(kWalks, [&] {
    return run_mutation("set_attributes {inode_id: $ mode: 0600}", inode_id);
  });
}

TEST_F(BudgetLimitTest, FenceVisitsEveryWrittenFile) {
  for (uint64_t index = 0; index < kStep / 2; ++index)
    create_leased_file(std::to_string(index));
  expect_excess(2 * kStep, [&] { return fence_member(sender); });
}

TEST_F(BudgetLimitTest, CommitSavesItsSlicesForEveryRoot) {
  uint64_t root_id = kRoot;
  std::vector<uint64_t> root_ids(32);
  for (uint64_t& id : root_ids) id = root_id = create_directory(root_id, "d");
  const LeasedFile file = acquire_lease(create_inode(root_id, "file"));
  for (const uint64_t id : root_ids) create_snapshot(id, "daily");
  std::vector<proto::Slice> slices(kMaxCommitSliceCount,
                                   make_slice(0, 1, allocate_extent(1)));
  uint64_t size = 0;
  for (proto::Slice& slice : slices) slice.set_file_offset(size++);
  expect_excess(kErasure, [&] { return commit_slices(file, size, slices); });
}

}  // namespace
}  // namespace arenafs::metadata
