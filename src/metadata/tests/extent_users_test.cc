// Runs the trash, snapshots, compaction, the removal of LUNs and backups
// together, on a model of the array that loses every granted or discarded block
// at once.
#include <set>

#include "metadata/extent_map.h"
#include "metadata/findings.h"
#include "metadata/space.h"
#include "metadata/tests/fixture.h"
#include "metadata/trash/purge_planner.h"

namespace arenafs::metadata {
namespace {

constexpr int kStepCount = 4000;
constexpr uint32_t kLunCount = 3;
constexpr uint64_t kSmallArenaSize = 4 * kBlockSize;
constexpr uint64_t kArenaCount = 6;
constexpr uint64_t kKeepSeconds = 1500;
constexpr uint64_t kMaxLength = 24;

// Each written byte has its own value. A hole has zeros.
using Bytes = std::vector<uint64_t>;
constexpr uint64_t kLostByte = kMaxUint64;
// By inode id.
using Files = std::map<uint64_t, Bytes>;

class ExtentUsersTest : public SeededStateTest {
 public:
  struct StoredExtent {
    uint64_t nonce = 0;
    Bytes bytes;
    std::optional<uint64_t> damaged_offset;
  };

  struct Backup {
    StateMachine state;
    Files files;
    // Those that no user has changed or deleted since.
    std::set<uint64_t> unchanged_ids;
    uint64_t snapshot_id = 0;
  };

  ExtentUsersTest() {
    for (uint32_t lun_id = 1; lun_id <= kLunCount; ++lun_id) add_lun(lun_id);
    CHECK(run_removal_step("DRAIN", 0) == kSuccess);
    CHECK(run_removal_step("FINISH", 0) == kSuccess);
    run_command("trash {set_policy {directory_id: 1 keep_seconds: $}}",
                kKeepSeconds);
  }

  void add_lun(uint32_t lun_id) {
    CHECK(run_command("register_lun {lun {lun_id: $ first_arena_offset: 4096 "
                      "arena_size: $ arena_count: $ server_name: 'array' "
                      "uuid: $}}",
                      lun_id, kSmallArenaSize, kArenaCount,
                      get_index()) == kSuccess);
  }

  ErrorCode run_removal_step(const std::string& step, uint32_t lun_id) {
    return run_command("remove_luns {step: $ lun_ids: $}", step, lun_id);
  }

  template <typename Map>
  auto draw_element(const Map& map) {
    return *std::next(map.begin(), draw_integer(map.size()));
  }

  void overwrite_grant(const proto::Grant& grant) {
    for (const proto::Range& range : grant.ranges()) {
      array.erase(array.lower_bound(range.address()),
                  array.lower_bound(range.address() + range.length()));
    }
  }

  void close_grant(const proto::Grant& grant) {
    release_grant(grant);
    confirm_lun(to_integer(get_lun_id(grant.arena_address())));
  }

  // Calls commit(slice) with a new extent of `bytes`, unless the array is full.
  template <typename Function>
  void store_bytes(uint64_t offset, const Bytes& bytes, Function commit) {
    if (run_mutation("acquire_grant {}") != kSuccess) return;
    const proto::Grant grant = response.mutation_result().grant();
    overwrite_grant(grant);
    const proto::Slice slice =
        make_slice(offset, bytes.size(), grant.ranges(0).address());
    array[slice.extent().address()] = {slice.extent().nonce(), bytes};
    commit(slice);
    close_grant(grant);
  }

