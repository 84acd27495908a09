// Measures the memory and the time per operation of the state machine alone.
#include <fmt/core.h>
#include <sys/resource.h>
#include <sys/stat.h>

#include <CLI/CLI.hpp>
#include <algorithm>
#include <chrono>
#include <numeric>
#include <random>
#include <string>
#include <vector>

#include "metadata/directory_snapshots/diff.h"
#include "metadata/size_limit.h"
#include "metadata/state.h"
#include "metadata/state_machine.h"
#include "metadata/tables/snapshot.h"
#include "protocol/extent_format.h"

namespace arenafs::metadata {
namespace {

constexpr int kMemberCount = 120;
constexpr int kLunCount = 16;
constexpr uint64_t kArenasPerLun = 256 * 1024;
constexpr uint64_t kFilesPerDirectory = 1000;
constexpr uint32_t kFileSize = 12 * kMiB;
constexpr uint64_t kLookupCount = 1'000'000;
constexpr uint64_t kWorkingSetSize = 10'000;

// Accumulates the durations of calls.
class Timer {
 public:
  template <typename Function>
  auto measure_call(Function function) {
    const auto start = std::chrono::steady_clock::now();
    auto result = function();
    const Duration elapsed = std::chrono::steady_clock::now() - start;
    total_ += elapsed;
    longest_ = std::max(longest_, elapsed);
    ++call_count_;
    return result;
  }

  void print_summary(std::string_view name) const {
    const auto total_ns = static_cast<double>(total_.count());
    fmt::print("{:<14} calls={:<9} total={:.3f}s mean={:.2f}us max={:.0f}us\n",
               name, call_count_, total_ns / 1e9,
               total_ns / 1e3 / static_cast<double>(call_count_),
               static_cast<double>(longest_.count()) / 1e3);
  }

 private:
  Duration total_{};
  Duration longest_{};
  uint64_t call_count_ = 0;
};

struct Member {
  uint64_t generation = 0;
  uint64_t sequence = 0;
  proto::Grant grant;
  uint64_t used_bytes = 0;
};

std::string make_file_name(uint64_t index) {
  return fmt::format("shot_0420_beauty.{:07}.exr", index);
}

// Members take turns to publish frames of one extent each on a 4 PiB volume.
class Workload {
 public:
  Workload() {
    for (int index = 0; index < kLunCount; ++index) register_lun(index);
    for (int index = 0; index < kMemberCount; ++index) join_member(index);
  }

  StateMachine& get_state_machine() { return state_machine_; }

  // Covers every file with limits that the workload does not reach.
  void set_root_quota() {
    proto::Command command;
    command.mutable_set_quota()->set_inode_id(to_integer(kRootInodeId));
    command.mutable_set_quota()->set_byte_limit(INT64_MAX);
    command.mutable_set_quota()->set_inode_limit(INT64_MAX);
    apply_command(command, other_timer_);
  }

  void publish_files(uint64_t file_count, uint32_t depth) {
    uint64_t parent_id = to_integer(kRootInodeId);
    for (uint32_t level = 1; level < depth; ++level) {
      parent_id = create_inode(members_[0], parent_id, 0, S_IFDIR)
                      .attributes()
                      .inode_id();
    }
    for (uint64_t index = 0; index < file_count; ++index) {
      Member& member = members_[index % kMemberCount];
      if (index % kFilesPerDirectory == 0) {
        directory_ids_.push_back(create_inode(member, parent_id, index, S_IFDIR)
                                     .attributes()
                                     .inode_id());
      }
      commit_extent(
          member, create_inode(member, directory_ids_.back(), index, S_IFREG));
    }
    create_timer_.print_summary("create");
    commit_timer_.print_summary("commit");
    grant_timer_.print_summary("acquire_grant");
  }

