#include "bench/inputs.h"
#include "bench/output_directory.h"
#include "bench/workloads.h"

namespace arenafs::bench {
namespace {

constexpr uint64_t kFileSize = 4 * kKibibyte;

}  // namespace

void run_hot_directory(Runner& runner) {
  const Options& options = runner.get_options();
  OutputDirectory output(runner, "hot-directory", options.retained_entry_count);
  if (options.is_prepare_only ||
      !create_directories(runner, {output.get_path()}))
    return;

  const auto create_file = [&](const OperationContext& context) {
    output.add_file(context, kFileSize, WritePattern::kLargeWrites,
                    /*is_renamed=*/false);
    return Outcome::kCompleted;
  };
  const auto list_files = [&](const OperationContext& context) {
    if (Clock::now() - context.scheduled_time > Seconds(1)) {
      return Outcome::kDropped;
    }
    context.client.list_directory(output.get_path());
    return Outcome::kCompleted;
  };
  std::vector<ThreadGroup> groups = replicate_group(
      options, {.phase_name = "creates", .run_operation = create_file});
  groups.push_back({.phase_name = "listings",
                    .mount_index = options.mount_points.size() - 1,
                    .operations_per_second = 1,
                    .run_operation = list_files});
  runner.run_groups(groups);
  output.remove_files();
}

}  // namespace arenafs::bench
