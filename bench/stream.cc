#include <fmt/format.h>

#include <atomic>

#include "bench/inputs.h"
#include "bench/workloads.h"

namespace arenafs::bench {
namespace {

struct StreamLayout {
  std::string phase_prefix;
  size_t mount_count;
  size_t streams_per_mount;
  uint64_t file_size;
};

// Writes one new file per stream, reads each through the next mount, and
// deletes them. Only one of these steps runs at a time. Returns false if a
// write failed.
bool run_round(Runner& runner, const StreamLayout& layout,
               uint64_t round_index) {
  const size_t mount_count = runner.get_options().mount_points.size();
  using Step = std::function<void(Client&, const FileDescription&)>;
  std::atomic<size_t> success_count = 0;
  const auto run_step = [&](const std::string& phase_name, size_t mount_offset,
                            const Step& process_file) {
    std::vector<ThreadGroup> groups;
    for (size_t index = 0; index < layout.mount_count; ++index) {
      const auto run_operation = [&, index](const OperationContext& context) {
        const std::string path = fmt::format(
            "streams/{}-{}{}-{}-{}", runner.get_run_id(), layout.phase_prefix,
            round_index, index, context.operation_index);
        process_file(context.client, describe_file(path, layout.file_size));
        ++success_count;
        return Outcome::kCompleted;
      };
      groups.push_back({.phase_name = phase_name,
                        .mount_index = (index + mount_offset) % mount_count,
                        .thread_count = layout.streams_per_mount,
                        .operation_count = layout.streams_per_mount,
                        .run_operation = run_operation});
    }
    runner.run_groups(groups);
  };

  run_step(layout.phase_prefix + "write", 0,
           [](Client& client, const FileDescription& file) {
             client.write_file(file, WritePattern::kLargeWrites);
           });
  const bool is_written =
      success_count == layout.mount_count * layout.streams_per_mount;
  if (is_written) {
    run_step(layout.phase_prefix + "read", 1,
             [](Client& client, const FileDescription& file) {
               client.verify_file(file);
             });
  }
  run_step("cleanup", 0, [](Client& client, const FileDescription& file) {
    client.remove_file_if_present(file.path);
  });
  return is_written;
}

}  // namespace

void run_stream(Runner& runner) {
  const Options& options = runner.get_options();
  if (options.is_prepare_only || !create_directories(runner, {"streams"}))
    return;

  const size_t mount_count = options.mount_points.size();
  const size_t stream_count = mount_count * options.threads_per_mount;
  const StreamLayout layouts[] = {
      {"", mount_count, options.threads_per_mount,
       options.stream_size / stream_count},
      {"single_", 1, 1, options.stream_size / 3},
  };
  for (const StreamLayout& layout : layouts) {
    const Clock::time_point start_time = Clock::now();
    uint64_t round_index = 0;
    do {
      if (Runner::is_interrupted()) return;
      if (!run_round(runner, layout, round_index++)) return;
    } while (Clock::now() - start_time < Seconds(options.duration_seconds / 2));
  }
}

}  // namespace arenafs::bench