  // Looks up random names of the first `file_count` files, or absent names in
  // their directories.
  void look_up_names(std::string_view label, uint64_t file_count,
                     bool is_present) const {
    std::mt19937_64 random;
    Timer timer;
    proto::Query query;
    for (uint64_t count = 0; count < kLookupCount; ++count) {
      const uint64_t index = random() % file_count;
      query.mutable_lookup()->set_parent_id(
          directory_ids_[index / kFilesPerDirectory]);
      query.mutable_lookup()->set_name(make_file_name(index) +
                                       (is_present ? "" : "~"));
      const QueryOutcome outcome =
          timer.measure_call([&] { return state_machine_.run_query(query); });
      CHECK(outcome.result.get_value().attributes().size() ==
            (is_present ? kFileSize : 0));
    }
    timer.print_summary(label);
  }

  // Deletes 1,000 random files after each of 24 snapshots of the root, and then
  // up to a tenth of all files.
  void measure_directory_snapshots(uint64_t file_count) {
    std::vector<uint64_t> indexes(file_count);
    std::iota(indexes.begin(), indexes.end(), 0);
    std::ranges::shuffle(indexes, random_);
    Timer create_timer;
    Timer remove_timer;
    Timer diff_timer;
    Timer prune_timer;
    const State& state = *state_machine_.get_state();
    const auto remove_files = [&](uint64_t count) {
      for (; count > 0 && !indexes.empty(); --count, indexes.pop_back())
        remove_file(indexes.back(), remove_timer);
    };
    remove_files(file_count / 100);
    std::exchange(remove_timer, {}).print_summary("plain removal");
    proto::Command command;
    proto::DirectorySnapshotCommand& request =
        *command.mutable_directory_snapshot();
    std::vector<uint64_t> snapshot_ids;
    for (int index = 0; index < 24; ++index) {
      remove_files(1000);
      request.mutable_create()->set_root_id(to_integer(kRootInodeId));
      request.mutable_create()->set_name(std::to_string(index));
      snapshot_ids.push_back(apply_command(command, create_timer)
                                 .directory_snapshot()
                                 .snapshots(0)
                                 .id());
      if (index == 0) continue;
      CHECK(!diff_timer
                 .measure_call([&] {
                   return collect_changes(
                       snapshot_ids[index - 1], snapshot_ids[index],
                       std::bind_front(compare_snapshots, std::cref(state)));
                 })
                 .has_error());
    }
    const uint64_t state_size = compute_state_size(state);
    remove_files(file_count / 10);
    fmt::print(
        "{:<14} per_removed_file={}B\n", "state growth",
        static_cast<int64_t>(compute_state_size(state) - state_size) /
            static_cast<int64_t>(std::max<uint64_t>(file_count / 10, 1)));
    // The first deletion moves the rows, and the last frees them.
    std::swap(snapshot_ids.front(), snapshot_ids.back());
    for (const uint64_t snapshot_id : snapshot_ids) {
      request.set_delete_id(snapshot_id);
      apply_command(command, prune_timer);
      request.mutable_prune();
      while (!state.indexes.deleted_snapshot_ids.empty())
        apply_command(command, prune_timer);
    }
    create_timer.print_summary("new snapshot");
    remove_timer.print_summary("saved removal");
    diff_timer.print_summary("diff of 1000");
    prune_timer.print_summary("prune");
  }

 private:
  proto::MetadataResponse apply_command(proto::Command& command, Timer& timer) {
    if (!state_machine_.is_initialized()) {
      command.set_entropy(std::string(kEntropySize, 'k'));
    }
    command.set_wall_time_ns(1'800'000'000'123'456'789);
    const uint64_t log_index = state_machine_.get_applied_index() + 1;
    return timer
        .measure_call(
            [&] { return state_machine_.apply_command(log_index, command); })
        .result.get_value();
  }

  proto::MutationResult apply_mutation(Member& member, proto::Command& command,
                                       Timer& timer) {
    proto::Mutation& mutation = *command.mutable_mutation();
    mutation.set_generation(member.generation);
    mutation.set_sequence(++member.sequence);
    mutation.set_first_pending_sequence(member.sequence);
    return apply_command(command, timer).mutation_result();
  }

