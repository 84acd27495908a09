#include "cli/admin_client.h"
#include "cli/commands.h"
#include "scrubber/admin_access.h"
#include "scrubber/metadata_check.h"

namespace arenafs {
namespace {

// A replica or a block server may be restarting.
constexpr int kMaxAttemptCount = 3;
constexpr Duration kRetryDelay = 500ms;

Task<Result<scrubber::CheckReport>> check_with_retries(
    Runtime& runtime, const Config& config, const Credentials& credentials) {
  scrubber::AdminAccess access(runtime, config, credentials);
  const scrubber::CheckOptions options{.should_verify_holes = true};
  for (int attempt_count = 1;; ++attempt_count) {
    Result<scrubber::CheckReport> report =
        co_await scrubber::check_metadata(access, options);
    if (!report.has_error() || attempt_count == kMaxAttemptCount) {
      co_return std::move(report);
    }
    co_await runtime.sleep_for(kRetryDelay);
  }
}

void print_report(const Json& report) {
  const char* separator = "";
  for (const char* key : {"log_index", "inode_count", "extent_count",
                          "compared_replica_count", "discardable_bytes"}) {
    fmt::print("{}{}={}", std::exchange(separator, " "), key,
               report.at(key).dump());
  }
  fmt::print("\n");
  for (const Json& violation : report.at("violations")) {
    fmt::print("violation: {}\n", format_json(violation));
  }
  if (report.at("is_clean")) fmt::print("clean\n");
}

Result<void> run_fsck(AdminClient& client, bool is_json) {
  // Fails early, and describes the replicas, if there is no leader.
  proto::MetadataRequest request;
  request.mutable_scrub()->mutable_get_status();
  RETURN_IF_ERROR(client.call_leader(request));

  SystemRuntime& runtime = client.get_runtime();
  ASSIGN_OR_RETURN(const scrubber::CheckReport report,
                   runtime.run(check_with_retries(runtime, client.get_config(),
                                                  client.get_credentials())));
  uint64_t orphaned_bytes = 0;
  for (const scrubber::ArenaOrphans& arena : report.orphans) {
    orphaned_bytes += arena.written_ranges.get_total_length();
  }
  for (const std::string& replica : report.skipped_replicas) {
    fmt::print(stderr, "arenafs: did not compare the replica {}\n", replica);
  }
  const bool is_clean =
      report.violations.empty() && report.data_finding_count == 0;
  const Json json = {{"is_clean", is_clean},
                     {"log_index", report.log_index},
                     {"inode_count", report.inode_count},
                     {"extent_count", report.extent_count},
                     {"compared_replica_count", report.compared_replica_count},
                     {"skipped_replicas", report.skipped_replicas},
                     {"discardable_bytes", orphaned_bytes},
                     {"violations", report.violations},
                     {"finding_count", report.data_finding_count}};
  if (is_json) {
    fmt::print("{}\n", format_json(json));
  } else {
    print_report(json);
  }
  if (is_clean) return {};
  return make_error(ErrorCode::kFailedPrecondition,
                    "not clean: violation_count={}, and finding_count={} in "
                    "file data (see 'arenafs scrub findings')",
                    report.violations.size(), report.data_finding_count);
}

}  // namespace

void add_fsck_command(CLI::App& app) {
  set_report_action(
      *app.add_subcommand("fsck", "Check the metadata, online and read-only"),
      run_fsck);
}

}  // namespace arenafs