  // Adds the addresses of the extents whose damage the read meets.
  Bytes read_file(const StateMachine& source, uint64_t snapshot_id,
                  uint64_t inode_id, std::set<uint64_t>& damaged_addresses) {
    Bytes bytes;
    for (const proto::Slice& slice :
         list_file_slices(source, snapshot_id, inode_id)) {
      bytes.resize(slice.file_offset());
      const auto stored = array.find(slice.extent().address());
      for (uint64_t offset = slice.extent_offset();
           offset < slice.extent_offset() + slice.length(); ++offset) {
        if (stored == array.end() ||
            stored->second.nonce != slice.extent().nonce()) {
          bytes.push_back(kLostByte);
          continue;
        }
        bytes.push_back(stored->second.bytes.at(offset));
        if (stored->second.damaged_offset == offset)
          damaged_addresses.insert(stored->first);
      }
    }
    return bytes;
  }

  static std::vector<proto::Slice> list_file_slices(const StateMachine& source,
                                                    uint64_t snapshot_id,
                                                    uint64_t inode_id) {
    if (snapshot_id != 0) {
      const QueryOutcome outcome = source.run_query(parse_message<proto::Query>(
          "snapshot_id: $ get_inode {inode_id: $ extent_map_offset: 0}",
          snapshot_id, inode_id));
      const auto& slices = outcome.result.get_value().extent_map().slices();
      return {slices.begin(), slices.end()};
    }
    // No query returns a file in the trash.
    std::vector<proto::Slice> slices;
    for (const FileSlice& slice : list_slices(
             *source.get_state(), InodeId{inode_id}, 0, kMaxFileSize, SIZE_MAX))
      store_slice(*source.get_state(), slice, slices.emplace_back());
    return slices;
  }

  void record_change(uint64_t inode_id) {
    for (Backup& backup : backups) backup.unchanged_ids.erase(inode_id);
  }

  Files list_named_files() {
    Files named_files;
    for (const auto& [name, inode_id] : names)
      named_files[inode_id] = files.at(inode_id);
    return named_files;
  }

  void write_file() {
    const std::string name(1, static_cast<char>('a' + draw_integer(6)));
    if (!names.contains(name)) files[names[name] = create_inode(kRoot, name)];
    const uint64_t inode_id = names[name];
    const LeasedFile file{
        inode_id, get_result("acquire_write_lease {inode_id: $}", inode_id)
                      .lease_epoch()};
    const uint64_t offset = draw_integer(kMaxLength);
    Bytes data(1 + draw_integer(kMaxLength));
    for (uint64_t& value : data) value = ++last_value;
    store_bytes(offset, data, [&](const proto::Slice& slice) {
      ASSERT_EQ(commit_slices(file, offset + data.size(), {slice}), kSuccess);
      Bytes& bytes = files[inode_id];
      bytes.resize(std::max(bytes.size(), offset + data.size()));
      std::ranges::copy(data, bytes.begin() + static_cast<int64_t>(offset));
      record_change(inode_id);
    });
  }

  // The file stays open until close_file().
  void delete_file() {
    if (names.empty()) return;
    const auto [name, inode_id] = draw_element(names);
    ASSERT_EQ(remove_name(kRoot, name), kSuccess);
    trash_inode_ids[get_index()] = inode_id;
    open_ids.insert(inode_id);
    names.erase(name);
    record_change(inode_id);
  }

  void close_file() {
    if (open_ids.empty()) return;
    const uint64_t inode_id = draw_element(open_ids);
    ASSERT_EQ(reclaim_inode(inode_id), kSuccess);
    open_ids.erase(inode_id);
    if (std::ranges::none_of(trash_inode_ids, [&](const auto& entry) {
          return entry.second == inode_id;
        })) {
      files.erase(inode_id);
    }
  }

  void restore_file() {
    const std::string name(1, static_cast<char>('a' + draw_integer(6)));
    if (trash_inode_ids.empty() || names.contains(name)) return;
    const auto [id, inode_id] = draw_element(trash_inode_ids);
    ASSERT_EQ(run_command(
                  "trash {restore {id: $ inode_id: $ parent_id: 1 name: '$'}}",
                  id, inode_id, name),
              kSuccess);
    trash_inode_ids.erase(id);
    open_ids.erase(inode_id);
    names[name] = inode_id;
  }

