#include "tests/member_bench/worker.h"

namespace arenafs::member_bench {
namespace {

constexpr size_t kMaxMessageCount = 10;

void add_message(std::vector<std::string>& messages,
                 const std::string& message) {
  if (messages.size() < kMaxMessageCount) messages.push_back(message);
}

}  // namespace

void Statistics::add_statistics(const Statistics& other) {
  for (const auto& [name, histogram] : other.latencies) {
    latencies[name].add_samples(histogram);
  }
  for (const auto& [second, histogram] : other.latencies_by_second) {
    latencies_by_second[second].add_samples(histogram);
  }
  error_count += other.error_count;
  wrong_result_count += other.wrong_result_count;
  for (const std::string& message : other.messages) {
    add_message(messages, message);
  }
}

void Statistics::record_error(const Error& error) {
  ++error_count;
  add_message(messages, error.message);
}

void Statistics::record_wrong_result(const std::string& message) {
  ++wrong_result_count;
  add_message(messages, message);
}

Member::Member(Runtime& runtime, const Plan& plan, uint64_t member_index)
    : index(member_index),
      name(fmt::format("{}-{}", plan.options.name_prefix, member_index)),
      client(runtime, plan.config,
             derive_credentials(plan.cluster_key, plan.config.volume_id,
                                {Role::kMount, name})) {
  if (plan.options.extent_mode != ExtentMode::kUnwritten) return;
  unwritten_files.emplace(
      runtime, plan.config,
      derive_credentials(plan.cluster_key, plan.config.volume_id,
                         {Role::kMount, name + "-unwritten"}));
}

Worker::Worker(Runtime& runtime, const Plan& plan, Statistics& statistics,
               Member& member, uint64_t index)
    : runtime(runtime),
      plan(plan),
      statistics(statistics),
      member(member),
      index(index),
      calls_per_second_(plan.options.calls_per_second /
                        static_cast<double>(plan.options.member_count *
                                            plan.options.worker_count)),
      due_time_(runtime.get_time()) {}

bool Worker::advance_due_time() {
  const TimePoint now = runtime.get_time();
  if (calls_per_second_ == 0 || is_finished()) {
    due_time_ = now;
    return false;
  }
  const bench::Seconds interval(absl::Exponential(random_, calls_per_second_));
  due_time_ =
      std::min(plan.end_time,
               due_time_ + std::chrono::duration_cast<Duration>(interval));
  return due_time_ > now;
}

void Worker::record_latency(std::string_view name) {
  if (due_time_ < plan.start_time || due_time_ >= plan.end_time) return;
  const Duration latency = runtime.get_time() - due_time_;
  statistics.latencies[name].add_sample(latency);
  statistics.latencies_by_second[(due_time_ - plan.start_time) / 1s].add_sample(
      latency);
}

}  // namespace arenafs::member_bench
