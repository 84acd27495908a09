#include "bench/report.h"

#include <fmt/format.h>

#include <cstring>

namespace arenafs::bench {
namespace {

using Timeline = std::map<int64_t, Totals>;

double to_milliseconds(Seconds seconds) { return seconds.count() * 1e3; }

Totals sum_timeline(const Timeline& timeline) {
  Totals sum;
  for (const auto& entry : timeline) sum.add_totals(entry.second);
  return sum;
}

Report describe_totals(const Totals& totals) {
  const Histogram& latencies = totals.latencies;
  return {
      {"operation_count", latencies.get_sample_count()},
      {"dropped_count", totals.dropped_count},
      {"error_count", totals.error_count},
      {"wrong_byte_count", totals.wrong_byte_count},
      {"stale_result_count", totals.traffic.stale_result_count},
      {"read_byte_count", totals.traffic.read_byte_count},
      {"written_byte_count", totals.traffic.written_byte_count},
      {"metadata_call_count", totals.traffic.metadata_call_count},
      {"p50_ms", to_milliseconds(latencies.get_quantile(0.5))},
      {"p99_ms", to_milliseconds(latencies.get_quantile(0.99))},
      {"p999_ms", to_milliseconds(latencies.get_quantile(0.999))},
      {"max_ms", to_milliseconds(latencies.get_quantile(1))},
  };
}

// Includes the seconds in which no operation ended.
Report describe_timeline(Timeline timeline) {
  Report entries = Report::array();
  if (timeline.empty()) return entries;
  const int64_t last_second = timeline.rbegin()->first;
  for (int64_t second = timeline.begin()->first; second <= last_second;
       ++second) {
    entries.push_back({{"second", second}});
    entries.back().update(describe_totals(timeline[second]));
  }
  return entries;
}

Report describe_figures(const Timeline& timeline, Seconds active_time,
                        Seconds longest_stall) {
  const Totals totals = sum_timeline(timeline);
  const TrafficCounters& traffic = totals.traffic;
  const auto get_rate = [&](uint64_t count) {
    return count == 0 ? 0 : static_cast<double>(count) / active_time.count();
  };
  Report figures = {
      {"operations_per_second", get_rate(totals.latencies.get_sample_count())},
      {"gigabytes_per_second",
       get_rate(traffic.read_byte_count + traffic.written_byte_count) / 1e9},
      {"metadata_calls_per_second", get_rate(traffic.metadata_call_count)},
      {"longest_stall_ms", to_milliseconds(longest_stall)},
  };
  figures.update(describe_totals(totals));
  figures["timeline"] = describe_timeline(timeline);
  return figures;
}

Report describe_phase(const PhaseMeasurements& phase, const Options& options) {
  Timeline timeline;
  Report mounts = Report::object();
  for (const auto& [mount_index, mount] : phase.mounts) {
    for (const auto& [second, totals] : mount.timeline) {
      timeline[second].add_totals(totals);
    }
    mounts[options.mount_points[mount_index]] = describe_figures(
        mount.timeline, phase.active_time, mount.longest_stall);
  }
  Report figures = {{"active_seconds", phase.active_time.count()}};
  figures.update(
      describe_figures(timeline, phase.active_time, phase.longest_stall));
  figures["mounts"] = std::move(mounts);
  return figures;
}

Report describe_failures(const std::vector<PhaseMeasurements>& phases,
                         const Options& options) {
  Totals totals;
  std::map<std::string, uint64_t> counts_by_errno;
  std::map<std::string, uint64_t> counts_by_mount;
  std::vector<std::string> messages;
  for (const PhaseMeasurements& phase : phases) {
    messages.insert(messages.end(), phase.error_messages.begin(),
                    phase.error_messages.end());
    for (const auto& [mount_index, mount] : phase.mounts) {
      totals.add_totals(sum_timeline(mount.timeline));
      for (const auto& [number, count] : mount.error_counts_by_number) {
        const char* const name = strerrorname_np(number);
        counts_by_errno[name != nullptr ? name : std::to_string(number)] +=
            count;
        counts_by_mount[options.mount_points[mount_index]] += count;
      }
    }
  }
  return {{"error_count", totals.error_count},
          {"wrong_byte_count", totals.wrong_byte_count},
          {"stale_result_count", totals.traffic.stale_result_count},
          {"errors_by_errno", counts_by_errno},
          {"errors_by_mount", counts_by_mount},
          {"error_messages", messages}};
}

}  // namespace

Report make_report(const std::string& workload, const Runner& runner) {
  const Options& options = runner.get_options();
  const std::vector<PhaseMeasurements> phases = runner.get_measurements();
  Report report = {
      {"workload", workload},
      {"run_id", runner.get_run_id()},
      {"seed", options.seed},
      {"mount_count", options.mount_points.size()},
      {"threads_per_mount", options.threads_per_mount},
      {"start_unix_seconds",
       Seconds(runner.get_start_time().time_since_epoch()).count()},
      {"is_interrupted", Runner::is_interrupted()},
  };
  report.update(describe_failures(phases, options));
  report["phases"] = Report::object();
  for (const PhaseMeasurements& phase : phases) {
    report["phases"][phase.name] = describe_phase(phase, options);
  }
  return report;
}

bool is_successful(const Report& report) {
  return report["error_count"] == 0 && report["wrong_byte_count"] == 0 &&
         report["stale_result_count"] == 0;
}

std::string format_json(const Report& report) {
  return report.dump(-1, ' ', false, Report::error_handler_t::replace);
}

std::string format_text(const Report& report) {
  std::string text = fmt::format("{}: {} mounts, {} threads each\n",
                                 report["workload"].get<std::string>(),
                                 format_json(report["mount_count"]),
                                 format_json(report["threads_per_mount"]));
  for (const auto& phase : report["phases"].items()) {
    if (phase.key() == "setup" || phase.key() == "cleanup") continue;
    const auto get_figure = [&](const char* name) {
      return phase.value()[name].get<double>();
    };
    text += fmt::format(
        "  {}: {:.0f} in {:.1f} s, {:.1f}/s, {:.2f} GB/s, {:.0f} dropped\n"
        "    p50 {:.2f} ms, p99 {:.2f} ms, p99.9 {:.2f} ms, longest stall "
        "{:.1f} ms\n",
        phase.key(), get_figure("operation_count"),
        get_figure("active_seconds"), get_figure("operations_per_second"),
        get_figure("gigabytes_per_second"), get_figure("dropped_count"),
        get_figure("p50_ms"), get_figure("p99_ms"), get_figure("p999_ms"),
        get_figure("longest_stall_ms"));
  }
  text += fmt::format("  {} errors, {} wrong bytes, {} stale results",
                      format_json(report["error_count"]),
                      format_json(report["wrong_byte_count"]),
                      format_json(report["stale_result_count"]));
  if (report["error_count"] != 0) {
    text += fmt::format("\n    by errno: {}\n    by mount: {}",
                        format_json(report["errors_by_errno"]),
                        format_json(report["errors_by_mount"]));
  }
  for (const Report& message : report["error_messages"]) {
    text += "\n    " + format_json(message);
  }
  return text;
}

}  // namespace arenafs::bench
