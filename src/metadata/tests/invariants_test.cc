#include "metadata/invariants/invariants.h"

#include <functional>

#include "metadata/acl.h"
#include "metadata/directories.h"
#include "metadata/tests/fixture.h"

namespace arenafs::metadata {
namespace {

using InvariantsTest = StateTest;

TEST_F(InvariantsTest, EachKindOfDamageIsReported) {
  const LeasedFile leased_file = create_leased_file("f");
  const uint64_t address = acquire_grant().arena_address();
  ASSERT_EQ(write_extent(leased_file, 0, 100, address), kSuccess);
  const InodeId file{leased_file.inode_id};
  const InodeId directory{create_directory(kRoot, "d")};
  const InodeId unknown{kUnknownId};
  const Generation member{first_member};
  const EntryKey directory_key = *find_first_link(get_state(), directory);
  SnapshotReader reader(machine);
  const std::vector<std::string> chunks = read_chunks(reader);

  const std::vector<std::pair<std::string, std::function<void(State&)>>> cases =
      {
          {"indexes differ",
           [](State& state) { state.indexes.open_grants.clear(); }},
          {"has no link row",
           [&](State& state) {
             state.links.erase_row({directory, directory_key});
           }},
          {"differ from entries",
           [](State& state) { state.links.put_row({}, {}); }},
          {"has no owner row",
           [&](State& state) {
             state.extent_owners.erase_row({address, {file, 0}});
           }},
          {"differ from slices",
           [](State& state) { state.extent_owners.put_row({}, {}); }},
          {"link_count=2, expected 1",
           [&](State& state) { ++state.inodes.edit_row(file).link_count; }},
          {"link_count=3, expected 2",
           [&](State& state) {
             ++state.inodes.edit_row(directory).link_count;
           }},
          {"is missing",
           [&](State& state) { state.inodes.erase_row(directory); }},
          {"slices have no inode",
           [&](State& state) { state.inodes.erase_row(file); }},
          {"unreachable",
           [&](State& state) { state.entries.erase_row(directory_key); }},
          {"does not find",
           [&](State& state) {
             state.entries.edit_row(directory_key).name = CompactName("x");
           }},
          {"access ACL",
           [&](State& state) {
             state.extended_attributes.put_row({file, kAccessAclName}, "");
           }},
          {"no symbolic link",
           [&](State& state) { state.symlink_targets.put_row(file, "t"); }},
          {"outside the file",
           [&](State& state) { state.inodes.edit_row(file).size = 1; }},
          {"mapped_bytes",
           [&](State& state) { ++state.inodes.edit_row(file).mapped_bytes; }},
          {"reference_count=2",
           [&](State& state) {
             ++state.extents.edit_row(address).reference_count;
           }},
          {"outside any extent",
           [&](State& state) { state.extents.erase_row(address); }},
          {"leaked", [&](State& state) { state.extents.erase_row(address); }},
          {"overlap",
           [&](State& state) {
             state.free_ranges.put_row(address, kBlockSize);
           }},
          {"overlap",
           [&](State& state) {
             state.extents.edit_row(address).data_length = 5000;
           }},
          {"outside the touched arenas",
           [](State& state) { state.free_ranges.put_row(0, kBlockSize); }},
          {"has no grant",
           [&](State& state) { state.grants.erase_row(address); }},
          {"free_bytes",
           [&](State& state) { ++state.arenas.edit_row(address).free_bytes; }},
          {"used_bytes", [](State& state) { ++state.globals.used_bytes; }},
          {"file_count=1 directory_count=1 unlinked_bytes=0 "
           "unlinked_file_count=0, expected 100, 1, 1, 0 and 0",
           [](State& state) {
             ++state.directories.edit_row(kRootInodeId).totals.used_bytes;
           }},
          {"has no totals below",
           [&](State& state) {
             state.directories.edit_row(directory).parent_id = directory;
           }},
          {"have no directory",
           [&](State& state) { state.directories.put_row(file, {}); }},
          {"wrongly charged",
           [&](State& state) {
             state.charged_directories.put_row(file, directory);
           }},
          {"quota of", [&](State& state) { state.quotas.put_row(file, {}); }},
          {"has no extent",
           [](State& state) { state.findings.put_row({}, {}); }},
          {"no live member",
           [&](State& state) {
             state.members.edit_row(member).fence_index = 1;
           }},
          {"write lease",
           [&](State& state) {
             state.write_leases.put_row(unknown, {member});
           }},
          {"retry records",
           [](State& state) { state.retry_records.put_row({}, ""); }},
          {"conflicts",
           [&](State& state) {
             state.locks.put_row({file, member, 1}, {.is_exclusive = true});
             state.locks.put_row({file, member, 2}, {});
           }},
      };
  for (const auto& [expected_message, damage_state] : cases) {
    damage_state(get_state());
    EXPECT_THAT(machine.check_invariants(),
                testing::Contains(testing::HasSubstr(expected_message)));
    machine = load_chunks(chunks).get_value();
  }
}

TEST_F(InvariantsTest, DividedChecksReportEachDamagedRowOnce) {
  constexpr uint64_t kInodeCount = 5000;
  State& state = get_state();
  const size_t undivided_count = list_invariant_checks(state).size();
  // Each lies above `last_inode_id`.
  for (uint64_t index = 0; index < kInodeCount; ++index) {
    state.inodes.put_row(InodeId{kUnknownId + index}, {.mode = S_IFREG});
  }
  EXPECT_GT(list_invariant_checks(state).size(), undivided_count);
  EXPECT_THAT(machine.check_invariants(),
              testing::Contains(testing::HasSubstr("has not been allocated"))
                  .Times(kInodeCount));
  state.inodes.erase_range(InodeId{kUnknownId}, InodeId{kMaxUint64});
}

}  // namespace
}  // namespace arenafs::metadata
