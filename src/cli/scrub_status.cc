#include "cli/scrub_status.h"

#include <absl/strings/ascii.h>
#include <absl/strings/str_join.h>
#include <absl/time/time.h>

#include <algorithm>
#include <cmath>
#include <tuple>

#include "cli/text_output.h"

namespace arenafs {
namespace {

std::string get_state_name(const proto::ScrubStatus& status) {
  if (status.is_paused()) return "paused";
  return status.pass_id() == status.completed_pass_id() ? "idle" : "running";
}

Json describe_time(bool is_present, const proto::Timestamp& time) {
  return is_present ? Json(format_timestamp(time)) : Json();
}

Json describe_finding(const proto::Finding& finding) {
  Json json = {
      {"path", nullptr},
      {"offset", finding.offset()},
      {"length", finding.length()},
      {"kind", absl::AsciiStrToLower(proto::DamageKind_Name(finding.kind()))},
      {"time", format_timestamp(finding.time())},
      {"lun_id", to_integer(get_lun_id(finding.address()))},
      {"lun_offset", get_lun_offset(finding.address())}};
  set_path_field(json, "path", finding.path());
  return json;
}

}  // namespace

Json describe_scrub_status(const proto::ScrubStatus& status) {
  return {{"state", get_state_name(status)},
          {"scrubbers", status.scrubber_names()},
          {"bytes_per_second", status.bytes_per_second()},
          {"interval_seconds", status.interval_seconds()},
          {"pass_id", status.pass_id()},
          {"completed_pass_count", status.completed_pass_count()},
          {"start_time",
           describe_time(status.has_start_time(), status.start_time())},
          {"end_time", describe_time(status.has_end_time(), status.end_time())},
          {"total_bytes", status.total_bytes()},
          {"verified_bytes", status.verified_bytes()},
          {"remaining_seconds", status.has_remaining_seconds()
                                    ? Json(status.remaining_seconds())
                                    : Json()},
          {"pending_lun_ids", status.pending_lun_ids()},
          {"is_check_pending", status.is_check_pending()},
          {"reclaimed_bytes", status.reclaimed_bytes()},
          {"finding_count", status.finding_count()},
          {"is_finding_table_full", status.is_finding_table_full()}};
}

std::string format_scrub_progress(const proto::ScrubStatus& status) {
  const double fraction = status.pending_lun_ids().empty()
                              ? 1
                              : static_cast<double>(status.verified_bytes()) /
                                    std::max<double>(status.total_bytes(), 1);
  std::string text =
      fmt::format("{}: {:.1f}%, verified {} of {}", get_state_name(status),
                  100 * fraction, format_byte_count(status.verified_bytes()),
                  format_byte_count(status.total_bytes()));
  if (status.has_remaining_seconds()) {
    text += fmt::format(", time left {}",
                        absl::FormatDuration(absl::Seconds(
                            std::ceil(status.remaining_seconds()))));
  }
  if (status.is_check_pending()) text += ", metadata check pending";
  return text;
}

std::string format_scrub_status(const proto::ScrubStatus& status) {
  const uint64_t rate = status.bytes_per_second();
  return fmt::format(
      "Pass:       {}\n"
      "Started:    {}\n"
      "LUNs left:  {}\n"
      "Completed:  {} passes, the last at {}\n"
      "Findings:   {}{}\n"
      "Reclaimed:  {}\n"
      "Cap:        {}\n"
      "Interval:   {} s\n"
      "Scrubbers:  {}\n",
      format_scrub_progress(status),
      status.has_start_time() ? format_timestamp(status.start_time()) : "-",
      status.pending_lun_ids().empty()
          ? "none"
          : absl::StrJoin(status.pending_lun_ids(), " "),
      status.completed_pass_count(),
      status.has_end_time() ? format_timestamp(status.end_time()) : "-",
      status.finding_count(),
      status.is_finding_table_full() ? " (now one range per extent)" : "",
      format_byte_count(status.reclaimed_bytes()),
      rate == 0 ? "none" : format_byte_count(rate) + "/s",
      status.interval_seconds(),
      status.scrubber_names().empty()
          ? "none is live"
          : absl::StrJoin(status.scrubber_names(), " "));
}

Json describe_findings(proto::FindingPage findings) {
  std::sort(findings.mutable_findings()->begin(),
            findings.mutable_findings()->end(),
            [](const proto::Finding& left, const proto::Finding& right) {
              return std::forward_as_tuple(left.path(), left.offset()) <
                     std::forward_as_tuple(right.path(), right.offset());
            });
  Json list = Json::array();
  for (const proto::Finding& finding : findings.findings()) {
    list.push_back(describe_finding(finding));
  }
  for (const std::string& violation : findings.violations()) {
    list.push_back({{"path", "/"},
                    {"offset", 0},
                    {"length", 0},
                    {"kind", "metadata"},
                    {"time", format_timestamp(findings.check_time())},
                    {"detail", violation}});
  }
  return list;
}

}  // namespace arenafs
