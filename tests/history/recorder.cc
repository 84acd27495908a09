#include "history/recorder.h"

#include <fcntl.h>
#include <fmt/core.h>
#include <sys/stat.h>
#include <unistd.h>

#include <future>
#include <random>
#include <set>
#include <thread>
#include <utility>

#include "history/executor.h"
#include "history/namespace.h"
#include "history/record.h"

namespace arenafs::history {
namespace {

constexpr std::chrono::milliseconds kRetryInterval{50};

// Indexed by Record::Kind.
constexpr std::array kKindWeights = {14, 16, 3, 8, 22, 4, 3, 7, 10, 4, 2, 5};
static_assert(kKindWeights.size() == Record::Kind_ARRAYSIZE);

class RecorderThread {
 public:
  RecorderThread(const RecorderOptions& options, uint64_t thread_index)
      : options_(options),
        thread_index_(thread_index),
        last_id_((options.recorder_id * uint64_t{100} + thread_index) *
                 1'000'000'000),
        random_(options.seed * 0x9e3779b97f4a7c15 + last_id_) {}
  RecorderThread(const RecorderThread&) = delete;
  ~RecorderThread() { close_directory(); }

  void run_workload(const std::stop_token& stop_token) {
    while (!stop_token.stop_requested()) {
      const uint64_t group_id = choose_group();
      Record record = choose_operation(group_id);
      if (!prepare_group(group_id) || !run_operation(group_id, record)) {
        // A dead mount stays dead for the descriptors that were opened on it.
        close_directory();
        std::this_thread::sleep_for(kRetryInterval);
      }
      sleep_randomly();
    }
  }

  void run_final_reads() {
    open_directory();
    for (const auto& entry :
         std::filesystem::directory_iterator(options_.test_directory)) {
      const uint64_t group_id = std::stoull(entry.path().filename());
      const auto read_paths = [&](Record::Kind kind, const auto& paths) {
        for (const std::string_view path : paths) {
          Record record;
          record.set_kind(kind);
          record.set_path(std::string(path));
          record.set_is_final(true);
          run_operation(group_id, record);
        }
      };
      read_paths(Record::LIST, kListedPaths);
      read_paths(Record::STAT, kFilePaths);
      read_paths(Record::READ, kFilePaths);
    }
  }

 private:
  int64_t get_time_ns() const {
    timespec time;
    clock_gettime(
        options_.uses_realtime_clock ? CLOCK_REALTIME : CLOCK_MONOTONIC, &time);
    return time.tv_sec * 1'000'000'000 + time.tv_nsec;
  }

  uint64_t draw_below(uint64_t limit) { return random_() % limit; }

  template <typename Paths>
  std::string choose_path(const Paths& paths) {
    return std::string(paths[draw_below(paths.size())]);
  }

  // Half of the delays are zero, so that calls also follow each other closely.
  void sleep_randomly() {
    if (draw_below(2) == 0) return;
    std::this_thread::sleep_for(
        std::chrono::microseconds(draw_below(options_.max_delay.count() + 1)));
  }

  // The groups are replaced one at a time, at the same moments on every node.
  uint64_t choose_group() {
    const uint64_t count = options_.concurrent_group_count;
    const uint64_t interval_ns =
        std::chrono::nanoseconds(options_.group_lifetime).count() / count;
    return get_time_ns() / interval_ns + draw_below(count);
  }

  void choose_write_flags(Record& record) {
    record.set_create(draw_below(3) > 0);
    record.set_exclusive(record.create() && draw_below(3) == 0);
    record.set_truncate(draw_below(4) == 0);
    record.set_append(draw_below(2) == 0);
    if (draw_below(3) == 0) record.mutable_fsync();
  }

  // Every second group is mostly read, because a file system need not cache
  // names that change all the time.
  Record::Kind choose_kind(uint64_t group_id) {
    const bool is_read_only = group_id % 2 == 1 && draw_below(25) > 0;
    while (true) {
      const auto kind = static_cast<Record::Kind>(kind_distribution_(random_));
      if (kind == Record::WRITE && options_.skips_large_writes &&
          get_chunk_size(group_id) > kMaxAtomicChunkSize)
        continue;
      if (!is_read_only || kind < Record::WRITE) return kind;
    }
  }

  Record choose_operation(uint64_t group_id) {
    Record record;
    const Record::Kind kind = choose_kind(group_id);
    record.set_kind(kind);
    const bool is_directory =
        kind == Record::MKDIR || kind == Record::RMDIR ||
        ((kind == Record::RENAME || kind == Record::STAT) &&
         draw_below(5) == 0);
    const auto choose_operand = [&] {
      return is_directory ? choose_path(kDirectoryPaths)
                          : choose_path(kFilePaths);
    };
    record.set_path(kind == Record::LIST ? choose_path(kListedPaths)
                                         : choose_operand());
    if (kind == Record::RENAME || kind == Record::LINK) {
      record.set_target_path(choose_operand());
    }
    if (kind == Record::WRITE || kind == Record::MKDIR ||
        kind == Record::CHMOD) {
      record.set_mode(S_IRWXU | draw_below(0100));
    }
    if (kind == Record::WRITE) choose_write_flags(record);
    return record;
  }

  void open_directory() {
    directory_ = open(options_.test_directory.c_str(), O_RDONLY | O_DIRECTORY);
  }

  void close_directory() {
    if (directory_ >= 0) close(std::exchange(directory_, -1));
  }

  // Returns false if the file system does not answer.
  bool prepare_group(uint64_t group_id) {
    if (directory_ < 0) {
      open_directory();
      created_group_ids_.clear();
    }
    if (directory_ < 0) return false;
    if (created_group_ids_.contains(group_id)) return true;
    if (mkdirat(directory_, std::to_string(group_id).c_str(), S_IRWXU) < 0 &&
        errno != EEXIST) {
      return false;
    }
    created_group_ids_.insert(group_id);
    return true;
  }

  // Returns false if the outcome is unknown.
  bool run_operation(uint64_t group_id, Record& record) {
    record.set_id(++last_id_);
    record.set_node(options_.node);
    const std::filesystem::path output_path =
        options_.output_directory /
        fmt::format("{}.{}.{}", group_id, options_.recorder_id, thread_index_);
    execute_operation({directory_, group_id, [this] { return get_time_ns(); },
                       [&] { append_record(output_path, record); },
                       [this] { sleep_randomly(); }},
                      record);
    return !has_unknown_outcome(record);
  }

  const RecorderOptions& options_;
  const uint64_t thread_index_;
  uint64_t last_id_;
  std::mt19937_64 random_;
  std::discrete_distribution<int> kind_distribution_{kKindWeights.begin(),
                                                     kKindWeights.end()};
  int directory_ = -1;
  std::set<uint64_t> created_group_ids_;
};

}  // namespace

void record_workload(const RecorderOptions& options,
                     const std::stop_token& stop_token) {
  umask(0);
  std::vector<std::future<void>> threads;
  threads.reserve(options.thread_count);
  for (int index = 0; index < options.thread_count; ++index) {
    threads.push_back(std::async(std::launch::async, [&, index] {
      RecorderThread(options, index).run_workload(stop_token);
    }));
  }
  for (std::future<void>& thread : threads) thread.get();
}

void record_final_reads(const RecorderOptions& options) {
  RecorderThread(options, 0).run_final_reads();
}

}  // namespace arenafs::history
