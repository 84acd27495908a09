#include <absl/container/flat_hash_map.h>

#include <list>

#include "metadata/tests/fixture.h"
#include "metadata/tests/model.h"

namespace arenafs::metadata {
namespace {

constexpr int kStepCount = 2000;
constexpr uint64_t kMaxOffset = 300;
constexpr size_t kMaxInodeCount = 24;

class RandomTest : public SeededStateTest {
 public:
  std::string draw_name() { return std::string(1, "abcd"[draw_integer(4)]); }

  // Usually returns an inode of the requested type.
  uint64_t draw_inode(bool prefers_directory) {
    const auto& inodes = model.get_inodes();
    auto iterator = inodes.begin();
    for (int attempt = 0; attempt < 4; ++attempt) {
      iterator = std::next(inodes.begin(), draw_integer(inodes.size()));
      if (iterator->second.is_directory == prefers_directory) break;
    }
    return iterator->first;
  }

  // Applies change(model), unless it fails or a quota refuses it.
  template <typename Change, typename... Arguments>
  bool change_model(Change change, const Arguments&... arguments) {
    Model changed = model;
    if (!std::invoke(change, changed, arguments...)) return false;
    changed.settle_charges();
    if (changed.exceeds_quota(model)) {
      ++refusal_count;
      return false;
    }
    model = std::move(changed);
    return true;
  }

  void set_random_quota() {
    const uint64_t inode_id = draw_inode(true);
    ModelInode& inode = model.get_inodes().at(inode_id);
    const uint64_t byte_limit =
        draw_integer(2) == 0 ? kMaxUint64 : draw_integer(600);
    const uint64_t inode_limit =
        draw_integer(2) == 0 ? kMaxUint64 : draw_integer(12);
    const bool is_valid = inode.is_directory && model.count_links(inode_id) > 0;
    ASSERT_EQ(
        run_command("set_quota {inode_id: $ byte_limit: $ inode_limit: $}",
                    inode_id, byte_limit, inode_limit) == kSuccess,
        is_valid);
    if (!is_valid) return;
    inode.byte_limit = byte_limit;
    inode.inode_limit = inode_limit;
  }

  void change_namespace() {
    const uint64_t parent_id = draw_inode(true);
    const std::string name = draw_name();
    const bool is_directory = draw_integer(3) == 0;
    const uint64_t kind = draw_integer(8);
    if (kind < 2 && model.get_inodes().size() < kMaxInodeCount) {
      ASSERT_EQ(
          try_create(parent_id, name, is_directory ? S_IFDIR : S_IFREG) ==
              kSuccess,
          change_model(&Model::create_inode, parent_id, name, is_directory));
    } else if (kind == 2) {
      const uint64_t inode_id = draw_inode(false);
      ASSERT_EQ(link_inode(inode_id, parent_id, name) == kSuccess,
                change_model(&Model::link_inode, inode_id, parent_id, name));
    } else if (kind < 5) {
      ASSERT_EQ(
          remove_name(parent_id, name, is_directory) == kSuccess,
          change_model(&Model::remove_name, parent_id, name, is_directory));
    } else {
      const uint64_t target_id = draw_inode(true);
      const std::string target_name = draw_name();
      ASSERT_EQ(
          rename_entry(parent_id, name, target_id, target_name,
                       fmt::format("exchange: {}", kind == 5)) == kSuccess,
          change_model(&Model::rename_entry, parent_id, name, target_id,
                       target_name, kind == 5));
    }
  }

  void write_data(LeasedFile file, ModelInode& inode) {
    if (free_addresses.empty()) renew_grant();
    const uint64_t address = free_addresses.back();
    free_addresses.pop_back();
    const uint64_t offset = draw_integer(kMaxOffset);
    const proto::Slice slice =
        make_slice(offset, 1 + draw_integer(100), address);
    // Only a commit with a time is a write that can repair the file.
    auto mutation = parse_message<proto::Mutation>(
        "commit {inode_id: $ lease_epoch: $ minimum_size: $ "
        "modification_time {}}",
        file.inode_id, file.lease_epoch, offset + slice.length());
    *mutation.mutable_commit()->add_slices() = slice;
    ASSERT_EQ(apply_mutation(mutation), kSuccess);
    std::vector<ByteOrigin> data;
    for (uint64_t index = 0; index < slice.length(); ++index) {
      data.emplace_back(slice.extent().nonce(), index);
    }
    if (offset <= inode.bytes.size() &&
        inode.bytes.size() < offset + data.size())
      inode.rewritten_offsets.reset();
    inode.write_bytes(offset, data);
  }

