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
  for (int attempt_count = 1;; ++attempt_count) {
    Result<scrubber::CheckReport> report =
        co_await scrubber::check_metadata(access, /*should_verify_holes=*/true);
    if (!report.has_error() || attempt_count == kMaxAttemptCount) {
      co_return std::move(report);
    }
    co_await runtime.sleep_for(kRetryDelay);
  }
}

Result<void> run_fsck(AdminClient& client) {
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
  fmt::print(
      "log_index={} inode_count={} extent_count={} compared_replica_count={} "
      "discardable_bytes={}\n",
      report.log_index, report.inode_count, report.extent_count,
      client.get_config().metadata_servers.size() -
          report.skipped_replicas.size(),
      orphaned_bytes);
  for (const std::string& replica : report.skipped_replicas) {
    fmt::print(stderr, "arenafs: did not compare the replica {}\n", replica);
  }
  for (const std::string& violation : report.violations) {
    fmt::print("violation: {}\n", format_json(violation));
  }
  if (report.violations.empty() && report.data_finding_count == 0) {
    fmt::print("clean\n");
    return {};
  }
  return make_error(ErrorCode::kFailedPrecondition,
                    "not clean: violation_count={}, and finding_count={} in "
                    "file data (see 'arenafs scrub findings')",
                    report.violations.size(), report.data_finding_count);
}

}  // namespace

void add_fsck_command(CLI::App& app) {
  set_admin_action(
      *app.add_subcommand("fsck", "Check the metadata, online and read-only"),
      run_fsck);
}

}  // namespace arenafs