  // Times the unlink and the reclaim as two calls.
  void remove_file(uint64_t index, Timer& timer) {
    proto::Command command;
    proto::Remove& remove = *command.mutable_mutation()->mutable_remove();
    remove.set_parent_id(directory_ids_[index / kFilesPerDirectory]);
    remove.set_name(make_file_name(index));
    const uint64_t inode_id =
        apply_mutation(members_[0], command, timer).attributes().inode_id();
    command.mutable_reclaim()->add_inode_ids(inode_id);
    apply_command(command, timer);
  }

  void register_lun(int index) {
    proto::Command command;
    proto::Lun& lun = *command.mutable_register_lun()->mutable_lun();
    lun.set_lun_id(index);
    lun.set_first_arena_offset(kMiB);
    lun.set_arena_size(kGiB);
    lun.set_arena_count(kArenasPerLun);
    lun.set_server_name("array");
    apply_command(command, other_timer_);
  }

  void join_member(int index) {
    proto::Command command;
    command.mutable_join()->set_name(fmt::format("node{}", index));
    command.mutable_join()->mutable_join()->set_join_id(1);
    members_.push_back(
        {apply_command(command, other_timer_).joined().generation()});
  }

  proto::MutationResult create_inode(Member& member, uint64_t parent_id,
                                     uint64_t index, uint32_t file_type) {
    proto::Command command;
    proto::Create& create = *command.mutable_mutation()->mutable_create();
    create.set_parent_id(parent_id);
    create.set_name(make_file_name(index));
    create.set_mode(file_type | 0755);
    create.set_acquire_write_lease(file_type == S_IFREG);
    return apply_mutation(member, command, create_timer_);
  }

  void release_grant(Member& member) {
    proto::Command command;
    proto::ReleaseGrant& release =
        *command.mutable_mutation()->mutable_release_grant();
    release.set_arena_address(member.grant.arena_address());
    release.set_epoch(member.grant.epoch());
    apply_mutation(member, command, other_timer_);

    const LunId lun_id = get_lun_id(member.grant.arena_address());
    proto::ConfirmLun& confirmation = *command.mutable_confirm_lun();
    confirmation.set_lun_id(to_integer(lun_id));
    confirmation.set_incarnation(
        state_machine_.find_lun(lun_id)->incarnation());
    confirmation.set_log_index(state_machine_.get_applied_index());
    apply_command(command, other_timer_);
  }

  uint64_t allocate_footprint(Member& member) {
    constexpr uint64_t kFootprint = get_footprint(kFileSize);
    const bool has_grant = member.grant.ranges_size() > 0;
    if (!has_grant ||
        member.used_bytes + kFootprint > member.grant.ranges(0).length()) {
      if (has_grant) release_grant(member);
      proto::Command command;
      command.mutable_mutation()->mutable_acquire_grant();
      member.grant = apply_mutation(member, command, grant_timer_).grant();
      member.used_bytes = 0;
    }
    member.used_bytes += kFootprint;
    return member.grant.ranges(0).address() + member.used_bytes - kFootprint;
  }

  void commit_extent(Member& member, const proto::MutationResult& file) {
    proto::Command command;
    proto::Commit& commit = *command.mutable_mutation()->mutable_commit();
    commit.set_inode_id(file.attributes().inode_id());
    commit.set_lease_epoch(file.lease_epoch());
    commit.set_minimum_size(kFileSize);
    *commit.mutable_modification_time() = file.attributes().change_time();
    commit.set_release_write_lease(true);
    proto::Slice& slice = *commit.add_slices();
    slice.set_length(kFileSize);
    slice.mutable_extent()->set_address(allocate_footprint(member));
    slice.mutable_extent()->set_data_length(kFileSize);
    slice.mutable_extent()->set_nonce(random_());
    slice.mutable_extent()->set_root_checksum(random_());
    apply_mutation(member, command, commit_timer_);
  }