  void copy_data(LeasedFile file) {
    const uint64_t source_id = draw_inode(false);
    const uint64_t source_offset = draw_integer(kMaxOffset);
    const uint64_t target_offset = draw_integer(kMaxOffset);
    const uint64_t length = draw_integer(100);
    const ModelInode& source = model.get_inodes().at(source_id);
    std::vector<ByteOrigin> data;
    for (uint64_t offset = source_offset;
         offset < source.bytes.size() && data.size() < length; ++offset) {
      data.push_back(source.bytes[offset]);
    }
    const bool overlaps =
        source_id == file.inode_id &&
        std::max(source_offset, target_offset) <
            std::min(source_offset, target_offset) + data.size();
    const auto write_copy = [&](Model& changed) {
      changed.get_inodes().at(file.inode_id).write_bytes(target_offset, data);
      return !changed.exceeds_byte_limit(model);
    };
    const bool is_valid =
        !source.is_directory && !overlaps && change_model(write_copy);
    ASSERT_EQ(
        run_mutation("copy_range {source_id: $ source_offset: $ target_id: $ "
                     "target_offset: $ length: $ lease_epoch: $}",
                     source_id, source_offset, file.inode_id, target_offset,
                     length, file.lease_epoch) == kSuccess,
        is_valid);
  }

  void change_data() {
    const uint64_t inode_id = draw_inode(false);
    ModelInode& inode = model.get_inodes().at(inode_id);
    ASSERT_EQ(
        run_mutation("acquire_write_lease {inode_id: $}", inode_id) == kSuccess,
        !inode.is_directory);
    if (inode.is_directory) return;
    inode.is_leased = true;
    const LeasedFile file{inode_id, get_index()};
    const uint64_t offset = draw_integer(kMaxOffset);
    switch (draw_integer(6)) {
      case 0:
        get_result("set_attributes {inode_id: $ size: $}", inode_id, offset);
        inode.bytes.resize(offset);
        inode.rewritten_offsets.reset();
        break;
      case 1:
        ASSERT_EQ(commit_slices(file, offset + 30,
                                {parse_message<proto::Slice>(
                                    "file_offset: $ length: 30", offset)}),
                  kSuccess);
        inode.write_bytes(offset, std::vector<ByteOrigin>(30),
                          /*is_hole=*/true);
        break;
      case 2:
        copy_data(file);
        break;
      default:
        write_data(file, inode);
    }
  }

  // Replaces the sender's grant, and notes the first blocks of the new one.
  void renew_grant() {
    if (grant.generation() == sender) release_grant(grant);
    confirm_lun(0);
    grant = acquire_grant();
    for (const proto::Range& range : grant.ranges()) {
      const uint64_t length = std::min(range.length(), 8 * kBlockSize);
      for (uint64_t offset = 0; offset < length; offset += kBlockSize) {
        free_addresses.push_back(range.address() + offset);
      }
    }
    std::shuffle(free_addresses.begin(), free_addresses.end(), random);
  }

  void restart_sender() {
    const uint64_t previous = std::exchange(sender, join_member("first"));
    run_command("release_member {generation: $}", previous);
    free_addresses.clear();
    for (auto& [inode_id, inode] : model.get_inodes()) {
      if (std::exchange(inode.is_leased, false))
        inode.rewritten_offsets.emplace();
    }
  }

  void reclaim_random_inode() {
    const uint64_t inode_id = draw_inode(draw_integer(2) == 0);
    ASSERT_EQ(reclaim_inode(inode_id), kSuccess);
    if (model.count_links(inode_id) == 0) model.get_inodes().erase(inode_id);
  }

  // Changes state that the model omits.
  void change_locks_and_attributes() {
    const uint64_t inode_id = draw_inode(false);
    const uint64_t offset = draw_integer(20);
    run_mutation(
        "set_lock {inode_id: $ owner: $ type: $ first_offset: $ last_offset: "
        "$}",
        inode_id, draw_integer(2), draw_integer(3), offset,
        offset + draw_integer(8));
    get_result("set_extended_attribute {inode_id: $ name: 'user.$' value: '$'}",
               inode_id, draw_name(), offset);
  }

  void run_step() {
    const uint64_t kind = draw_integer(100);
    if (kind < 55) {
      change_namespace();
    } else if (kind < 84) {
      change_data();
    } else if (kind < 94) {
      reclaim_random_inode();
    } else if (kind < 99) {
      change_locks_and_attributes();
    } else {
      restart_sender();
    }
  }

  std::map<std::string, uint64_t> list_entries(uint64_t inode_id) const {
    std::map<std::string, uint64_t> entries;
    const QueryOutcome page =
        run_query("list_directory {inode_id: $}", inode_id);
    for (const auto& entry : page.result.get_value().entries()) {
      entries[entry.name()] = entry.inode_id();
    }
    return entries;
  }