  // Computes the documented rule from the arenas.
  bool is_over_limit(const LunSet& avoided_luns) {
    uint64_t capacity = 0;
    uint64_t taken_bytes = 0;
    for (const auto& [lun_id, lun] : get_state().luns.get_rows()) {
      if (!lun.is_draining && !avoided_luns[to_integer(lun_id)])
        capacity += lun.arena_size * lun.arena_count;
    }
    for (const auto& [address, arena] : get_state().arenas.get_rows()) {
      const bool is_draining =
          get_state().luns.get_row(get_lun_id(address)).is_draining;
      if (avoided_luns.any() &&
          (is_draining || avoided_luns[to_integer(get_lun_id(address))])) {
        continue;
      }
      taken_bytes += kSmallArenaSize;
      if (is_draining || arena.move_index == 0) taken_bytes -= arena.free_bytes;
    }
    return 10 * taken_bytes > 9 * capacity;
  }

  // Each purge must be due when it applies, and none may be left out.
  void purge_entries() {
    PurgeConditions conditions{.now_seconds = get_index(),
                               .purges_everything = draw_integer(40) == 0};
    LunSet avoided_luns;
    if (draw_integer(4) == 0) {
      avoided_luns.set(1 + draw_integer(kLunCount));
      conditions.avoided_luns = {avoided_luns};
    }
    const std::vector<TrashId> ids =
        planner.select_entries(get_state(), conditions);
    ASSERT_TRUE(!ids.empty() || trash_inode_ids.empty() || !is_over_limit({}));
    for (const TrashId selected_id : ids) {
      const uint64_t id = to_integer(selected_id);
      const bool is_due = conditions.purges_everything ||
                          id + kKeepSeconds < conditions.now_seconds;
      ASSERT_TRUE(is_due || is_over_limit({}) || is_over_limit(avoided_luns));
      ASSERT_TRUE(avoided_luns.any() || id == trash_inode_ids.begin()->first);
      early_purge_count += is_due ? 0 : 1;
      ASSERT_EQ(run_command("trash {purge {ids: $}}", id), kSuccess);
      if (!open_ids.contains(trash_inode_ids.at(id)))
        files.erase(trash_inode_ids.at(id));
      trash_inode_ids.erase(id);
    }
  }

  uint64_t create_snapshot(const std::string& suffix) {
    CHECK(run_command("directory_snapshot {create {root_id: 1 name: '$$' "
                      "request_id: $}}",
                      get_index(), suffix, get_index()) == kSuccess);
    snapshots[get_index()] = list_named_files();
    return get_index();
  }

  void delete_snapshot() {
    if (snapshots.empty()) return;
    const uint64_t id = draw_element(snapshots).first;
    ASSERT_EQ(run_command("directory_snapshot {delete_id: $}", id), kSuccess);
    snapshots.erase(id);
    for (Backup& backup : backups) {
      if (backup.snapshot_id == id) backup.snapshot_id = 0;
    }
    if (draw_integer(2) == 0) run_command("directory_snapshot {prune {}}");
  }

  void create_backup() {
    const uint64_t snapshot_id =
        draw_integer(3) == 0 ? create_snapshot(".backup") : 0;
    run_command("open_checkpoint {is_backup: true}");
    SnapshotReader reader(machine);
    Backup backup{load_chunks(read_chunks(reader)).get_value(),
                  list_named_files(),
                  {},
                  snapshot_id};
    ASSERT_TRUE(backup.state.get_state()->indexes == get_state().indexes);
    // The command fails.
    if (draw_integer(4) == 0) return;
    run_command("record_backup {}");
    for (const auto& [name, inode_id] : names)
      backup.unchanged_ids.insert(inode_id);
    std::erase_if(backups, [](Backup& old) { return old.snapshot_id == 0; });
    for (Backup& old : backups) old.unchanged_ids.clear();
    backups.push_back(std::move(backup));
  }

