#include "history/report.h"

#include <fmt/format.h>

#include <atomic>
#include <cstring>
#include <future>
#include <map>
#include <set>
#include <thread>

#include "history/checker.h"
#include "history/namespace.h"
#include "history/record.h"

namespace arenafs::history {
namespace {

// Each thread holds one group in memory.
constexpr unsigned kMaxThreadCount = 8;

struct GroupReport {
  uint64_t group_id = 0;
  std::vector<std::filesystem::path> paths;
  uint64_t operation_count = 0;
  uint64_t unknown_outcome_count = 0;
  uint64_t visited_state_count = 0;
  std::map<std::string, uint64_t> result_counts;
  std::set<std::string> final_read_nodes;
  // Empty without a violation.
  std::string explanation;
};

std::string get_result_name(const Record& record) {
  for (const Call* call : get_calls(record)) {
    if (call->end_ns() == 0) return "killed";
    if (call->error() != 0) return strerrorname_np(call->error());
  }
  return "ok";
}

std::string format_verdict(uint64_t group_id, const GroupVerdict& verdict) {
  const Violation& violation = verdict.violations.front();
  const int64_t origin_ns = violation.records.front()->call().start_ns();
  std::string text = fmt::format(
      "{} {} in group {} at time_ns={}: {}", violation.promise,
      verdict.is_inconclusive ? "unproven (search limit)" : "violated",
      group_id, origin_ns, violation.summary);
  for (const Record* record : violation.records) {
    text += record == violation.records.front() ? "\n  > " : "\n    ";
    text += format_record(*record, origin_ns);
  }
  return text;
}

void check_group_files(const CheckOptions& options, GroupReport& report) {
  GroupHistory history{{},
                       get_chunk_size(report.group_id),
                       options.faults,
                       options.clock_uncertainty_ns};
  for (const auto& path : report.paths) read_records(path, history.records);
  report.operation_count = history.records.size();
  for (const Record& record : history.records) {
    if (has_unknown_outcome(record)) ++report.unknown_outcome_count;
    if (record.is_final()) report.final_read_nodes.insert(record.node());
    ++report.result_counts[Record::Kind_Name(record.kind()) + " " +
                           get_result_name(record)];
  }
  const GroupVerdict verdict = check_group(history);
  report.visited_state_count = verdict.visited_state_count;
  if (!verdict.violations.empty()) {
    report.explanation = format_verdict(report.group_id, verdict);
  }
}

std::vector<GroupReport> find_groups(const CheckOptions& options) {
  std::map<uint64_t, std::vector<std::filesystem::path>> paths;
  for (const auto& directory : options.input_directories) {
    for (const auto& entry : std::filesystem::directory_iterator(directory)) {
      paths[std::stoull(entry.path().filename())].push_back(entry.path());
    }
  }
  if (paths.empty()) throw std::runtime_error("the history is empty");
  std::vector<GroupReport> groups;
  groups.reserve(paths.size());
  for (auto& [group_id, group_paths] : paths) {
    std::ranges::sort(group_paths);
    groups.push_back({group_id, group_paths});
  }
  return groups;
}

nlohmann::json merge_reports(const std::vector<GroupReport>& groups) {
  GroupReport total;
  for (const GroupReport& group : groups) {
    total.operation_count += group.operation_count;
    total.unknown_outcome_count += group.unknown_outcome_count;
    total.visited_state_count += group.visited_state_count;
    for (const auto& [name, count] : group.result_counts) {
      total.result_counts[name] += count;
    }
    total.final_read_nodes.insert(group.final_read_nodes.begin(),
                                  group.final_read_nodes.end());
  }
  std::vector<std::string> violations;
  for (const GroupReport& group : groups) {
    if (!group.explanation.empty()) {
      violations.push_back(group.explanation);
    } else if (group.final_read_nodes != total.final_read_nodes) {
      violations.push_back(fmt::format(
          "P1 violated in group {}: at the end, only [{}] listed its directory",
          group.group_id, fmt::join(group.final_read_nodes, " ")));
    }
  }
  return {{"group_count", groups.size()},
          {"operation_count", total.operation_count},
          {"unknown_outcome_count", total.unknown_outcome_count},
          {"visited_state_count", total.visited_state_count},
          {"results", total.result_counts},
          {"final_read_nodes", total.final_read_nodes},
          {"violations", violations}};
}

}  // namespace

nlohmann::json check_history(const CheckOptions& options) {
  std::vector<GroupReport> groups = find_groups(options);
  std::atomic<size_t> next_index = 0;
  const auto check_groups = [&] {
    for (size_t index = next_index++; index < groups.size();
         index = next_index++) {
      check_group_files(options, groups[index]);
    }
  };
  std::vector<std::future<void>> threads(
      std::clamp(std::thread::hardware_concurrency(), 1U, kMaxThreadCount));
  for (auto& thread : threads) {
    thread = std::async(std::launch::async, check_groups);
  }
  for (auto& thread : threads) thread.get();
  return merge_reports(groups);
}

}  // namespace arenafs::history
