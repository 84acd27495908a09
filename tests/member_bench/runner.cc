#include "tests/member_bench/runner.h"

#include <barrier>
#include <deque>
#include <thread>

#include "base/counter.h"
#include "cli/key_file.h"
#include "system/system_runtime.h"
#include "tests/member_bench/workloads.h"

namespace arenafs::member_bench {
namespace {

constexpr Duration kJoinTimeout = 60s;

struct Workload {
  std::string_view name;
  Task<Result<void>> (*run_worker)(Worker&);
  bool needs_files = false;
  bool has_output = false;
};

constexpr std::array kWorkloads = {
    Workload{"populate", run_populate},
    Workload{"lookups", run_lookups, /*needs_files=*/true},
    Workload{"mutations", run_mutations, false, /*has_output=*/true},
    Workload{"mix", run_mix, /*needs_files=*/true, /*has_output=*/true},
    Workload{"poll", run_poll, false, /*has_output=*/true},
};

// The counters of the client library, for all members.
struct Sample {
  TimePoint time;
  uint64_t query_count = get_counter("client.query");
  uint64_t mutation_count = get_counter("client.mutation");
  uint64_t cache_hit_count = get_counter("client.cache_hit");
};

Duration to_duration(double seconds) {
  return std::chrono::duration_cast<Duration>(bench::Seconds(seconds));
}

// The members of one runtime. All groups pass through each phase together.
class MemberGroup {
 public:
  MemberGroup(const Plan& plan, const Workload& workload, uint64_t group_index)
      : plan_(plan), workload_(workload) {
    for (uint64_t index = group_index; index < plan.options.member_count;
         index += plan.options.runtime_count) {
      members_.emplace_back(runtime, plan, index);
    }
    for (size_t index = 0; index < members_.size(); ++index) {
      members_[index].verifier = &members_[(index + 1) % members_.size()];
    }
  }

  Task<void> run_phases(std::barrier<>& barrier) {
    const auto wait_for_groups = [&] { barrier.arrive_and_wait(); };
    co_await run_on_members(&MemberGroup::prepare_member);
    co_await runtime.run_blocking(wait_for_groups);
    // The main thread sets the times of the plan.
    co_await runtime.run_blocking(wait_for_groups);
    co_await run_on_members(&MemberGroup::run_workers);
    is_finished = true;
    co_await runtime.run_blocking(wait_for_groups);
    co_await run_on_members(&MemberGroup::remove_member);
  }

  SystemRuntime runtime;
  Statistics statistics;
  std::atomic<bool> is_finished = false;

 private:
  Task<void> run_and_record(std::vector<Task<Result<void>>> tasks) {
    const std::vector<Result<void>> results =
        co_await collect_all(runtime, std::move(tasks));
    for (const Result<void>& result : results) {
      if (result.has_error()) statistics.record_error(result.get_error());
    }
  }

  Task<void> run_on_members(Task<Result<void>> (MemberGroup::*step)(Member&)) {
    std::vector<Task<Result<void>>> tasks;
    for (Member& member : members_) tasks.push_back((this->*step)(member));
    return run_and_record(std::move(tasks));
  }

  bool is_polling() const { return workload_.run_worker == run_poll; }

  Task<Result<void>> prepare_member(Member& member) {
    CO_RETURN_IF_ERROR(co_await member.client.wait_until_live(
        runtime.get_time() + kJoinTimeout));
    if (!workload_.has_output) co_return {};
    const std::string name =
        is_polling() ? plan_.options.name_prefix + "-polled" : member.name;
    CO_ASSIGN_OR_RETURN(
        member.output_directory_id,
        co_await open_directory(member.client, plan_.tree.root_id, name));
    co_return co_await remove_output(member);
  }

  Task<Result<void>> remove_output(Member& member) {
    if (!workload_.has_output || (is_polling() && member.index > 0)) {
      co_return {};
    }
    co_return co_await remove_entries(member.client,
                                      member.output_directory_id);
  }

  Task<Result<void>> run_workers(Member& member) {
    std::deque<Worker> workers;
    std::vector<Task<Result<void>>> tasks;
    for (uint64_t index = 0; index < plan_.options.worker_count; ++index) {
      tasks.push_back(workload_.run_worker(
          workers.emplace_back(runtime, plan_, statistics, member, index)));
    }
    co_await run_and_record(std::move(tasks));
    co_return {};
  }

  Task<Result<void>> remove_member(Member& member) {
    CO_RETURN_IF_ERROR(co_await remove_output(member));
    if (member.unwritten_files) {
      CO_RETURN_IF_ERROR(co_await member.unwritten_files->leave());
    }
    co_return co_await member.client.leave();
  }