  bool has_snapshot_extent(uint64_t address) {
    for (const auto& [snapshot_id, snapshot_files] : snapshots) {
      for (const auto& [inode_id, bytes] : snapshot_files) {
        for (const proto::Slice& slice :
             list_file_slices(machine, snapshot_id, inode_id)) {
          if (slice.extent().address() == address) return true;
        }
      }
    }
    return false;
  }

  void compact_slice() {
    if (names.empty()) return;
    const uint64_t inode_id = draw_element(names).second;
    std::vector<proto::Slice> slices = list_file_slices(machine, 0, inode_id);
    if (slices.empty()) return;
    const proto::Slice replaced = draw_element(slices);
    const StoredExtent& stored = array.at(replaced.extent().address());
    if (stored.damaged_offset) return;
    const auto first = stored.bytes.begin() + replaced.extent_offset();
    const Bytes bytes(first, first + static_cast<int64_t>(replaced.length()));
    store_bytes(replaced.file_offset(), bytes, [&](const proto::Slice& slice) {
      const bool is_in_snapshot =
          has_snapshot_extent(replaced.extent().address());
      proto::Mutation mutation;
      mutation.mutable_commit()->set_inode_id(inode_id);
      *mutation.mutable_commit()->add_slices() = slice;
      *mutation.mutable_commit()->add_replaced_slices() = replaced;
      ASSERT_EQ(apply_mutation(mutation), kSuccess);
      if (!response.mutation_result().skipped_slice_indexes().empty()) return;
      ++compaction_count;
      ASSERT_FALSE(is_in_snapshot);
    });
  }

  std::optional<proto::Extent> draw_extent(uint32_t lun_id) {
    const QueryOutcome outcome =
        run_query("list_extents_address: $", make_address(LunId{lun_id}, 0));
    const auto& extents = outcome.result.get_value().extents();
    if (extents.empty()) return std::nullopt;
    return draw_element(extents);
  }

  void damage_extent() {
    const auto extent = draw_extent(1 + draw_integer(kLunCount));
    if (!extent || array.at(extent->address()).damaged_offset) return;
    const uint64_t offset = draw_integer(extent->data_length());
    array.at(extent->address()).damaged_offset = offset;
    auto mutation = parse_message<proto::Mutation>(
        "report_damage {extent_offset: $ length: 1}", offset);
    *mutation.mutable_report_damage()->mutable_extent() = *extent;
    ASSERT_EQ(apply_mutation(mutation), kSuccess);
  }

  void move_extent(const proto::Extent& source) {
    StoredExtent copy = array.at(source.address());
    proto::Mutation mutation;
    *mutation.mutable_move_extent()->mutable_source() = source;
    if (copy.damaged_offset) {
      copy.bytes[*copy.damaged_offset] = kLostByte;
      *mutation.mutable_move_extent()->add_damages() =
          parse_message<proto::Damage>("extent_offset: $ length: 1",
                                       *copy.damaged_offset);
    }
    const bool is_refused = needed_damages.contains(source.address());
    store_bytes(0, copy.bytes, [&](const proto::Slice& slice) {
      *mutation.mutable_move_extent()->mutable_target() = slice.extent();
      ASSERT_EQ(apply_mutation(mutation),
                is_refused ? ErrorCode::kChecksumMismatch : kSuccess);
      move_count += is_refused ? 0 : 1;
    });
  }

  void advance_removal() {
    const uint32_t lun_id = 1 + draw_integer(kLunCount);
    if (!get_state().luns.get_row(LunId{lun_id}).is_draining) {
      if (draw_integer(6) == 0) run_removal_step("DRAIN", lun_id);
    } else if (draw_integer(6) == 0) {
      ASSERT_EQ(run_removal_step("CANCEL", lun_id), kSuccess);
    } else if (const auto source = draw_extent(lun_id)) {
      move_extent(*source);
    } else {
      ASSERT_EQ(run_removal_step("FINISH", lun_id), kSuccess);
      // They refer to the removed LUN.
      backups.clear();
      add_lun(lun_id);
    }
  }

