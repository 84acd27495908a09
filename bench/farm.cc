#include "bench/inputs.h"
#include "bench/output_directory.h"
#include "bench/workloads.h"

namespace arenafs::bench {
namespace {

constexpr size_t kModuleSearchCount = 50;  // One absent and one present each.
constexpr size_t kTextureOpenCount = 16;
constexpr size_t kTilesPerOpen = 4;
constexpr uint64_t kFramesPerRename = 4;

void read_frame_inputs(Client& client, const SoftwareInputs& software,
                       const MediaInputs& media) {
  for (size_t index = 0; index < kModuleSearchCount; ++index) {
    software.search_module(client, /*miss_count=*/1);
  }
  for (size_t index = 0; index < kTextureOpenCount; ++index) {
    client.verify_tiles(media.draw_texture(client), kTilesPerOpen);
  }
  client.verify_file(media.draw_plate(client));
}

}  // namespace

void run_farm(Runner& runner, std::vector<ThreadGroup> concurrent_groups) {
  const Options& options = runner.get_options();
  const SoftwareInputs software(options.module_count);
  const MediaInputs media(options.input_size);
  OutputDirectory output(runner, "frames", options.retained_frame_count);
  if (!software.prepare_files(runner) || !media.prepare_files(runner) ||
      options.is_prepare_only ||
      !create_directories(runner, {output.get_path()})) {
    return;
  }

  const auto render_frame = [&](const OperationContext& context) {
    Client& client = context.client;
    read_frame_inputs(client, software, media);
    output.add_file(
        context,
        client.draw_uniform(options.min_frame_size, options.max_frame_size),
        WritePattern::kOpenExr,
        /*is_renamed=*/context.operation_index % kFramesPerRename == 0);
    return Outcome::kCompleted;
  };
  std::vector<ThreadGroup> groups = std::move(concurrent_groups);
  for (ThreadGroup& group : replicate_group(
           options, {.phase_name = "frames", .run_operation = render_frame})) {
    groups.push_back(std::move(group));
  }
  runner.run_groups(groups);
  output.remove_files();
}

}  // namespace arenafs::bench