  StateMachine state_machine_;
  std::vector<Member> members_;
  std::vector<uint64_t> directory_ids_;
  std::mt19937_64 random_;
  Timer create_timer_;
  Timer commit_timer_;
  Timer grant_timer_;
  Timer other_timer_;
};

void print_memory(uint64_t file_count) {
  rusage usage{};
  getrusage(RUSAGE_SELF, &usage);
  const uint64_t resident_bytes = usage.ru_maxrss * kKiB;
  fmt::print("{:<14} resident={}MiB per_file={}B\n", "memory",
             resident_bytes / kMiB, resident_bytes / file_count);
}

void measure_encoding(const StateMachine& state_machine) {
  Timer timer;
  SnapshotReader reader(state_machine);
  uint64_t snapshot_size = 0;
  while (const std::optional<std::string> chunk =
             timer.measure_call([&] { return reader.read_chunk(); })) {
    snapshot_size += chunk->size();
  }
  fmt::print("{:<14} size={}MiB\n", "snapshot", snapshot_size / kMiB);
  timer.print_summary("read_chunk");
}

void measure_restore(const StateMachine& state_machine) {
  Timer load_timer;
  Timer index_timer;
  SnapshotReader reader(state_machine);
  SnapshotLoader loader;
  while (const std::optional<std::string> chunk = reader.read_chunk()) {
    CHECK(!load_timer.measure_call([&] { return loader.add_chunk(*chunk); })
               .has_error());
  }
  const Result<StateMachine> restored =
      index_timer.measure_call([&] { return loader.finish_loading(); });
  CHECK(compute_digest(restored.get_value()) == reader.get_digest());
  load_timer.print_summary("add_chunk");
  index_timer.print_summary("finish_loading");
}

void run_benchmark(uint64_t file_count, uint32_t depth, bool has_quota,
                   bool should_restore, bool has_snapshots) {
  Workload workload;
  if (has_quota) workload.set_root_quota();
  workload.publish_files(file_count, depth);
  print_memory(file_count);
  workload.look_up_names("uniform lookup", file_count, /*is_present=*/true);
  workload.look_up_names("absent lookup", file_count, /*is_present=*/false);
  workload.look_up_names("skewed lookup", std::min(file_count, kWorkingSetSize),
                         /*is_present=*/true);
  const StateMachine& state_machine = workload.get_state_machine();
  measure_encoding(state_machine);
  if (should_restore) measure_restore(state_machine);
  if (has_snapshots) workload.measure_directory_snapshots(file_count);
  Timer timer;
  CHECK(timer.measure_call([&] { return state_machine.check_invariants(); })
            .empty());
  timer.print_summary("invariants");
}

}  // namespace
}  // namespace arenafs::metadata

int main(int argument_count, char** arguments) {
  CLI::App app("Measures the metadata state machine in one thread.");
  uint64_t file_count = 1'000'000;
  app.add_option("--files", file_count, "Number of files")
      ->capture_default_str()
      ->check(CLI::Range(1, 300'000'000));
  uint32_t depth = 1;
  app.add_option("--depth", depth, "Levels of directories above each file")
      ->capture_default_str()
      ->check(CLI::Range(1, 100'000));
  bool has_quota = false;
  app.add_flag("--quota", has_quota, "Sets a quota on the root");
  bool should_restore = true;
  app.add_flag("!--no-restore", should_restore,
               "Omits the restore, which doubles the memory");
  bool has_snapshots = false;
  app.add_flag("--snapshots", has_snapshots,
               "Also measures directory snapshots");
  CLI11_PARSE(app, argument_count, arguments);
  arenafs::metadata::run_benchmark(file_count, depth, has_quota, should_restore,
                                   has_snapshots);
}