  void discard_free_range() {
    const auto& ranges = get_state().free_ranges.get_rows();
    if (ranges.empty()) return;
    const auto [address, length] = draw_element(ranges);
    const ArenaRow& arena =
        get_state().arenas.get_row(get_arena(get_state(), address).address);
    if (run_mutation("scrub {claim_orphans {arena_epoch: $ ranges {address: $ "
                     "length: $}}}",
                     to_integer(arena.last_grant_epoch), address,
                     length) != kSuccess) {
      return;
    }
    const proto::Grant grant = response.mutation_result().grant();
    overwrite_grant(grant);
    close_grant(grant);
  }

  void run_step() {
    const uint64_t kind = draw_integer(100);
    if (kind < 20) return write_file();
    if (kind < 26) return delete_file();
    if (kind < 32) return close_file();
    if (kind < 34) return restore_file();
    if (kind < 44) return purge_entries();
    if (kind < 49) return delete_snapshot();
    if (kind < 52) return create_backup();
    if (kind < 58) return compact_slice();
    if (kind < 60) return damage_extent();
    if (kind < 68) return discard_free_range();
    if (kind < 98) return advance_removal();
    create_snapshot("");
  }

  void compare_with_model() {
    needed_damages.clear();
    for (const auto& [inode_id, bytes] : files)
      ASSERT_EQ(read_file(machine, 0, inode_id, needed_damages), bytes);
    for (const auto& [id, snapshot_files] : snapshots) {
      for (const auto& [inode_id, bytes] : snapshot_files)
        ASSERT_EQ(read_file(machine, id, inode_id, needed_damages), bytes);
    }
    std::set<uint64_t> reported_addresses;
    const proto::FindingPage page = list_findings(get_state(), {});
    for (const proto::Finding& finding : page.findings())
      reported_addresses.insert(round_down(finding.address(), kBlockSize));
    ASSERT_EQ(reported_addresses, needed_damages);

    for (const Backup& backup : backups) {
      for (const auto& [inode_id, bytes] : backup.files) {
        if (backup.snapshot_id == 0 && !backup.unchanged_ids.contains(inode_id))
          continue;
        ASSERT_EQ(read_file(backup.state, 0, inode_id, reported_addresses),
                  bytes);
      }
    }
  }

  // By address.
  std::map<uint64_t, StoredExtent> array;
  // Named, open or in the trash.
  Files files;
  std::map<std::string, uint64_t> names;
  std::set<uint64_t> open_ids;
  // By entry id, which is also the time of the deletion.
  std::map<uint64_t, uint64_t> trash_inode_ids;
  std::map<uint64_t, Files> snapshots;
  // The latest one, and the earlier ones with a snapshot.
  std::vector<Backup> backups;
  std::set<uint64_t> needed_damages;
  PurgePlanner planner;
  uint64_t last_value = 0;
  int early_purge_count = 0;
  int compaction_count = 0;
  int move_count = 0;
};

TEST_P(ExtentUsersTest, EveryUserKeepsItsBytesAndSeesItsDamage) {
  for (int step = 0; step < kStepCount; ++step) {
    SCOPED_TRACE(step);
    ASSERT_NO_FATAL_FAILURE(run_step());
    ASSERT_NO_FATAL_FAILURE(compare_with_model());
    ASSERT_THAT(machine.check_invariants(), IsEmpty());
  }
  EXPECT_GT(early_purge_count, 5);
  EXPECT_GT(compaction_count, 5);
  EXPECT_GT(move_count, 20);
}

INSTANTIATE_TEST_SUITE_P(Seeds, ExtentUsersTest, testing::Range(0, 16));

}  // namespace
}  // namespace arenafs::metadata