  const Plan& plan_;
  const Workload& workload_;
  std::deque<Member> members_;
};

// Loads the tree, after it has stored `file_count` if that is not zero.
Task<Result<void>> update_tree(Runtime& runtime, Client& client, FileTree& tree,
                               uint64_t file_count) {
  CO_RETURN_IF_ERROR(
      co_await client.wait_until_live(runtime.get_time() + kJoinTimeout));
  if (file_count > 0) {
    CO_RETURN_IF_ERROR(co_await store_file_count(client, tree, file_count));
  }
  Result<FileTree> loaded = co_await load_file_tree(client);
  CO_RETURN_IF_ERROR(co_await client.leave());
  CO_ASSIGN_OR_RETURN(tree, std::move(loaded));
  co_return {};
}

Result<void> run_tree_update(Plan& plan, uint64_t file_count) {
  SystemRuntime runtime;
  Client client(
      runtime, plan.config,
      derive_credentials(plan.cluster_key, plan.config.volume_id,
                         {Role::kMount, plan.options.name_prefix + "-tree"}));
  return runtime.run(update_tree(runtime, client, plan.tree, file_count));
}

// Samples once per second, from the start of the measurement to its end.
std::vector<Sample> collect_samples(const Plan& plan,
                                    const std::deque<MemberGroup>& groups) {
  const Runtime& clock = groups.front().runtime;
  std::this_thread::sleep_for(plan.start_time - clock.get_time());
  std::vector<Sample> samples{{clock.get_time()}};
  while (true) {
    std::this_thread::sleep_for(5ms);
    const TimePoint now = clock.get_time();
    const bool is_last =
        now >= plan.end_time ||
        std::all_of(groups.begin(), groups.end(),
                    [](const auto& group) { return group.is_finished.load(); });
    if (is_last || now >= plan.start_time + 1s * samples.size()) {
      samples.push_back({now});
    }
    if (is_last) return samples;
  }
}

Json describe_latency(const bench::Histogram& histogram, double seconds) {
  const auto get_milliseconds = [&](double fraction) {
    return std::round(1e6 * histogram.get_quantile(fraction).count()) / 1e3;
  };
  return {{"per_second",
           std::lround(static_cast<double>(histogram.get_sample_count()) /
                       seconds)},
          {"p50_ms", get_milliseconds(0.5)},
          {"p99_ms", get_milliseconds(0.99)},
          {"max_ms", get_milliseconds(1)}};
}

Json make_report(const Options& options, const Statistics& statistics,
                 const std::vector<Sample>& samples) {
  const Sample& first = samples.front();
  const Sample& last = samples.back();
  const double seconds = bench::Seconds(last.time - first.time).count();
  const auto get_rate = [&](uint64_t Sample::*count) {
    return std::lround(static_cast<double>(last.*count - first.*count) /
                       seconds);
  };
  const int64_t mutation_rate = get_rate(&Sample::mutation_count);
  const int64_t store_rate = get_rate(&Sample::query_count) + mutation_rate;

  Json calls = Json::object();
  bench::Histogram all_calls;
  for (const auto& [name, histogram] : statistics.latencies) {
    calls[std::string(name)] = describe_latency(histogram, seconds);
    all_calls.add_samples(histogram);
  }
  calls["all"] = describe_latency(all_calls, seconds);
  Json timeline = Json::array();
  for (size_t index = 1; index < samples.size(); ++index) {
    timeline.push_back(
        samples[index].query_count - samples[index - 1].query_count +
        samples[index].mutation_count - samples[index - 1].mutation_count);
  }
  Json p99_timeline = Json::array();
  for (const auto& [second, histogram] : statistics.latencies_by_second) {
    p99_timeline[second] = describe_latency(histogram, 1)["p99_ms"];
  }
  return {{"workload", options.workload},
          {"members", options.member_count},
          {"seconds", seconds},
          {"store_operations_per_second", store_rate},
          {"mutations_per_second", mutation_rate},
          {"mutation_share", static_cast<double>(mutation_rate) /
                                 std::max<double>(1, store_rate)},
          {"cache_hits_per_second", get_rate(&Sample::cache_hit_count)},
          {"calls", calls},
          {"store_operations_by_second", timeline},
          {"p99_ms_by_second", p99_timeline},
          {"fence_count", get_counter("client.fenced").load()},
          {"error_count", statistics.error_count},
          {"wrong_result_count", statistics.wrong_result_count},
          {"messages", statistics.messages}};
}

}  // namespace

std::vector<std::string> list_workload_names() {
  std::vector<std::string> names;
  names.reserve(kWorkloads.size());
  for (const Workload& workload : kWorkloads) names.emplace_back(workload.name);
  return names;
}

Result<Json> run_benchmark(const Config& config, const Options& options) {
  const Workload& workload = *std::find_if(
      kWorkloads.begin(), kWorkloads.end(),
      [&](const Workload& entry) { return entry.name == options.workload; });
  const bool is_populating = workload.run_worker == run_populate;
  Plan plan{options, config};
  plan.options.runtime_count =
      std::min(options.runtime_count, options.member_count);
  ASSIGN_OR_RETURN(plan.cluster_key, load_cluster_key(config));
  RETURN_IF_ERROR(run_tree_update(plan, /*file_count=*/0));
  if (workload.needs_files && plan.tree.file_count == 0) {
    return make_error(ErrorCode::kFailedPrecondition,
                      "workload={} needs files: run populate first",
                      workload.name);
  }

  std::barrier<> barrier(static_cast<int64_t>(plan.options.runtime_count) + 1);
  std::deque<MemberGroup> groups;
  std::vector<std::jthread> threads;
  for (uint64_t index = 0; index < plan.options.runtime_count; ++index) {
    threads.emplace_back(
        [&barrier, &group = groups.emplace_back(plan, workload, index)] {
          group.runtime.run(group.run_phases(barrier));
        });
  }
  barrier.arrive_and_wait();
  plan.start_time = groups.front().runtime.get_time() +
                    to_duration(is_populating ? 0 : options.warmup_seconds);
  plan.end_time = is_populating
                      ? kNoDeadline
                      : plan.start_time + to_duration(options.duration_seconds);
  barrier.arrive_and_wait();
  const std::vector<Sample> samples = collect_samples(plan, groups);
  barrier.arrive_and_wait();
  threads.clear();

  Statistics statistics;
  for (const MemberGroup& group : groups) {
    statistics.add_statistics(group.statistics);
  }
  if (is_populating && statistics.error_count == 0 &&
      options.file_count > plan.tree.file_count) {
    RETURN_IF_ERROR(run_tree_update(plan, options.file_count));
  }
  return make_report(options, statistics, samples);
}

}  // namespace arenafs::member_bench
