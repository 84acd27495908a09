#include "bench/output_directory.h"

#include <fmt/format.h>

#include <utility>

namespace arenafs::bench {

OutputDirectory::OutputDirectory(Runner& runner, std::string path,
                                 size_t retained_count)
    : runner_(runner),
      path_(std::move(path)),
      retained_count_(retained_count),
      manifest_(runner.get_options().manifest_path),
      thread_entries_(runner.get_options().mount_points.size() *
                      runner.get_options().threads_per_mount) {}

void OutputDirectory::add_file(const OperationContext& context, uint64_t size,
                               WritePattern pattern, bool is_renamed) {
  Client& client = context.client;
  std::deque<Entry>& entries = get_entries(client, context.thread_index);
  remove_oldest_files(client, entries, retained_count_ - 1);

  const FileDescription file = describe_file(
      fmt::format("{}/{}-{}.{:06}.exr", path_, runner_.get_run_id(),
                  client.get_mount_index(), context.operation_index),
      size);
  entries.push_back({file.path});
  if (is_renamed) {
    client.publish_file(file, pattern);
  } else {
    client.write_file(file, pattern);
  }
  entries.back().is_present = true;
  manifest_.record_acknowledgement(file);
  client.verify_file(file, client.draw_reader_index());
}

void OutputDirectory::remove_files() {
  const Options& options = runner_.get_options();
  if (!options.manifest_path.empty()) return;
  const auto remove_thread_files = [&](const OperationContext& context) {
    remove_oldest_files(context.client,
                        get_entries(context.client, context.operation_index),
                        0);
    return Outcome::kCompleted;
  };
  runner_.run_groups(
      replicate_group(options, {.phase_name = "cleanup",
                                .operation_count = options.threads_per_mount,
                                .run_operation = remove_thread_files}));
}

std::deque<OutputDirectory::Entry>& OutputDirectory::get_entries(
    const Client& client, size_t thread_index) {
  const size_t thread_count = runner_.get_options().threads_per_mount;
  return thread_entries_[client.get_mount_index() * thread_count +
                         thread_index];
}

void OutputDirectory::remove_oldest_files(Client& client,
                                          std::deque<Entry>& entries,
                                          size_t remaining_count) {
  for (; entries.size() > remaining_count; entries.pop_front()) {
    Entry& entry = entries.front();
    if (std::exchange(entry.is_present, false)) {
      manifest_.record_deletion_start(entry.path);
      client.remove_file(entry.path);
      manifest_.record_deletion_end(entry.path);
    } else {
      client.remove_file_if_present(Client::get_staging_path(entry.path));
      client.remove_file_if_present(entry.path);
    }
  }
}

}  // namespace arenafs::bench
