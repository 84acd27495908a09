#include <absl/cleanup/cleanup.h>
#include <fmt/format.h>

#include <algorithm>
#include <condition_variable>
#include <deque>
#include <set>

#include "bench/inputs.h"
#include "bench/workloads.h"

namespace arenafs::bench {
namespace {

using namespace std::chrono_literals;

constexpr uint64_t kFramesPerSecond = 24;
// The player starts to read a frame this long after the writer starts it.
constexpr auto kPlaybackDelay = 1s;
// The player displays a frame this long after it starts to read it.
constexpr auto kBufferTime = 250ms;

// A directory of frames that one mount writes and another plays. Thread-safe.
class Sequence {
 public:
  Sequence(std::string path, uint64_t frame_size)
      : path_(std::move(path)), frame_size_(frame_size) {}

  const std::string& get_path() const { return path_; }

  Outcome write_frame(const OperationContext& context) {
    while (const std::optional<uint64_t> index = take_played_frame()) {
      context.client.remove_file(describe_frame(*index).path);
    }
    if (Clock::now() > context.scheduled_time + kPlaybackDelay + kBufferTime) {
      return Outcome::kDropped;
    }
    context.client.write_file(describe_frame(context.operation_index),
                              WritePattern::kDpx);
    const std::lock_guard lock(mutex_);
    written_indexes_.insert(context.operation_index);
    written_condition_.notify_all();
    return Outcome::kCompleted;
  }

  Outcome play_frame(const OperationContext& context) {
    const uint64_t index = context.operation_index;
    const auto display_time = context.scheduled_time + kBufferTime;
    const absl::Cleanup mark_as_played = [&] {
      const std::lock_guard lock(mutex_);
      played_indexes_.insert(index);
    };
    if (!wait_for_frame(index, display_time)) return Outcome::kDropped;
    const FileDescription frame = describe_frame(index);
    if (index % kFramesPerSecond == 0) verify_listing(context.client, frame);
    context.client.verify_file(frame);
    return Clock::now() > display_time ? Outcome::kDropped
                                       : Outcome::kCompleted;
  }

 private:
  FileDescription describe_frame(uint64_t index) const {
    return describe_file(fmt::format("{}/frame.{:06}.dpx", path_, index),
                         frame_size_);
  }

  bool wait_for_frame(uint64_t index, Clock::time_point deadline) {
    std::unique_lock lock(mutex_);
    written_condition_.wait_until(
        lock, deadline, [&] { return written_indexes_.contains(index); });
    return Clock::now() < deadline;
  }

  void verify_listing(Client& client, const FileDescription& frame) const {
    const std::vector<std::string> names = client.list_directory(path_);
    const std::string name = frame.path.substr(path_.size() + 1);
    if (std::find(names.begin(), names.end(), name) == names.end()) {
      client.record_stale_result();
    }
  }

  // Returns a frame that is written and that the player no longer needs.
  std::optional<uint64_t> take_played_frame() {
    const std::lock_guard lock(mutex_);
    for (const uint64_t index : written_indexes_) {
      if (played_indexes_.erase(index) > 0) {
        written_indexes_.erase(index);
        return index;
      }
    }
    return std::nullopt;
  }

  std::string path_;
  uint64_t frame_size_;
  std::mutex mutex_;
  std::condition_variable written_condition_;
  std::set<uint64_t> written_indexes_;
  std::set<uint64_t> played_indexes_;
};

}  // namespace

void run_playback(Runner& runner) {
  const Options& options = runner.get_options();
  const size_t mount_count = options.mount_points.size();
  std::deque<Sequence> sequences;
  std::vector<std::string> directories = {"sequences"};
  std::vector<ThreadGroup> groups;
  std::vector<ThreadGroup> cleanup_groups;
  for (size_t index = 0; index < options.sequence_count; ++index) {
    Sequence& sequence = sequences.emplace_back(
        fmt::format("sequences/{}-{}", runner.get_run_id(), index),
        options.playback_frame_size);
    const size_t writer_index = 2 * index % mount_count;
    directories.push_back(sequence.get_path());
    groups.push_back({
        .phase_name = "playback",
        .mount_index = (writer_index + 1) % mount_count,
        .thread_count = options.threads_per_mount,
        .operations_per_second = kFramesPerSecond,
        .start_delay = kPlaybackDelay,
        .run_operation = std::bind_front(&Sequence::play_frame, &sequence),
    });
    groups.push_back({
        .phase_name = "recording",
        .mount_index = writer_index,
        .thread_count = options.threads_per_mount,
        .operations_per_second = kFramesPerSecond,
        .run_operation = std::bind_front(&Sequence::write_frame, &sequence),
    });
    cleanup_groups.push_back(
        make_cleanup_group(sequence.get_path(), writer_index));
  }

  if (options.is_prepare_only) {
    if (options.is_farm_included) run_farm(runner);
    return;
  }
  if (!create_directories(runner, directories)) return;
  if (options.is_farm_included) {
    run_farm(runner, groups);
  } else {
    runner.run_groups(groups);
  }
  runner.run_groups(cleanup_groups);
}

}  // namespace arenafs::bench
