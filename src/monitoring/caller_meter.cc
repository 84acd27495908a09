#include "monitoring/caller_meter.h"

#include <fmt/core.h>

#include <algorithm>
#include <fstream>
#include <vector>

#include "base/units.h"
#include "system/process_id.h"

namespace arenafs {
namespace {

constexpr size_t kMaxReportedCallerCount = 8;
// Each can cost one read of /proc per report.
constexpr size_t kMaxResolvedThreadCount = 64;
// Bounds the memory of a mount that sends no reports. Later threads count for
// their users alone.
constexpr size_t kMaxThreadCount = 16384;

template <typename Map>
auto list_busiest(const Map& map, size_t max_count) {
  std::vector<std::pair<typename Map::key_type, CallerMeter::Counts>> entries(
      std::min(map.size(), max_count));
  std::partial_sort_copy(map.begin(), map.end(), entries.begin(), entries.end(),
                         [](const auto& left, const auto& right) {
                           return left.second.get_cost() >
                                  right.second.get_cost();
                         });
  return entries;
}

proto::CallerActivity describe_caller(uid_t uid,
                                      const CallerMeter::Counts& counts) {
  proto::CallerActivity caller;
  caller.set_uid(uid);
  caller.set_operation_count(counts.operation_count);
  caller.set_read_bytes(counts.read_bytes);
  caller.set_written_bytes(counts.written_bytes);
  return caller;
}

}  // namespace

void CallerMeter::Counts::operator+=(const Counts& other) {
  operation_count += other.operation_count;
  read_bytes += other.read_bytes;
  written_bytes += other.written_bytes;
}

uint64_t CallerMeter::Counts::get_cost() const {
  return operation_count * 32 * kKiB + read_bytes + written_bytes;
}

void CallerMeter::add_counts(pid_t thread_id, uid_t uid, const Counts& counts) {
  if (thread_id == 0) return;
  const bool is_full = thread_counts_.size() >= kMaxThreadCount;
  thread_counts_[{is_full ? 0 : thread_id, uid}] += counts;
}

void CallerMeter::take_report(proto::MemberActivity& activity) {
  absl::flat_hash_map<uid_t, Counts> user_counts;
  for (const auto& [thread, counts] : thread_counts_)
    user_counts[thread.second] += counts;
  for (const auto& [uid, counts] :
       list_busiest(user_counts, kMaxReportedCallerCount)) {
    *activity.add_users() = describe_caller(uid, counts);
  }

  // The threads that have exited share the process ID zero.
  absl::flat_hash_map<Caller, Counts> process_counts;
  for (const auto& [thread, counts] :
       list_busiest(thread_counts_, kMaxResolvedThreadCount)) {
    process_counts[{read_process_id(thread.first), thread.second}] += counts;
  }
  for (const auto& [process, counts] :
       list_busiest(process_counts, kMaxReportedCallerCount)) {
    proto::CallerActivity& caller = *activity.add_processes();
    caller = describe_caller(process.second, counts);
    caller.set_pid(process.first);
    std::ifstream name_file(fmt::format("/proc/{}/comm", process.first));
    std::getline(name_file, *caller.mutable_command());
  }
  thread_counts_.clear();
}

}  // namespace arenafs