  static std::vector<ByteOrigin> get_bytes(const proto::QueryResult& file) {
    std::vector<ByteOrigin> bytes(file.attributes().size());
    for (const proto::Slice& slice : file.extent_map().slices()) {
      for (uint64_t index = 0; index < slice.length(); ++index) {
        bytes.at(slice.file_offset() + index) = {slice.extent().nonce(),
                                                 slice.extent_offset() + index};
      }
    }
    return bytes;
  }

  void compare_totals(uint64_t inode_id) {
    const proto::DirectoryUsage usage = get_directory_usage(inode_id);
    const ModelTotals totals = model.compute_totals(inode_id);
    ASSERT_EQ(usage.used_bytes(), totals.used_bytes);
    ASSERT_EQ(usage.file_count(), totals.file_count);
    ASSERT_EQ(usage.directory_count(), totals.directory_count);
  }

  void compare_with_model() {
    ASSERT_EQ(machine.get_status().usage().inode_count(),
              model.get_inodes().size());
    for (const auto& [inode_id, inode] : model.get_inodes()) {
      const proto::QueryResult result = get_inode(inode_id);
      ASSERT_EQ(result.attributes().link_count(), model.count_links(inode_id));
      if (inode.is_directory) {
        ASSERT_EQ(list_entries(inode_id), inode.entries);
        ASSERT_NO_FATAL_FAILURE(compare_totals(inode_id));
      } else {
        ASSERT_EQ(get_bytes(result), inode.bytes);
      }
    }
  }

  // Returns what a member could cache under each key.
  absl::flat_hash_map<CacheKey, std::string> read_cacheable_values() {
    absl::flat_hash_map<CacheKey, std::string> values;
    for (const auto& [inode_id, inode] : model.get_inodes()) {
      std::string& value = values[make_key(inode_id)];
      value = get_inode(inode_id).SerializeAsString();
      if (!inode.is_directory) continue;
      value += run_query("list_directory {inode_id: $}", inode_id)
                   .result.get_value()
                   .SerializeAsString();
      for (const auto& [name, child_id] : inode.entries) {
        values[make_key(inode_id, name)] = std::to_string(child_id);
      }
    }
    return values;
  }

  Model model;
  int refusal_count = 0;
  proto::Grant grant;
  std::vector<uint64_t> free_addresses;
};

TEST_P(RandomTest, MatchesTheModelAcrossRestores) {
  struct Snapshot {
    std::unique_ptr<SnapshotReader> reader;
    uint64_t expected_digest = 0;
    std::vector<std::string> chunks;
  };
  std::list<Snapshot> snapshots;
  int restored_count = 0;
  for (int step = 0; step < kStepCount; ++step) {
    SCOPED_TRACE(step);
    ASSERT_NO_FATAL_FAILURE(run_step());
    ASSERT_NO_FATAL_FAILURE(compare_with_model());
    ASSERT_THAT(machine.check_invariants(), IsEmpty());
    if (step % 20 == 0) {
      snapshots.push_back(
          {std::make_unique<SnapshotReader>(machine), compute_digest(machine)});
    }
    restored_count += snapshots.remove_if([&](Snapshot& snapshot) {
      if (draw_integer(3) != 0) return false;
      if (auto chunk = snapshot.reader->read_chunk()) {
        snapshot.chunks.push_back(std::move(*chunk));
        return false;
      }
      EXPECT_EQ(compute_digest(load_chunks(snapshot.chunks).get_value()),
                snapshot.expected_digest);
      return true;
    });
    if (step % 300 == 0) {
      SnapshotReader reader(machine);
      machine = load_chunks(read_chunks(reader)).get_value();
    }
  }
  EXPECT_GT(restored_count, 50);
}

TEST_P(RandomTest, QuotasRefuseExactlyWhatTheModelDoes) {
  for (int step = 0; step < kStepCount; ++step) {
    SCOPED_TRACE(step);
    ASSERT_NO_FATAL_FAILURE(step % 10 == 0 ? set_random_quota() : run_step());
    ASSERT_NO_FATAL_FAILURE(compare_with_model());
    ASSERT_THAT(machine.check_invariants(), IsEmpty());
  }
  EXPECT_GT(refusal_count, 10);
}

TEST_P(RandomTest, ChangedKeysCoverEveryChangedValue) {
  auto before = read_cacheable_values();
  for (int step = 0; step < kStepCount; ++step) {
    ASSERT_NO_FATAL_FAILURE(run_step());
    auto after = read_cacheable_values();
    // Only the last command of a step changes cacheable values.
    auto expected = std::exchange(before, after);
    for (const CacheKey& key : effects.changed_keys) {
      expected.erase(key);
      after.erase(key);
    }
    ASSERT_EQ(after, expected) << "step=" << step;
  }
}

INSTANTIATE_TEST_SUITE_P(Seeds, RandomTest, testing::Range(0, 8));

}  // namespace
}  // namespace arenafs::metadata
