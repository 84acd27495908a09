#include "bench/manifest.h"
#include "bench/workloads.h"

namespace arenafs::bench {

void verify_manifest(Runner& runner) {
  const Options& options = runner.get_options();
  const ManifestState state = read_manifest(options.manifest_path);
  const auto verify_file = [&](const OperationContext& context) {
    context.client.verify_file(state.present_files[context.operation_index]);
    return Outcome::kCompleted;
  };
  const auto verify_deletion = [&](const OperationContext& context) {
    context.client.verify_absence(state.deleted_paths[context.operation_index]);
    return Outcome::kCompleted;
  };
  runner.run_groups(
      replicate_group(options, {.phase_name = "files",
                                .operation_count = state.present_files.size(),
                                .run_operation = verify_file}));
  runner.run_groups(
      replicate_group(options, {.phase_name = "deletions",
                                .operation_count = state.deleted_paths.size(),
                                .run_operation = verify_deletion}));
}

}  // namespace arenafs::bench
