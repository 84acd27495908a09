#pragma once

#include <absl/random/distributions.h>

#include <map>
#include <random>
#include <string>
#include <string_view>

#include "bench/histogram.h"
#include "client/client.h"
#include "tests/member_bench/file_tree.h"
#include "tests/member_bench/options.h"
#include "tests/member_bench/unwritten_files.h"

namespace arenafs::member_bench {

// The results of one runtime, or of all.
struct Statistics {
  void add_statistics(const Statistics& other);
  void record_error(const Error& error);
  void record_wrong_result(const std::string& message);

  // By the name of the call, which is a string literal.
  std::map<std::string_view, bench::Histogram> latencies;
  // Of all calls, by the second in which they were due.
  std::map<int64_t, bench::Histogram> latencies_by_second;
  uint64_t error_count = 0;
  uint64_t wrong_result_count = 0;
  // The first few.
  std::vector<std::string> messages;
};

// What all runtimes share. Constant while workers run.
struct Plan {
  Options options;
  Config config;
  Key cluster_key{};
  FileTree tree;
  // Calls count if they are due within this interval.
  TimePoint start_time;
  TimePoint end_time;
};

struct Member {
  Member(Runtime& runtime, const Plan& plan, uint64_t member_index);

  const uint64_t index;
  const std::string name;
  Client client;
  // Only for ExtentMode::kUnwritten.
  std::optional<UnwrittenFiles> unwritten_files;
  InodeId output_directory_id{};
  // Another member of the same runtime, if it has one, that checks results.
  Member* verifier = this;
};

// One sequence of calls. In an open loop they are due at Poisson times, and
// their latency counts from that time even if the previous call was late.
class Worker {
 public:
  Worker(Runtime& runtime, const Plan& plan, Statistics& statistics,
         Member& member, uint64_t index);

  void use_closed_loop() { calls_per_second_ = 0; }
  bool is_finished() const {
    return runtime.get_time() >= plan.end_time || due_time_ >= plan.end_time;
  }
  // Returns a number below `bound`.
  uint64_t draw_index(uint64_t bound) {
    return absl::Uniform<uint64_t>(random_, 0, bound);
  }

  // As draw_index(), but with probability `hot_share` among the lowest 1%.
  uint64_t draw_skewed_index(uint64_t bound) {
    const bool is_hot = absl::Bernoulli(random_, plan.options.hot_share);
    return draw_index(is_hot ? bound / 100 + 1 : bound);
  }

  // Awaits `call` when it is due, and records its latency under `name`.
  template <typename T>
  Task<T> measure_call(std::string_view name, Task<T> call) {
    if (advance_due_time()) co_await runtime.sleep_until(due_time_);
    T result = co_await call;
    record_latency(name);
    co_return std::move(result);
  }

  Runtime& runtime;
  const Plan& plan;
  Statistics& statistics;
  Member& member;
  // Within the member.
  const uint64_t index;

 private:
  // Returns whether the next call must wait.
  bool advance_due_time();
  void record_latency(std::string_view name);

  std::mt19937_64 random_{std::random_device()()};
  double calls_per_second_;
  TimePoint due_time_;
};

}  // namespace arenafs::member_bench
